package io.interlock.core.explain;

import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * The one uncertain point that a message names.
 *
 * @param isActive whether the violation needs the point closed or live
 * @param permit null if the reading is unknown, or if the point may reclose
 */
record UncertainCause(
        int point,
        Uncertainty uncertainty,
        boolean isActive,
        @Nullable OutstandingCommand permit) {
    /** Selects the most persistent of {@code points}, and among equals the point {@code preferredId} or else the first. */
    static @Nullable UncertainCause selectCause(
            TopologyState state, ReadingAges ages, int[] points, IntList activePoints, @Nullable String preferredId) {
        int preferred = preferredId == null
                ? IdIndex.ABSENT
                : state.getModel().getPoints().findIndex(preferredId);
        int selected = IdIndex.ABSENT;
        Uncertainty highest = null;
        for (int point : points) {
            Uncertainty uncertainty = Uncertainty.ofPoint(state, ages, point);
            if (highest == null
                    || uncertainty.compareTo(highest) > 0
                    || (uncertainty == highest && point == preferred)) {
                highest = uncertainty;
                selected = point;
            }
        }
        return highest == null
                ? null
                : new UncertainCause(
                        selected,
                        highest,
                        activePoints.contains(selected),
                        isUnknown(state, selected) || isTripped(state, selected)
                                ? null
                                : state.getOutstanding(selected).getFirst());
    }

    /** Returns whether {@code uncertainPoint} is a breaker that is uncertain only because it may reclose after a trip. */
    static boolean isTripped(TopologyState state, int uncertainPoint) {
        return !isUnknown(state, uncertainPoint)
                && state.getOutstanding(uncertainPoint).isEmpty();
    }

    /** A live sensor is uncertain only for a synchronizing close, or after a trip. */
    static boolean isUnknown(TopologyState state, int uncertainPoint) {
        return state.getReading(uncertainPoint).isUnknown() || !state.getModel().isSwitch(uncertainPoint);
    }

    /** Returns whether the violation needs the permit's movement, so that waiting for it would not help. */
    boolean needsMovement() {
        return permit != null && permit.command().isClose() == isActive;
    }

    /** Returns the words that join this cause to its consequence. */
    String getConjunction() {
        if (permit == null) {
            return "in which case";
        }
        return needsMovement() ? "after which" : "and until then";
    }

    /** {@code certainRemedy} is the remedy for a certain violation. */
    String getRemedy(String certainRemedy) {
        if (needsMovement() && uncertainty == Uncertainty.ISSUED) {
            return "coordinate with the permit's holder";
        }
        return uncertainty == Uncertainty.DISTRUSTED || (needsMovement() && uncertainty == Uncertainty.DISPATCHED)
                ? certainRemedy
                : uncertainty.getRemedy();
    }
}
