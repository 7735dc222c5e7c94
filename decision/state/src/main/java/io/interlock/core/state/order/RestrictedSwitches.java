package io.interlock.core.state.order;

import io.interlock.core.model.IdIndex;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The switches that a {@link CircuitSearch} looks for.
 *
 * @param candidates gives at least the switches that {@code isRestricted}. A search reads them only for a large region.
 */
public record RestrictedSwitches(IntPredicate isRestricted, Supplier<IntStream> candidates) {
    /** {@code isRestricted} may hold only for a switch with a withdrawn release. */
    public static RestrictedSwitches amongWithdrawals(OrderContext state, IntPredicate isRestricted) {
        return new RestrictedSwitches(isRestricted, () -> streamWithdrawnSwitches(state));
    }

    /** {@code isRestricted} may hold only for a switch with a withdrawn release or an unreleased trip. */
    public static RestrictedSwitches amongWithdrawalsAndTrips(OrderContext state, IntPredicate isRestricted) {
        return new RestrictedSwitches(
                isRestricted,
                () -> IntStream.concat(
                        streamWithdrawnSwitches(state),
                        state.listTrippedSwitches().intStream()));
    }

    private static IntStream streamWithdrawnSwitches(OrderContext state) {
        return state.getOrders().getWithdrawnDevices().stream()
                .mapToInt(state.getModel().getPoints()::findIndex)
                .filter(device -> device != IdIndex.ABSENT);
    }
}
