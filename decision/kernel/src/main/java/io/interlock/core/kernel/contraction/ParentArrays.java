package io.interlock.core.kernel.contraction;

/** Disjoint sets in an array of parents. No parent is higher than its child, so the root of a set is its lowest element. */
final class ParentArrays {
    private ParentArrays() {}

    static void joinSets(int[] parents, int element, int otherElement) {
        int root = findRoot(parents, element);
        int otherRoot = findRoot(parents, otherElement);
        parents[Math.max(root, otherRoot)] = Math.min(root, otherRoot);
    }

    private static int findRoot(int[] parents, int start) {
        int element = start;
        while (parents[element] != element) {
            parents[element] = parents[parents[element]];
            element = parents[element];
        }
        return element;
    }
}
