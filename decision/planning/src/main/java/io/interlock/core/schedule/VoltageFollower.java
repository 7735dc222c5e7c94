package io.interlock.core.schedule;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.TopologyState;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Makes the sensors of a studied topology follow its switching. A sensor turns live when a modeled source certainly
 * reaches it, and dead when that ends. An unknown sensor stays unknown, and a voltage that no source explained at the
 * start stays live, because no studied step is known to remove it.
 */
final class VoltageFollower {
    private final TopologyState topology;
    private final GridModel model;
    private final NodeGraph graph;
    private final BitSet suppliedNodes = new BitSet();
    private final BitSet unexplainedSensors = new BitSet();

    VoltageFollower(TopologyState topology, NodeGraph graph) {
        this.topology = topology;
        this.graph = graph;
        model = topology.getModel();
        graph.searchRegion(
                IntStream.range(0, model.getNodes().size()).filter(graph::hasSource), graph::isClosed, node -> {
                    suppliedNodes.set(node);
                    return false;
                });
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            if (topology.getReading(sensor) == Reading.LIVE && !suppliedNodes.get(model.getNode1(sensor))) {
                unexplainedSensors.set(sensor);
            }
        }
    }

    /** Updates the sensors after {@code device} has moved. */
    void followSwitch(int device) {
        int node1 = model.getNode1(device);
        int node2 = model.getNode2(device);
        if (node2 == IdIndex.ABSENT || !(suppliedNodes.get(node1) || suppliedNodes.get(node2))) {
            return;
        }
        for (int terminal : new int[] {node1, node2}) {
            boolean isSupplied = graph.isClosed(device)
                    || graph.searchRegion(IntStream.of(terminal), graph::isClosed, graph::hasSource);
            if (isSupplied != suppliedNodes.get(terminal)) {
                graph.collectRegion(IntStream.of(terminal), other -> other != device && graph.isClosed(other))
                        .forEach(node -> setSupplied(node, isSupplied));
            }
        }
    }

    private void setSupplied(int node, boolean isSupplied) {
        suppliedNodes.set(node, isSupplied);
        for (int point : model.getShuntPoints(node)) {
            if (!model.isSwitch(point) && !topology.getReading(point).isUnknown() && !unexplainedSensors.get(point)) {
                topology.setReading(point, isSupplied ? Reading.LIVE : Reading.DEAD);
            }
        }
    }
}
