package io.interlock.core.loading;

import java.util.Arrays;

/** Disjoint sets of indices. The root of a set is its lowest index. */
final class UnionFind {
    private final int[] parents;

    UnionFind(int size) {
        parents = new int[size];
        Arrays.setAll(parents, index -> index);
    }

    int findRoot(int index) {
        int root = index;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    void joinSets(int one, int other) {
        int root = findRoot(one);
        int otherRoot = findRoot(other);
        parents[Math.max(root, otherRoot)] = Math.min(root, otherRoot);
    }
}
