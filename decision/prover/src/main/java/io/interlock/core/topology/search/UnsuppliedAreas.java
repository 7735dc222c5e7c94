package io.interlock.core.topology.search;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;

/**
 * The components of one view's possible graph without the nodes that certainly reach a source. A hold matters only to the
 * devices at its area, so holds elsewhere cost nothing. Each area is explored on first use.
 */
public final class UnsuppliedAreas {
    private static final Area SUPPLIED = new Area(IntSet.of(), IntSet.of());

    private final ContractedGraph graph;
    private final Int2ObjectOpenHashMap<Area> areasByNode = new Int2ObjectOpenHashMap<>();

    /** The sections with a hold in an area, and the devices with an outstanding command that touch it. */
    public record Area(IntSet heldSections, IntSet permitDevices) {}

    UnsuppliedAreas(ContractedGraph graph) {
        this.graph = graph;
    }

    public Area getArea(int start) {
        if (!areasByNode.containsKey(start)) {
            Area area = new Area(new IntLinkedOpenHashSet(), new IntLinkedOpenHashSet());
            IntList nodes = new IntArrayList();
            visitNode(start, area, nodes);
            for (int head = 0; head < nodes.size(); head++) {
                expandNode(nodes.getInt(head), area, nodes);
            }
        }
        return areasByNode.get(start);
    }

    private void expandNode(int node, Area area, IntList nodes) {
        TopologyState state = graph.getWhatIf().getState();
        GridModel model = state.getModel();
        if (!state.getHolds(model.getNodeSection(node)).isEmpty()) {
            area.heldSections().add(model.getNodeSection(node));
        }
        IntConsumer addPermitDevice = point -> {
            if (!state.getOutstanding(point).isEmpty()) {
                area.permitDevices().add(point);
            }
        };
        model.getShuntPoints(node).forEach(addPermitDevice);
        Adjacency adjacency = model.getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getKind(edge).isSwitch()) {
                addPermitDevice.accept(adjacency.getElement(edge));
            }
            if (graph.getWhatIf().getEdgeState(edge, graph.getView()) != PointState.INACTIVE) {
                visitNode(adjacency.getTarget(edge), area, nodes);
            }
        }
    }

    private void visitNode(int node, Area area, IntList nodes) {
        if (!areasByNode.containsKey(node)) {
            boolean isSupplied = graph.hasFeature(graph.getComponent(node), Features.SOURCE);
            areasByNode.put(node, isSupplied ? SUPPLIED : area);
            if (!isSupplied) {
                nodes.add(node);
            }
        }
    }
}
