package io.interlock.core.rules;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.Reason.ElementType;
import io.interlock.core.rules.Reason.PathElement;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.NodeSearch;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** A short path, in one world, from a device's terminals to the equipment that causes a violation. */
final class EvidencePath {
    private final ContractedGraph graph;
    private final TopologyState state;
    private final GridModel model;
    private final Overlay world;
    private final IntList startNodes;
    private final List<PathElement> elements = new ArrayList<>();

    /** The elements of a path, and an operator's name for its end. */
    record Evidence(List<PathElement> path, String target) {
        /** Stands in if a search was incomplete, or if the rule's text names no equipment. */
        static final Evidence NONE = new Evidence(List.of(), "equipment beyond the uncertain devices");
    }

    EvidencePath(ContractedGraph graph, Overlay world, IntList startNodes) {
        this.graph = graph;
        this.state = graph.getWhatIf().getState();
        this.model = state.getModel();
        this.world = world;
        this.startNodes = startNodes;
    }

    Evidence traceToDevice(int device) {
        traceToNode(false, node -> node == model.getNode1(device) || node == model.getNode2(device));
        return endAtPoint(device);
    }

    Evidence traceToSection(int section) {
        traceToNode(false, node -> model.getNodeSection(node) == section);
        return new Evidence(List.copyOf(elements), model.describeSection(section));
    }

    /** A live sensor is usually on the section itself, so a path to {@code features} shows more of the switches. */
    Evidence traceToFeatureOrSensor(int features) {
        return traceToFeature(
                graph.reachesFeature(world, startNodes.getInt(0), features) ? features : Features.VOLTAGE);
    }

    Evidence traceToFeature(int features) {
        int node = traceToNode(
                features == Features.SOURCE,
                candidate -> (graph.getNodeFeatures(candidate) & features) != 0
                        || ((graph.getNodeFeatures(candidate) & Features.UNCERTAIN_SHUNT) != 0
                                && findActiveShunt(candidate, features) != IdIndex.ABSENT));
        return endAtFeature(node, features);
    }

    Evidence traceToLoad(IntList loadNodes) {
        return endAtFeature(traceToNode(false, new IntOpenHashSet(loadNodes)::contains), Features.LOAD);
    }

    private Evidence endAtFeature(int node, int features) {
        if (node == IdIndex.ABSENT) {
            return Evidence.NONE;
        }
        int found = graph.getNodeFeatures(node) & features;
        if ((found & Features.SOURCE) != 0) {
            int source = model.getNodeSources(node).getInt(0);
            return endAtNode(
                    node,
                    ElementType.SOURCE,
                    model.getSources().getId(source),
                    "source " + model.getSources().getName(source));
        }
        if ((found & Features.LOAD) != 0) {
            int load = model.getNodeLoads(node).getInt(0);
            return endAtNode(
                    node,
                    ElementType.LOAD,
                    model.getLoads().getId(load),
                    "load " + model.getLoads().getName(load));
        }
        int point = findActiveShunt(node, features);
        if (point != IdIndex.ABSENT) {
            Evidence evidence = endAtPoint(point);
            boolean standsForSource = features != Features.LIVE_SENSOR && !model.isSwitch(point);
            return standsForSource
                    ? new Evidence(evidence.path(), "live " + model.describeSection(model.getNodeSection(node)))
                    : evidence;
        }
        String earthId = state.getPortableEarths(node).getFirst();
        return endAtNode(node, ElementType.PORTABLE_EARTH, earthId, "portable earth " + earthId);
    }

    private int traceToNode(boolean seeksSource, IntPredicate isTarget) {
        NodeSearch search = NodeSearch.inView(graph.getWhatIf(), graph.getView(), world, startNodes);
        if (seeksSource) {
            search.setGuide(state.getSearchGuide());
        }
        int node = search.findNode(isTarget);
        if (node != IdIndex.ABSENT) {
            for (int edge : search.getPathEdges()) {
                elements.add(describeEdge(edge));
            }
        }
        return node;
    }

    private int findActiveShunt(int node, int features) {
        for (int point : model.getShuntPoints(node).toIntArray()) {
            PointState pointState =
                    graph.getWhatIf().isUncertain(point) ? world.getState(point) : state.getPointState(point);
            if (pointState == PointState.ACTIVE && (state.getShuntFeatures(point) & features) != 0) {
                return point;
            }
        }
        return IdIndex.ABSENT;
    }

    private PathElement describeEdge(int edge) {
        Adjacency adjacency = model.getAdjacency();
        int element = adjacency.getElement(edge);
        String station = model.getStations().getId(model.getNodeStation(adjacency.getTarget(edge)));
        return switch (adjacency.getKind(edge)) {
            case LINE ->
                new PathElement(
                        ElementType.LINE,
                        model.getDefinition().lines().get(element).id(),
                        station);
            case TRANSFORMER ->
                new PathElement(
                        ElementType.TRANSFORMER,
                        model.getDefinition().transformers().get(element).id(),
                        station);
            default -> describePoint(element);
        };
    }

    private PathElement describePoint(int point) {
        return new PathElement(
                model.isSwitch(point) ? ElementType.SWITCH : ElementType.SENSOR,
                model.getPoints().getId(point),
                model.getStations().getId(model.getPointStation(point)));
    }

    private Evidence endAtPoint(int point) {
        elements.add(describePoint(point));
        return new Evidence(List.copyOf(elements), model.describePoint(point));
    }

    private Evidence endAtNode(int node, ElementType type, String id, String name) {
        int station = model.getNodeStation(node);
        elements.add(new PathElement(type, id, model.getStations().getId(station)));
        String stationName = model.getStations().getName(station);
        return new Evidence(
                List.copyOf(elements), name.contains(" " + stationName + " ") ? name : name + " at " + stationName);
    }
}
