package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** The graph in which each node is a vertex. Only a search of it records a support. */
public record SingleNodeGraph(Adjacency adjacency, FeatureIndex featureIndex) implements Graph {
    public static SingleNodeGraph of(Facts facts) {
        return new SingleNodeGraph(facts.getModel().getAdjacency(), facts.getFeatureIndex());
    }

    @Override
    public int findVertex(int node) {
        return node;
    }

    @Override
    public void selectExits(int vertex, EdgeRange range) {
        range.selectModelEdges(adjacency.getFirstEdge(vertex), adjacency.getFirstEdge(vertex + 1));
    }

    @Override
    public boolean isExact(int vertex) {
        return true;
    }

    @Override
    public boolean hasFeature(WorldSet worlds, Frame frame, int vertex, int features, Truth bound) {
        return worlds.hasFeature(frame, vertex, features, bound);
    }

    @Override
    public void forEachPoint(int vertex, IntConsumer action) {
        for (int index = 0; index < featureIndex.getPointCount(vertex); index++) {
            action.accept(featureIndex.getPoint(vertex, index));
        }
    }

    @Override
    public int findNode(int vertex, IntPredicate predicate) {
        return predicate.test(vertex) ? vertex : IdIndex.ABSENT;
    }

    @Override
    public boolean isTarget(WorldSet worlds, Atom atom, int vertex, Truth bound) {
        return worlds.isTarget(atom, vertex, bound);
    }
}
