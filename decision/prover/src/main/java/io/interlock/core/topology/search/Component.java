package io.interlock.core.topology.search;

import io.interlock.core.topology.Features;
import org.jspecify.annotations.Nullable;

/**
 * The explored part of a connected component of the certain graph: a suspended search, and a union-find
 * element that is merged when two searches meet. Its nodes form linked lists in the {@link ComponentFinder}. How far it
 * is explored depends on caches, so results may use its size and features only once it is complete.
 */
final class Component {
    static final int END_OF_LIST = -1;

    /** The index in the {@link ComponentFinder}. */
    final int index;
    /** The node from which the search started. */
    final int startNode;

    @Nullable
    Component mergedInto;

    int features;
    int nodeCount;
    int pendingHead = END_OF_LIST;
    int pendingTail = END_OF_LIST;
    int expandedHead = END_OF_LIST;
    int expandedTail = END_OF_LIST;
    /** Identifies the last search that visited this component. Set only once the component is complete. */
    int visitMark;
    /** The result for the path by which that search arrived. */
    int visitResult;
    /** Ascending pairs of an uncertain point and the node behind it (absent for a shunt point). Cached once complete. */
    int @Nullable [] boundary;
    /** The boundary without switches that have both terminals in this component. */
    int @Nullable [] outerBoundary;

    /** A superset of the features of the whole possible component; see {@link PossibleFeatures}. */
    int possibleFeatures = Features.ALL;

    boolean hasPossibleFeatures;

    Component(int index, int startNode) {
        this.index = index;
        this.startNode = startNode;
    }

    boolean isComplete() {
        return pendingHead == END_OF_LIST;
    }

    Component findRoot() {
        Component root = this;
        while (root.mergedInto != null) {
            root = root.mergedInto;
        }
        return root;
    }
}
