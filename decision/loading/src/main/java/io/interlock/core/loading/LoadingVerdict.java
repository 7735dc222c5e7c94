package io.interlock.core.loading;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a command does to the loading of branches.
 *
 * @param overloads at most one for each branch, with the highest loading first
 * @param doubt why the power that the commanded switch moves is not known, or null
 * @param marginalLoading one that is so close to a violation that rounding may decide, or null
 * @param highLoading without any overload, one that reactive power could turn into one, or null
 * @param risk what a DC load flow cannot judge about the command, or null
 */
public record LoadingVerdict(
        List<Overload> overloads,
        @Nullable Doubt doubt,
        @Nullable BranchLoading marginalLoading,
        @Nullable BranchLoading highLoading,
        @Nullable Risk risk) {
    public static final LoadingVerdict PASSED = new LoadingVerdict(List.of(), null, null, null, null);

    /**
     * A branch that the command takes above its rating, or to whose overload it adds.
     *
     * @param permitDevices the switches whose outstanding commands {@code loading} takes as executed, before and after
     * @param doubt null unless the violation depends on it; {@code loading} is then an upper bound
     */
    public record Overload(
            BranchLoading loading,
            IntList permitDevices,
            @Nullable Doubt doubt) {}

    /** A defect of the data. {@code index} is a switch for {@link DoubtKind#UNKNOWN_SWITCH}, and otherwise a power point. */
    public record Doubt(DoubtKind kind, int index) {}

    /** The defects of the data that a check can meet. */
    public enum DoubtKind {
        UNKNOWN_SWITCH,
        UNKNOWN_POWER,

        /** The measurements on the bus of the point do not add up to 0. */
        INCONSISTENT_POWER
    }

    /** A change that may be beyond the network's limits of voltage or stability. */
    public record Risk(RiskKind kind, double value) {}

    /** Each constant names the unit of {@link Risk#value}. */
    public enum RiskKind {
        /** The angle across the opened switch, in degrees. */
        WIDE_ANGLE,

        /** The power by which the load of an island exceeds the capacity of its sources, in MW. */
        MISSING_CAPACITY
    }
}
