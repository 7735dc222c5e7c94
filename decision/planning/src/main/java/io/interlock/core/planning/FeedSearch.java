package io.interlock.core.planning;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lines and transformers whose trip would separate a node from every source, in one position of the switches.
 * Such a branch lies on any path to a source, so a search tests only those of the shortest one, and stays near it.
 */
final class FeedSearch {
    private final Adjacency adjacency;
    private final IntPredicate isClosed;
    private final IntPredicate hasSource;

    /** The visited nodes in breadth-first order, with the index of each one's predecessor and the edge from it. */
    private final IntArrayList nodes = new IntArrayList();

    private final IntArrayList predecessors = new IntArrayList();
    private final IntArrayList edges = new IntArrayList();
    private final BitSet visited = new BitSet();

    /** The edges whose start has a supply without their branch. */
    private final IntSet bypassedEdges = new IntOpenHashSet();

    /** The branch of {@code edge} is the only feed of {@code nodes}, and of those of the earlier feeds in the same list. */
    record Feed(int edge, IntList nodes) {}

    FeedSearch(GridModel model, IntPredicate isClosed, IntPredicate hasSource) {
        this.isClosed = isClosed;
        this.hasSource = hasSource;
        adjacency = model.getAdjacency();
        // Without a higher bit, each clear would scan for the highest one.
        visited.set(model.getNodes().size());
    }

    /** Returns a number that is the same for all edges of one line or transformer. */
    static int getBranchKey(Adjacency adjacency, int edge) {
        return 2 * adjacency.getElement(edge) + (adjacency.getKind(edge) == EdgeKind.LINE ? 0 : 1);
    }

    /** Returns the single feeds of {@code start}, the nearest first, or null if it has no supply. */
    @Nullable
    List<Feed> findFeeds(int start) {
        IntList path = findBranchesToSource(start);
        if (path == null) {
            return null;
        }
        List<Feed> feeds = new ArrayList<>();
        IntList seeds = IntList.of(start);
        for (int edge : path) {
            if (bypassedEdges.contains(edge)) {
                continue;
            }
            // The nodes behind the earlier feeds stay visited, because they have no other way out.
            int firstIndex = nodes.size();
            IntList farEnds = new IntArrayList();
            seeds.forEach(seed -> visitNode(seed, IdIndex.ABSENT, IdIndex.ABSENT));
            if (searchSource(firstIndex, getBranchKey(adjacency, edge), farEnds) == IdIndex.ABSENT) {
                feeds.add(new Feed(edge, new IntArrayList(nodes.subList(firstIndex, nodes.size()))));
                seeds = farEnds;
            } else {
                bypassedEdges.add(edge);
                truncateVisits(firstIndex);
            }
        }
        truncateVisits(0);
        return feeds;
    }

    /** Returns the edges of the branches on a shortest path from {@code start} to a source, or null. */
    private @Nullable IntList findBranchesToSource(int start) {
        visitNode(start, IdIndex.ABSENT, IdIndex.ABSENT);
        int sourceIndex = searchSource(0, IdIndex.ABSENT, new IntArrayList());
        IntList path = new IntArrayList();
        for (int index = sourceIndex; index > 0; index = predecessors.getInt(index)) {
            int edge = edges.getInt(index);
            if (!adjacency.getKind(edge).isSwitch()) {
                // A path crosses a star by two edges, of which the first counts.
                if (!path.isEmpty() && getBranchKey(adjacency, path.getInt(0)) == getBranchKey(adjacency, edge)) {
                    path.removeInt(0);
                }
                path.add(0, edge);
            }
        }
        truncateVisits(0);
        return sourceIndex == IdIndex.ABSENT ? null : path;
    }

    /** Continues from the visited node with {@code firstIndex}. Returns the index of a node with a source, or {@link IdIndex#ABSENT}. */
    private int searchSource(int firstIndex, int excludedBranchKey, IntList farEnds) {
        for (int index = firstIndex; index < nodes.size(); index++) {
            int node = nodes.getInt(index);
            if (hasSource.test(node)) {
                return index;
            }
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                EdgeKind kind = adjacency.getKind(edge);
                int target = adjacency.getTarget(edge);
                if (visited.get(target) || kind == EdgeKind.EXTERNAL) {
                    continue;
                }
                if (!kind.isSwitch() && getBranchKey(adjacency, edge) == excludedBranchKey) {
                    farEnds.add(target);
                } else if (!kind.isSwitch() || isClosed.test(adjacency.getElement(edge))) {
                    visitNode(target, index, edge);
                }
            }
        }
        return IdIndex.ABSENT;
    }

    private void visitNode(int node, int predecessor, int edge) {
        if (!visited.get(node)) {
            visited.set(node);
            nodes.add(node);
            predecessors.add(predecessor);
            edges.add(edge);
        }
    }

    private void truncateVisits(int count) {
        nodes.subList(count, nodes.size()).forEach(visited::clear);
        nodes.size(count);
        predecessors.size(count);
        edges.size(count);
    }
}
