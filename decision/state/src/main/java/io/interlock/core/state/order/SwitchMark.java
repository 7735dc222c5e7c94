package io.interlock.core.state.order;

import io.interlock.core.api.OpenSwitch.Withdrawal;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/**
 * What orders need to know of a switch's past.
 *
 * @param withdrawal the withdrawal of its release, until a command moves it or it is released again
 * @param approvedMove its last movement by an order, if that order had an approver
 * @param withdrawalVersion the network version of {@code withdrawal}, or of the later upgrade to format level 4; 0 below that level
 */
public record SwitchMark(
        String device,
        @Nullable Withdrawal withdrawal,
        @Nullable ApprovedMove approvedMove,
        @SinceLevel(value = 4, omittable = true) long withdrawalVersion) {
    SwitchMark(String device) {
        this(device, null, null, 0);
    }

    /** The step of the order {@code orderId} that moved the switch. */
    public record ApprovedMove(String orderId, Action action) {}

    SwitchMark withWithdrawal(@Nullable Withdrawal newWithdrawal, long version) {
        return new SwitchMark(device, newWithdrawal, approvedMove, newWithdrawal == null ? 0 : version);
    }

    SwitchMark withApprovedMove(@Nullable ApprovedMove newMove) {
        return new SwitchMark(device, withdrawal, newMove, withdrawalVersion);
    }
}
