package io.interlock.generator.physics;

import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** A reusable breadth-first search over {@link Wiring}, whose cost depends only on the nodes that it visits. */
final class ConductorSearch {
    private final Wiring wiring;
    private final boolean[] isVisited;
    private final int[] queue;
    private int expandedCount;
    private int visitedCount;

    ConductorSearch(Wiring wiring) {
        this.wiring = wiring;
        isVisited = new boolean[wiring.nodeCount];
        queue = new int[wiring.nodeCount];
    }

    /** Returns whether edges whose label passes {@code isConducting} lead from {@code startNode} to a goal node. */
    boolean findNode(int startNode, IntPredicate isConducting, IntPredicate isGoal) {
        startAt(startNode);
        while (expandedCount < visitedCount) {
            if (isGoal.test(expandNextNode(isConducting))) {
                return true;
            }
        }
        return false;
    }

    /** Searches from both nodes in turn, so that the cost of a negative answer is that of the smaller component. */
    boolean findPath(int firstNode, int secondNode, IntPredicate isConducting, ConductorSearch opposite) {
        startAt(firstNode);
        opposite.startAt(secondNode);
        while (expandedCount < visitedCount && opposite.expandedCount < opposite.visitedCount) {
            if (opposite.isVisited[expandNextNode(isConducting)] || isVisited[opposite.expandNextNode(isConducting)]) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the last search has visited its whole component. */
    boolean isExhausted() {
        return expandedCount == visitedCount;
    }

    /** Calls {@code action} for each node of the last search: the whole component, if it found no goal. */
    void forEachVisitedNode(IntConsumer action) {
        for (int index = 0; index < visitedCount; index++) {
            action.accept(queue[index]);
        }
    }

    void forEachReachableNode(int startNode, IntPredicate isConducting, IntConsumer action) {
        findNode(startNode, isConducting, node -> false);
        forEachVisitedNode(action);
    }

    private void startAt(int node) {
        forEachVisitedNode(visitedNode -> isVisited[visitedNode] = false);
        expandedCount = 0;
        visitedCount = 1;
        queue[0] = node;
        isVisited[node] = true;
    }

    private int expandNextNode(IntPredicate isConducting) {
        int node = queue[expandedCount++];
        for (int edge = wiring.edgeOffsets[node]; edge < wiring.edgeOffsets[node + 1]; edge++) {
            int target = wiring.edgeTargets[edge];
            if (!isVisited[target] && isConducting.test(wiring.edgeLabels[edge])) {
                isVisited[target] = true;
                queue[visitedCount++] = target;
            }
        }
        return node;
    }
}
