package io.interlock.core.rules.condition;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.not;

import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.condition.Reachability.ToFeature;
import io.interlock.core.rules.condition.Reachability.ToNode;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.PathSearch;

/** A view of a world with some positions forced, such as "before the command". It creates the atoms of conditions. */
public record Frame(ContractedGraph graph, Overlay overlay) {
    public Frame withView(View view) {
        return new Frame(graph.getWhatIf().getGraph(view), overlay);
    }

    public Frame withPosition(int device, boolean closed) {
        return new Frame(graph, overlay.withPosition(device, closed));
    }

    public Condition connects(int node1, int node2) {
        return new ToNode(this, node1, node2, Features.NONE);
    }

    /** The nodes are connected to each other, and to none of {@code excludedFeatures}. */
    public Condition connectsWithout(int node1, int node2, int excludedFeatures) {
        return allOf(not(reaches(node1, excludedFeatures)), new ToNode(this, node1, node2, excludedFeatures));
    }

    /** {@code node} reaches at least one of {@code features}. */
    public Condition reaches(int node, int features) {
        return new ToFeature(this, node, features, Features.NONE, IdIndex.ABSENT);
    }

    /** {@code node} reaches one of {@code features} and none of {@code excludedFeatures}. */
    public Condition reachesWithout(int node, int features, int excludedFeatures) {
        return allOf(
                not(reaches(node, excludedFeatures)),
                new ToFeature(this, node, features, excludedFeatures, IdIndex.ABSENT));
    }

    /** {@code node} reaches one of {@code features} and is not connected to {@code otherNode}. */
    public Condition reachesSeparately(int node, int features, int otherNode) {
        return allOf(not(connects(node, otherNode)), new ToFeature(this, node, features, Features.NONE, otherNode));
    }

    PathSearch getPathSearch() {
        return graph.getWhatIf().getPathSearch();
    }
}
