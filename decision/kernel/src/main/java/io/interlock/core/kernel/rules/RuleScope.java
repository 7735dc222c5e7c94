package io.interlock.core.kernel.rules;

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
