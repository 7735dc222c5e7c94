package io.interlock.core.state.order;

import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The switches that a {@link CircuitSearch} looks for.
 *
 * @param candidates gives at least the switches that {@code isRestricted}. A search reads them only for a large region.
 */
public record RestrictedSwitches(IntPredicate isRestricted, Supplier<IntStream> candidates) {
    /** The first {@code maxCount} candidates of some switches. */
    static final class Prefix {
        private final RestrictedSwitches switches;
        private final long maxCount;
        private boolean isTruncated;

        Prefix(RestrictedSwitches switches, long maxCount) {
            this.switches = switches;
            this.maxCount = maxCount;
        }

        RestrictedSwitches getSwitches() {
            return new RestrictedSwitches(switches.isRestricted, () -> {
                int[] devices = switches.candidates.get().limit(maxCount).toArray();
                isTruncated = devices.length == maxCount;
                return IntStream.of(devices);
            });
        }

        /** Returns whether a search has asked for the candidates, and may have missed some. */
        boolean isTruncated() {
            return isTruncated;
        }
    }

    /** {@code isRestricted} may hold only for a switch with a withdrawn release. */
    public static RestrictedSwitches amongWithdrawals(OrderContext state, IntPredicate isRestricted) {
        return new RestrictedSwitches(isRestricted, () -> streamWithdrawnSwitches(state));
    }

    /** {@code isRestricted} may hold only for a switch with a withdrawn release or an unreleased trip. The trips near {@code device} come first. */
    public static RestrictedSwitches amongWithdrawalsAndTrips(
            OrderContext state, int device, IntPredicate isRestricted) {
        return new RestrictedSwitches(
                isRestricted,
                () -> IntStream.concat(
                        streamWithdrawnSwitches(state), streamOutward(state.listTrippedSwitches(), device)));
    }

    /** Returns the ascending {@code switches}, alternately from above and below {@code device}. They are numbered by station. */
    private static IntStream streamOutward(IntList switches, int device) {
        int index = Collections.binarySearch(switches, device);
        int start = index < 0 ? ~index : index;
        return IntStream.range(0, 2 * Math.max(start, switches.size() - start))
                .map(step -> step % 2 == 0 ? start + step / 2 : start - 1 - step / 2)
                .filter(position -> position >= 0 && position < switches.size())
                .map(switches::getInt);
    }

    private static IntStream streamWithdrawnSwitches(OrderContext state) {
        return state.getOrders().getWithdrawnDevices().stream()
                .mapToInt(state.getModel().getPoints()::findIndex)
                .filter(device -> device != IdIndex.ABSENT);
    }
}
