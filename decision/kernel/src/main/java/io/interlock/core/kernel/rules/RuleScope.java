package io.interlock.core.kernel.rules;

import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * The inputs of a rule besides the movement. It has no readings, so a formula stays right while they change.
 *
 * @param waivedLoadNodes the nodes whose loads an override covers
 * @param heldNode the only hold that counts, or {@link IdIndex#ABSENT} for all that are placed
 */
public record RuleScope(GridModel model, IntSet waivedLoadNodes, int heldNode) {
    public static RuleScope of(GridModel model) {
        return new RuleScope(model, IntSet.of(), IdIndex.ABSENT);
    }

    /** Returns the nodes with a load that no switch can separate from {@code node}. */
    public IntSet findBoundaryLoadNodes(int node) {
        Adjacency adjacency = model.getAdjacency();
        IntSet nodes = IntOpenHashSet.of(node);
        for (IntArrayList stack = IntArrayList.of(node); !stack.isEmpty(); ) {
            int current = stack.popInt();
            for (int edge = adjacency.getFirstEdge(current); edge < adjacency.getFirstEdge(current + 1); edge++) {
                if (View.WITHOUT_SWITCHES.getValue(adjacency.getKind(edge)) == Truth.TRUE
                        && nodes.add(adjacency.getTarget(edge))) {
                    stack.push(adjacency.getTarget(edge));
                }
            }
        }
        nodes.removeIf(member -> model.getNodeLoads(member).isEmpty());
        return nodes;
    }
}
