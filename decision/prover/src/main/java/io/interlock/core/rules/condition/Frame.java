package io.interlock.core.rules.condition;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.not;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.Avoidance;
import io.interlock.core.topology.search.ContractedGraph;

/** A view of a world with some positions forced, such as "before the command". It creates the atoms of conditions. */
public record Frame(ContractedGraph graph, Overlay overlay) {
    /** A record, so that frames for the same device are equal and share their facts. */
    private record SingleVariable(int device) implements Overlay {
        @Override
        public PointState getState(int point) {
            return point == device ? PointState.UNCERTAIN : PointState.INACTIVE;
        }
    }

    public Frame withView(View view) {
        return new Frame(graph.getWhatIf().getGraph(view), overlay);
    }

    public Frame withPosition(int device, boolean closed) {
        return new Frame(graph, overlay.withPosition(device, closed));
    }

    /** The two-terminal switch {@code device}, which must be uncertain, is closed or has a certain bypass. */
    public Condition isClosed(int device) {
        if (overlay.getState(device) != PointState.UNCERTAIN) {
            return Condition.of(overlay.getState(device) == PointState.ACTIVE);
        }
        GridModel model = graph.getWhatIf().getModel();
        return new Frame(graph, new SingleVariable(device))
                .withView(View.SWITCHES_ONLY)
                .connects(model.getNode1(device), model.getNode2(device));
    }

    public Condition connects(int node1, int node2) {
        return connects(node1, node2, Avoidance.NONE);
    }

    Reachability connects(int node1, int node2, Avoidance avoidance) {
        return new Reachability(this, node1, node2, Features.NONE, avoidance);
    }

    /** The nodes are connected to each other, and to none of {@code excludedFeatures}. */
    public Condition connectsWithout(int node1, int node2, int excludedFeatures) {
        return allOf(
                not(reaches(node1, excludedFeatures)), connects(node1, node2, Avoidance.ofFeatures(excludedFeatures)));
    }

    /** {@code node} reaches at least one of {@code features}. */
    public Condition reaches(int node, int features) {
        return reaches(node, features, Avoidance.NONE);
    }

    Reachability reaches(int node, int features, Avoidance avoidance) {
        return new Reachability(this, node, IdIndex.ABSENT, features, avoidance);
    }

    /** {@code node} reaches one of {@code features} and none of {@code excludedFeatures}. */
    public Condition reachesWithout(int node, int features, int excludedFeatures) {
        return allOf(
                not(reaches(node, excludedFeatures)), reaches(node, features, Avoidance.ofFeatures(excludedFeatures)));
    }

    /** {@code node} reaches one of {@code features} and is not connected to {@code otherNode}. */
    public Condition reachesSeparately(int node, int features, int otherNode) {
        return allOf(not(connects(node, otherNode)), reaches(node, features, Avoidance.ofNode(otherNode)));
    }
}
