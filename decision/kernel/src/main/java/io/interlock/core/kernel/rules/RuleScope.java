package io.interlock.core.kernel.rules;

import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.InseparableNodes;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * The inputs of a rule besides the movement. It has no readings, so a formula stays right while they change.
 *
 * @param waivedElements the load nodes or the disconnectors, whichever the rule names, that an override covers
 * @param heldNode the only hold that counts, or {@link IdIndex#ABSENT} for all that are placed
 */
public record RuleScope(GridModel model, IntSet waivedElements, int heldNode) {
    public static RuleScope of(GridModel model) {
        return new RuleScope(model, IntSet.of(), IdIndex.ABSENT);
    }

    /**
     * Returns {@code features} with the grid-following sources. One that runs is a source, and any counts like a load, because it
     * can feed current into a switch.
     */
    public int addFollowingSources(int features) {
        return features
                | selectFollowingFeatures(
                        (features & Feature.LOAD) != 0
                                ? Feature.FOLLOWING_SOURCE
                                : (features & Feature.SOURCE) != 0 ? Feature.RUNNING : Feature.NONE);
    }

    /** Returns {@code features} if the model has a grid-following source, and else none. */
    public int selectFollowingFeatures(int features) {
        return model.hasFollowingSources() ? features : Feature.NONE;
    }

    /** Returns the nodes with a load that no switch can separate from {@code node}. */
    public IntSet findBoundaryLoadNodes(int node) {
        IntSet nodes = InseparableNodes.findAround(model, node);
        nodes.removeIf(member -> model.getNodeLoads(member).isEmpty());
        return nodes;
    }

    /** Returns the nodes with a source that no switch can separate from {@code node}. */
    public IntSet findBoundarySourceNodes(int node) {
        IntSet nodes = InseparableNodes.findAround(model, node);
        nodes.removeIf(member -> model.getNodeSources(member).isEmpty());
        return nodes;
    }
}
