package io.interlock.core.topology.search;

import io.interlock.core.topology.Features;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The explored part of a connected component of the certain graph: a suspended breadth-first search, and a union-find
 * element that is merged when two searches meet. Its vertices form linked lists in {@link ContractedGraph}.
 */
final class Component {
    static final int END_OF_LIST = -1;

    @Nullable
    Component mergedInto;

    int features;
    int vertexCount;
    int pendingHead = END_OF_LIST;
    int pendingTail = END_OF_LIST;
    int expandedHead = END_OF_LIST;
    int expandedTail = END_OF_LIST;
    /** Identifies the last search that visited this component. Set only once the component is complete. */
    int visitMark;
    /** The result for the path by which that search arrived. */
    int visitResult;
    /** Pairs of an uncertain point and the node behind it (absent for a shunt point). Cached once complete. */
    @Nullable
    IntArrayList boundary;
    /** The boundary without switches that have both terminals in this component. */
    @Nullable
    IntArrayList outerBoundary;

    /** A superset of the features of the whole possible component; see {@link PossibleFeatures}. */
    int possibleFeatures = Features.ALL;

    boolean hasPossibleFeatures;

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
