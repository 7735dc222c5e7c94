package io.interlock.core.decider;

import io.interlock.core.api.Decision;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The connected components of the true field positions. It shares no logic with the rules. */
public final class FieldPositions {
    private final GridModel model;
    private final int[] parents;
    private final BitSet sourceRoots = new BitSet();
    private final BitSet loadRoots = new BitSet();
    private final BitSet earthRoots = new BitSet();

    private enum Scope {
        SWITCHES,
        CONDUCTORS,
        SYNCHRONISM
    }

    private FieldPositions(GridModel model, BitSet closedSwitches, Scope scope) {
        this.model = model;
        ModelDefinition definition = model.getDefinition();
        parents = IntStream.range(0, model.getNodes().size()).toArray();
        closedSwitches.stream()
                .filter(device -> model.getNode2(device) >= 0)
                .forEach(device -> joinNodes(model.getNode1(device), model.getNode2(device)));
        if (scope != Scope.SWITCHES) {
            Stream.concat(definition.lines().stream(), definition.transformers().stream())
                    .forEach(branch -> joinAll(branch.nodes()));
        }
        if (scope == Scope.SYNCHRONISM) {
            definition.sources().stream()
                    .filter(source -> source.externalNetwork() != null)
                    .collect(Collectors.groupingBy(
                            ModelDefinition.Source::externalNetwork,
                            Collectors.mapping(ModelDefinition.Source::node, Collectors.toList())))
                    .values()
                    .forEach(this::joinAll);
        }
        definition
                .sources()
                .forEach(source -> sourceRoots.set(findRoot(model.getNodes().findIndex(source.node()))));
        definition
                .loads()
                .forEach(load -> loadRoots.set(findRoot(model.getNodes().findIndex(load.node()))));
        closedSwitches.stream()
                .filter(device -> model.getNode2(device) < 0)
                .forEach(device -> earthRoots.set(findRoot(model.getNode1(device))));
    }

    /** Reports the true voltage class of each sensor whose value differs. */
    public static void updateSensors(TestInterlock interlock) {
        updateSensors(interlock, interlock::changePoint);
    }

    static void updateSensors(TestInterlock interlock, BiConsumer<String, PointValue> changePoint) {
        GridModel model = interlock.getState().getModel();
        FieldPositions grid = new FieldPositions(model, findClosedSwitches(interlock), Scope.CONDUCTORS);
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            PointValue value =
                    grid.sourceRoots.get(grid.findRoot(model.getNode1(sensor))) ? PointValue.LIVE : PointValue.DEAD;
            if (interlock.getFieldValue(model.getPoints().getId(sensor)) != value) {
                changePoint.accept(model.getPoints().getId(sensor), value);
            }
        }
    }

    /** Returns the accident that executing {@code decision} now would cause, or null. */
    public static String findAccident(TestInterlock interlock, Decision decision) {
        return findAccident(interlock.getState().getModel(), findClosedSwitches(interlock), decision);
    }

    static boolean isLive(GridModel model, BitSet closedSwitches, String node) {
        FieldPositions grid = new FieldPositions(model, closedSwitches, Scope.CONDUCTORS);
        return grid.sourceRoots.get(grid.findRoot(model.getNodes().requireIndex(node)));
    }

    static String findAccident(GridModel model, BitSet positions, Decision decision) {
        int device = model.getPoints().requireIndex(decision.device());
        BitSet closedSwitches = (BitSet) positions.clone();
        closedSwitches.clear(device);
        FieldPositions grid = new FieldPositions(model, closedSwitches, Scope.CONDUCTORS);
        boolean isClose = decision.action() == Action.CLOSE;
        if (model.getSwitchKind(device) == SwitchKind.EARTHING_SWITCH) {
            return isClose && grid.sourceRoots.get(grid.findRoot(model.getNode1(device))) ? "earth on live" : null;
        }
        if (isClose && grid.isBetween(device, grid.sourceRoots, grid.earthRoots)) {
            return "live on earth";
        }
        boolean isBetweenSources = grid.isBetween(device, grid.sourceRoots, grid.sourceRoots);
        if (isClose
                && !decision.synchronize()
                && isBetweenSources
                && !new FieldPositions(model, closedSwitches, Scope.SYNCHRONISM).isBypassed(device)) {
            return "out-of-phase close";
        }
        boolean carriesLoad = isBetweenSources || grid.isBetween(device, grid.sourceRoots, grid.loadRoots);
        return model.getSwitchKind(device) == SwitchKind.DISCONNECTOR
                        && carriesLoad
                        && !new FieldPositions(model, closedSwitches, Scope.SWITCHES).isBypassed(device)
                ? "disconnector under load"
                : null;
    }

    static BitSet findClosedSwitches(TestInterlock interlock) {
        GridModel model = interlock.getState().getModel();
        BitSet closedSwitches = new BitSet();
        for (int device = 0; device < model.getSwitchCount(); device++) {
            closedSwitches.set(device, interlock.getFieldValue(model.getPoints().getId(device)) == PointValue.CLOSED);
        }
        return closedSwitches;
    }

    private boolean isBetween(int device, BitSet firstRoots, BitSet secondRoots) {
        int root1 = findRoot(model.getNode1(device));
        int root2 = findRoot(model.getNode2(device));
        return (firstRoots.get(root1) && secondRoots.get(root2)) || (firstRoots.get(root2) && secondRoots.get(root1));
    }

    private boolean isBypassed(int device) {
        return findRoot(model.getNode1(device)) == findRoot(model.getNode2(device));
    }

    private void joinAll(List<String> nodes) {
        nodes.forEach(node -> joinNodes(
                model.getNodes().findIndex(nodes.getFirst()), model.getNodes().findIndex(node)));
    }

    private void joinNodes(int first, int second) {
        parents[findRoot(second)] = findRoot(first);
    }

    private int findRoot(int node) {
        int root = node;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }
}
