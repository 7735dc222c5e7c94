package io.interlock.core.decider.concurrent;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.ConcurrentCheck.PendingCommand;
import io.interlock.core.state.log.EntryContent;
import org.jspecify.annotations.Nullable;

/**
 * What a request would add to the outstanding commands.
 *
 * @param permitId the ISSUED permit that it dispatches, or null for a new one
 */
public record RequestedCommand(
        String device,
        Action action,
        boolean synchronize,
        boolean dispatch,
        @Nullable String permitId) {
    /** Returns null if {@code request} is no command or dispatch, or if its answer on {@code state} needs no check of the rules. */
    public static @Nullable RequestedCommand findCommand(InterlockState state, Request request) {
        return switch (request) {
            case Request.ProxyCommand command -> findCommand(state, command.toApiRequest(null));
            case Request.Command command -> resolveCommand(state.getModel(), command);
            case Request.Dispatch dispatch -> {
                Permit permit = state.findOutstandingPermit(dispatch.permitId());
                yield permit == null || permit.state() != PermitState.ISSUED
                        ? null
                        : new RequestedCommand(
                                permit.device(), permit.action(), permit.synchronize(), true, permit.id());
            }
            default -> null;
        };
    }

    /** Returns the command that {@code answer} permits or dispatches, or null. */
    static @Nullable RequestedCommand findApprovedCommand(EntryContent.Answer answer) {
        if (!(answer.receipt().reply() instanceof Decision decision) || decision.permit() == null) {
            return null;
        }
        Permit permit = decision.permit();
        return new RequestedCommand(
                permit.device(),
                permit.action(),
                permit.synchronize(),
                decision.outcome() == Outcome.DISPATCHED,
                permit.decisionId().equals(decision.decisionId()) ? null : permit.id());
    }

    PendingCommand toPending(long sequence, long checkVersion) {
        return new PendingCommand(sequence, checkVersion, device, action, synchronize, dispatch, permitId);
    }

    private static @Nullable RequestedCommand resolveCommand(GridModel model, Request.Command request) {
        int device = model.getPoints().findIndex(request.device());
        if (device == IdIndex.ABSENT || !model.isSwitch(device)) {
            return null;
        }
        Command command = SafetyChecker.createCommand(model, device, request.action(), request.synchronize());
        return new RequestedCommand(
                request.device(), request.action(), command.synchronize(), request.dispatch(), null);
    }
}
