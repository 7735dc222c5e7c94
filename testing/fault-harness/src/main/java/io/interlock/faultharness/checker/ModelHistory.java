package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.RecordedObservation.ModelChange;
import java.util.List;
import java.util.function.IntPredicate;

/** The loads that model updates added to the recorded model. Each update removes the load of the previous one. */
record ModelHistory(Grid grid, List<ModelChange> changes) {
    /** Returns a test for the nodes at which the service may have had an added load from {@code startNs} to {@code endNs}. */
    IntPredicate findAddedLoadNodes(long startNs, long endNs) {
        IntPredicate hasAddedLoad = node -> false;
        for (int index = 0; index < changes.size(); index++) {
            long removedNs = index + 1 < changes.size() ? changes.get(index + 1).endNs() : Long.MAX_VALUE;
            if (changes.get(index).startNs() <= endNs && startNs <= removedNs) {
                int loadNode = grid.getNodeIndex(changes.get(index).node());
                hasAddedLoad = hasAddedLoad.or(node -> node == loadNode);
            }
        }
        return hasAddedLoad;
    }
}
