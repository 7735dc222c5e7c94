package io.interlock.core.analysis.modelreview;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Load;
import io.interlock.core.model.ModelDefinition.Source;
import io.interlock.core.model.ModelDefinition.Switch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the changes between two models that would permit an unsafe command if wrong, or that need work in the field. */
final class ChangeReviewer {
    private final GridModel before;
    private final GridModel after;
    private final List<Finding> findings = new ArrayList<>();

    private ChangeReviewer(GridModel before, GridModel after) {
        this.before = before;
        this.after = after;
    }

    /** Returns the findings in the order of {@link FindingType}. */
    static List<Finding> reviewChanges(GridModel before, GridModel after) {
        ChangeReviewer reviewer = new ChangeReviewer(before, after);
        reviewer.checkConnections();
        reviewer.checkInfeeds();
        reviewer.checkPoints();
        return reviewer.findings.stream()
                .sorted(Comparator.comparing(finding -> FindingType.valueOf(finding.code())))
                .toList();
    }

    private void checkConnections() {
        ModelDefinition definition = before.getDefinition();
        definition.lines().forEach(line -> checkConnection("line", line.id(), line.nodes()));
        definition
                .transformers()
                .forEach(transformer -> checkConnection("transformer", transformer.id(), transformer.nodes()));
        for (Switch device : definition.switches()) {
            if (device.node2() != null) {
                checkConnection("switch", device.id(), List.of(device.node1(), device.node2()));
            }
        }
    }

    /** An element that is renamed, split into segments, or removed together with all its nodes leaves no gap. */
    private void checkConnection(String elementType, String id, List<String> ends) {
        int[] nodes = ends.stream().mapToInt(after.getNodes()::findIndex).toArray();
        boolean anyEndRemains = Arrays.stream(nodes).anyMatch(node -> node != IdIndex.ABSENT);
        if (anyEndRemains
                && Arrays.stream(nodes)
                        .noneMatch(center -> Arrays.stream(nodes).allMatch(node -> areJoined(center, node)))) {
            addFinding(FindingType.CONNECTION_REMOVED, elementType, id, "no longer joins " + String.join(", ", ends));
        }
    }

    private boolean areJoined(int first, int second) {
        if (first == IdIndex.ABSENT || second == IdIndex.ABSENT) {
            return false;
        }
        Adjacency adjacency = after.getAdjacency();
        return after.getNodeSection(first) == after.getNodeSection(second)
                || IntStream.range(adjacency.getFirstEdge(first), adjacency.getFirstEdge(first + 1))
                        .anyMatch(edge ->
                                adjacency.getTarget(edge) == second && adjacency.getKind(edge) != EdgeKind.EXTERNAL);
    }

    private void checkInfeeds() {
        List<Source> oldSources = before.getDefinition().sources();
        for (Source source : oldSources) {
            int node = after.getNodes().findIndex(source.node());
            if (node != IdIndex.ABSENT && after.getNodeSources(node).isEmpty()) {
                addFinding(
                        FindingType.INFEED_REMOVED,
                        "source",
                        source.id(),
                        "no longer feeds node '" + source.node() + "'");
            } else if (node != IdIndex.ABSENT && !source.gridFollowing() && !after.hasFormingSource(node)) {
                addFinding(
                        FindingType.SOURCE_MARKED_GRID_FOLLOWING,
                        "source",
                        source.id(),
                        "no longer forms the grid at node '" + source.node() + "'");
            }
        }
        for (Load load : before.getDefinition().loads()) {
            int node = after.getNodes().findIndex(load.node());
            if (node != IdIndex.ABSENT
                    && after.getNodeLoads(node).isEmpty()
                    && after.getNodeSources(node).isEmpty()) {
                addFinding(
                        FindingType.INFEED_REMOVED,
                        "load",
                        load.id(),
                        "can no longer back-feed node '" + load.node() + "'");
            }
        }
        for (Source source : after.getDefinition().sources()) {
            int oldIndex = before.getSources().findIndex(source.id());
            String oldNetwork =
                    oldIndex == IdIndex.ABSENT ? null : oldSources.get(oldIndex).externalNetwork();
            if (source.externalNetwork() != null && !source.externalNetwork().equals(oldNetwork)) {
                addFinding(
                        FindingType.SYNCHRONISM_ASSUMED,
                        "source",
                        source.id(),
                        "now has externalNetwork '" + source.externalNetwork() + "'");
            }
        }
    }

    private void checkPoints() {
        for (int point = 0; point < before.getPoints().size(); point++) {
            if (after.getPoints().findIndex(before.getPoints().getId(point)) == IdIndex.ABSENT) {
                addPointFinding(FindingType.POINT_REMOVED, before, point, "is removed");
            }
        }
        for (int point = 0; point < after.getPoints().size(); point++) {
            int oldPoint = before.getPoints().findIndex(after.getPoints().getId(point));
            if (oldPoint == IdIndex.ABSENT || before.isSwitch(oldPoint) != after.isSwitch(point)) {
                addPointFinding(FindingType.POINT_UNKNOWN_UNTIL_REPORTED, after, point, "is new");
            } else {
                checkRetainedPoint(oldPoint, point);
            }
        }
    }

    private void checkRetainedPoint(int oldPoint, int point) {
        String oldStation = before.getStations().getId(before.getPointStation(oldPoint));
        if (!oldStation.equals(after.getStations().getId(after.getPointStation(point)))) {
            addPointFinding(
                    FindingType.POINT_UNKNOWN_UNTIL_REPORTED, after, point, "was in station '" + oldStation + "'");
        }
        String oldNode = before.getNodes().getId(before.getNode1(oldPoint));
        if (after.getNode2(point) == IdIndex.ABSENT
                && !oldNode.equals(after.getNodes().getId(after.getNode1(point)))) {
            addPointFinding(FindingType.CONNECTION_REMOVED, after, point, "is no longer on node '" + oldNode + "'");
        }
        if (!after.isSwitch(point)) {
            return;
        }
        if (before.getSwitchKind(oldPoint) != after.getSwitchKind(point)) {
            addPointFinding(
                    FindingType.SWITCH_KIND_CHANGED, after, point, "had kind " + before.getSwitchKind(oldPoint));
        } else if (before.getSwitch(oldPoint).kindUnconfirmed()
                && !after.getSwitch(point).kindUnconfirmed()) {
            addPointFinding(FindingType.SWITCH_KIND_CHANGED, after, point, "had an unconfirmed kind");
        }
        if (after.getSwitch(point).synchroCheck() && !before.getSwitch(oldPoint).synchroCheck()) {
            addPointFinding(FindingType.SYNCHRONISM_ASSUMED, after, point, "now has synchroCheck");
        }
        Integer oldRecloseMs = before.getSwitch(oldPoint).autoRecloseMs();
        Integer recloseMs = after.getSwitch(point).autoRecloseMs();
        if (oldRecloseMs != null && (recloseMs == null || recloseMs < oldRecloseMs)) {
            addPointFinding(FindingType.AUTO_RECLOSE_SHORTENED, after, point, "had autoRecloseMs " + oldRecloseMs);
        }
    }

    private void addPointFinding(FindingType type, GridModel model, int point, String predicate) {
        String id = model.getPoints().getId(point);
        findings.add(type.createFinding(id, model.describePoint(point) + " ('" + id + "') " + predicate));
    }

    private void addFinding(FindingType type, String elementType, String id, String predicate) {
        findings.add(type.createFinding(id, elementType + " '" + id + "' " + predicate));
    }
}
