package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.logic.Formula.allOf;

import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import java.util.Arrays;
import java.util.function.Function;

/** How a {@link Frame} turns the {@link Status} of a point into its value. A world decides the UNCERTAIN ones. */
public enum Mode {
    /** Every unknown point, every device with a permit, and every breaker that may reclose has the value that the world gives it. */
    WORLD,
    /** The certain graph: all of those are open or dead. */
    CERTAIN,
    /** The possible graph: all of those are closed or live. */
    POSSIBLE,
    /** The largest certain graph that values of the unknown readings can give. */
    PERMITS_INACTIVE,
    /** The smallest possible graph that values of the unknown readings can give. */
    PERMITS_ACTIVE,
    /** The world selects the executed permits. A path in this mode exists for every value of the unknown readings. */
    UNKNOWN_INACTIVE,
    /** The world selects the executed permits. A path that this mode lacks exists for no value of the unknown readings. */
    UNKNOWN_ACTIVE,
    /** As {@link #WORLD}, but a proof may select the unknown values: one that avoids it refutes a violation for all. */
    UNKNOWN_SELECTED,
    /** Every device with a permit is as in {@link #WORLD}, and every other unknown point is closed or live. */
    UNCOMMANDED_ACTIVE;

    /** For each mode and status, the statuses with the same value. A proof for both values of a world needs none. */
    static final int[][] REQUIREMENTS =
            Arrays.stream(values()).map(Mode::createRequirements).toArray(int[][]::new);

    private int[] createRequirements() {
        return Support.createRequirements((status, other) ->
                getValue(status) == getValue(other) || (this == WORLD && getValue(status) == Truth.UNCERTAIN));
    }

    /** Returns a condition that follows if {@code formula} holds for every value of the unknown readings. */
    public static Formula requireForAllUnknowns(Function<Mode, Formula> formula) {
        return allOf(
                formula.apply(UNKNOWN_INACTIVE),
                Formula.defer(() -> allOf(formula.apply(UNKNOWN_ACTIVE), formula.apply(UNKNOWN_SELECTED))));
    }

    Truth getValue(int status) {
        if ((status & (Status.UNKNOWN | Status.PERMITS)) == 0) {
            return Truth.of(status == Status.ACTIVE);
        }
        // These are the modes of an opening's own rules, which take a tripped breaker as it reads.
        if (status == Status.RECLOSING
                && (this == UNKNOWN_INACTIVE || this == UNKNOWN_ACTIVE || this == UNKNOWN_SELECTED)) {
            return Truth.FALSE;
        }
        return switch (this) {
            case WORLD, UNKNOWN_SELECTED -> Truth.UNCERTAIN;
            case CERTAIN -> Truth.FALSE;
            case POSSIBLE -> Truth.TRUE;
            case UNCOMMANDED_ACTIVE -> (status & Status.PERMITS) == 0 ? Truth.TRUE : Truth.UNCERTAIN;
            case PERMITS_INACTIVE -> Truth.of((status & Status.PERMITS) == 0);
            case PERMITS_ACTIVE -> Truth.of((status & Status.PERMITS) != 0);
            case UNKNOWN_INACTIVE -> applyPermits(status, (status & Status.ACTIVE) != 0);
            case UNKNOWN_ACTIVE -> applyPermits(status, (status & (Status.ACTIVE | Status.UNKNOWN)) != 0);
        };
    }

    /** Returns whether a subset of the permits can fix an uncertain point at {@code isClosed}, whatever its reading hides. */
    boolean isDecidedByPermits(int status, boolean isClosed) {
        return (status & Status.UNKNOWN) == 0
                || (this != UNCOMMANDED_ACTIVE && getValue(Status.UNKNOWN) != Truth.UNCERTAIN)
                || (this == UNKNOWN_SELECTED && (status & (isClosed ? Status.CLOSE_PERMIT : Status.OPEN_PERMIT)) != 0);
    }

    private static Truth applyPermits(int status, boolean isActive) {
        return (status & (isActive ? Status.OPEN_PERMIT : Status.CLOSE_PERMIT)) != 0
                ? Truth.UNCERTAIN
                : Truth.of(isActive);
    }
}
