package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.model.Adjacency;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;

/**
 * Checks a {@link Step.MissingLoop}. A <em>switchyard</em> is a set of nodes that switches alone may join. A path between two of its
 * nodes that repeats no node either consists of switches, or leaves the switchyard by a branch and returns at another node.
 */
public final class LoopCheck {
    private LoopCheck() {}

    /** Returns true only if none of {@code worlds} satisfies {@code assumptions}. */
    public static boolean checkStep(
            WorldSet worlds,
            Collection<Literal> assumptions,
            Step.MissingLoop step,
            Traversal traversal,
            long stepLimit) {
        Atom loop = step.loop();
        Frame yard = loop.frame().withView(View.SWITCHES_ONLY);
        IntList starts = IntList.of(loop.start());
        IntSet region = new IntOpenHashSet();
        IntList yardNodes = new IntArrayList();
        return loop.frame().view() == View.CONDUCTING
                && loop.isConnection()
                && assumptions.contains(new Literal(loop, true))
                && assumptions.contains(new Literal(step.bypass(), false))
                && loop.withStart(yard, loop.start()).impliesAtom(step.bypass(), worlds)
                && traversal.visitRegion(worlds, yard, starts, Barrier.NONE, stepLimit, yardNodes::add)
                && yardNodes.contains(loop.target())
                && traversal.visitRegion(
                        worlds,
                        loop.frame(),
                        starts,
                        Barrier.deriveFrom(assumptions, loop, worlds),
                        stepLimit,
                        region::add)
                && lacksLoop(worlds, loop.frame(), region, yardNodes);
    }

    /** Labels each node of {@code region} with the node of the switchyard behind which it lies. A loop has an edge between two labels. */
    private static boolean lacksLoop(WorldSet worlds, Frame frame, IntSet region, IntList yardNodes) {
        Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
        IntList queue = IntArrayList.toList(yardNodes.intStream().filter(region::contains));
        Int2IntMap labels = new Int2IntOpenHashMap(queue.toIntArray(), queue.toIntArray());
        for (int index = 0; index < queue.size(); index++) {
            int node = queue.getInt(index);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                int neighbor = adjacency.getTarget(edge);
                boolean isYardSwitch =
                        labels.get(node) == node && adjacency.getKind(edge).isSwitch();
                if (isYardSwitch || !region.contains(neighbor) || worlds.getEdgeValue(frame, edge) == Truth.FALSE) {
                    continue;
                } else if (!labels.containsKey(neighbor)) {
                    labels.put(neighbor, labels.get(node));
                    queue.add(neighbor);
                } else if (labels.get(neighbor) != labels.get(node)) {
                    return false;
                }
            }
        }
        return true;
    }
}
