package io.interlock.core.planning.study;

import io.interlock.core.api.Reading;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Tracks the energized nodes of a study, and makes its sensors follow them. A node is energized if it certainly reaches a
 * modeled source or an <em>indirect infeed</em>: a live sensor that a source reaches only through uncertain switches, as
 * behind a silent station. An unknown sensor stays unknown, and a voltage that no source could explain at the start stays
 * live, because no studied step is known to remove it.
 */
final class VoltageFollower {
    private final GridModel model;
    private final NodeGraph graph;
    private final UndoLog undoLog;
    private final BitSet initiallySuppliedNodes;
    private final BitSet energizedNodes;
    private final BitSet indirectInfeeds = new BitSet();
    private final BitSet unexplainedSensors = new BitSet();

    VoltageFollower(NodeGraph graph, UndoLog undoLog) {
        this.graph = graph;
        this.undoLog = undoLog;
        model = graph.getModel();
        initiallySuppliedNodes = graph.markCertainRegion(graph.getSourceNodes());
        energizedNodes = (BitSet) initiallySuppliedNodes.clone();
        BitSet possiblySupplied = null;
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            int node = model.getNode1(sensor);
            if (graph.isLiveSensor(sensor) && !energizedNodes.get(node)) {
                if (possiblySupplied == null) {
                    possiblySupplied = graph.markPossiblySupplied();
                }
                indirectInfeeds.set(node, possiblySupplied.get(node));
                unexplainedSensors.set(sensor, !possiblySupplied.get(node));
            }
        }
        if (!indirectInfeeds.isEmpty()) {
            energizedNodes.or(graph.markRegion(indirectInfeeds.stream(), graph::isClosed));
        }
    }

    BitSet getInitiallySuppliedNodes() {
        return initiallySuppliedNodes;
    }

    BitSet getEnergizedNodes() {
        return energizedNodes;
    }

    /** Returns the nodes that became energized or dead because {@code device} has moved. */
    IntList followSwitch(int device) {
        IntList changedNodes = new IntArrayList();
        if (graph.isEarthingSwitch(device)) {
            return changedNodes;
        }
        boolean isClosed = graph.isClosed(device);
        for (int terminal : graph.getTerminals(device).toArray()) {
            IntList nodes = IntArrayList.toList(
                    isClosed ? findEnergizedNodes(device, terminal) : findDeenergizedNodes(terminal));
            undoLog.flipBits(energizedNodes, nodes);
            nodes.forEach(this::updateSensors);
            changedNodes.addAll(nodes);
        }
        if (!isClosed) {
            undoLog.flipBits(
                    indirectInfeeds,
                    IntArrayList.toList(changedNodes.intStream().filter(indirectInfeeds::get)));
        }
        return changedNodes;
    }

    private IntStream findEnergizedNodes(int device, int terminal) {
        return !energizedNodes.get(terminal) && energizedNodes.get(graph.getOtherTerminal(device, terminal))
                ? graph.collectRegion(IntStream.of(terminal), other -> other != device && graph.isClosed(other))
                        .intStream()
                : IntStream.empty();
    }

    private IntStream findDeenergizedNodes(int terminal) {
        IntArrayList visited = new IntArrayList();
        boolean hasSupply = energizedNodes.get(terminal)
                && graph.searchRegion(
                        IntStream.of(terminal),
                        graph::isClosed,
                        node -> visited.add(node) && (graph.hasSource(node) || indirectInfeeds.get(node)));
        if (hasSupply && graph.hasSource(visited.topInt())) {
            return IntStream.empty();
        }
        if (!indirectInfeeds.isEmpty()
                && !graph.searchRegion(IntStream.of(terminal), graph::mayConduct, graph::hasSource)) {
            return graph.collectRegion(IntStream.of(terminal), graph::mayConduct)
                    .intStream()
                    .filter(energizedNodes::get);
        }
        return hasSupply ? IntStream.empty() : visited.intStream();
    }

    private void updateSensors(int node) {
        for (int point : model.getShuntPoints(node)) {
            if (!model.isSwitch(point) && !graph.isUnknown(point) && !unexplainedSensors.get(point)) {
                undoLog.setReading(point, energizedNodes.get(node) ? Reading.LIVE : Reading.DEAD);
            }
        }
    }
}
