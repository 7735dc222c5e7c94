package io.interlock.core.state.order;

import io.interlock.core.api.OpenSwitch.Withdrawal;
import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/**
 * What orders need to know of a switch's past.
 *
 * @param withdrawal the withdrawal of its release, until a command moves it or it is released again
 * @param approvedMove its last movement by an order, if that order had an approver
 */
public record SwitchMark(
        String device,
        @Nullable Withdrawal withdrawal,
        @Nullable ApprovedMove approvedMove) {
    /** The step of the order {@code orderId} that moved the switch. */
    public record ApprovedMove(String orderId, Action action) {}

    SwitchMark withWithdrawal(@Nullable Withdrawal newWithdrawal) {
        return new SwitchMark(device, newWithdrawal, approvedMove);
    }

    SwitchMark withApprovedMove(@Nullable ApprovedMove newMove) {
        return new SwitchMark(device, withdrawal, newMove);
    }
}
