package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Answers whether a contracted vertex has a target outside a large set of ignored nodes. An island can have thousands of ignored
 * loads, so a search that finds no other keeps their nodes for the next one.
 */
final class FeatureNodeCache {
    private static final int MIN_IGNORED_NODE_COUNT = 64;

    private final Map<Query, IntList> nodesByQuery = new HashMap<>();
    private long generation;

    private record Query(int vertex, int features) {}

    static boolean appliesTo(Atom atom) {
        return atom.ignoredNodes() != null
                && atom.ignoredNodes().size() >= MIN_IGNORED_NODE_COUNT
                && (atom.features() & ~Feature.FIXED) == 0;
    }

    /** {@code graph} must be contracted. */
    boolean hasTarget(SearchGraph graph, Atom atom, int vertex) {
        if (!graph.vertices.hasFeature(graph.worlds, atom.frame(), vertex, atom.features(), graph.bound)) {
            return false;
        } else if (generation != graph.workspace.getContraction().getGeneration()) {
            generation = graph.workspace.getContraction().getGeneration();
            nodesByQuery.clear();
        }
        IntPredicate isTarget = node -> graph.worlds.isTarget(atom, node, graph.bound);
        Query query = new Query(vertex, atom.features());
        IntList known = nodesByQuery.get(query);
        if (known != null) {
            graph.workspace.addVisits(known.size() / Workspace.VISITS_PER_STEP);
            return known.intStream().anyMatch(isTarget);
        }
        IntList nodes = new IntArrayList();
        IntPredicate collector = node -> graph.worlds.hasFeature(atom.frame(), node, atom.features(), graph.bound)
                && nodes.add(node)
                && isTarget.test(node);
        if (graph.vertices.findNode(vertex, collector) != IdIndex.ABSENT) {
            return true;
        }
        nodesByQuery.put(query, nodes);
        return false;
    }
}
