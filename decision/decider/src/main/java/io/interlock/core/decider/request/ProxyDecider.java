package io.interlock.core.decider.request;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.explain.ReasonClause;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.PermitRecord;
import io.interlock.core.state.table.ProxyTable;
import io.interlock.core.state.table.StationStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides a SCADA proxy's command as the API's, plus what a master without request ids and override ids needs. */
final class ProxyDecider {
    private final DecisionContext context;
    private final InterlockState state;
    private final User user;

    ProxyDecider(DecisionContext context, User user) {
        this.context = context;
        this.user = user;
        state = context.state();
    }

    /** An account that names no person may command, but gives none of the signatures that need one. */
    static void requirePermittedRequest(InterlockState state, User user, Request request) {
        boolean isCommand = request instanceof Request.ProxyCommand
                || request instanceof Request.Dispatch
                || request instanceof Request.CancelPermit
                || (request instanceof Request.Command command && command.overrideId() == null);
        if (!isCommand && state.getSupervision().isProxyUser(user.name())) {
            throw RejectedException.createForbidden("User '" + user.name()
                    + "' is the account of a SCADA proxy, which may only request, dispatch and cancel permits");
        }
    }

    EntryContent.Answer decideCommand(Request.ProxyCommand request) {
        CommandDecider decider = new CommandDecider(context, command -> checkCommand(request, command));
        Request apiRequest = request.toApiRequest(findOverrideId(request));
        EntryContent.Answer answer = apiRequest instanceof Request.Dispatch dispatch
                ? decider.decideDispatch(user, dispatch)
                : decider.decideCommand(user, (Request.Command) apiRequest);
        PermitRecord record = answer.permit();
        if (record != null && request.synchronize()) {
            // Without synchroCheck it was checked as a plain close, but the RTU may still wait for synchronism.
            record = record.withSynchronizer(state.getModel());
        }
        return new EntryContent.Answer(
                new Receipt(
                        new Submission(user.name(), request), answer.receipt().reply()),
                record == null ? null : record.withDeadline(request.deadlineStationClockMs()),
                answer.preempted(),
                answer.proof());
    }

    /** Returns the latest approved override of a refusal of the same command by the same account. */
    private @Nullable String findOverrideId(Request.ProxyCommand request) {
        for (RuleOverride override : state.getOverrides().reversed()) {
            if (override.state() == RuleOverride.State.APPROVED
                    && user.name().equals(override.refusedUser())
                    && override.device().equals(request.device())
                    && override.action() == request.action()) {
                return override.id();
            }
        }
        return null;
    }

    private List<Reason> checkCommand(Request.ProxyCommand request, Command command) {
        ProxyTable.RecentDispatch dispatch = state.getProxyTable().findRecentDispatch(request.device());
        if (dispatch != null && dispatch.action() == command.action()) {
            long remainingSeconds = Math.ceilDiv(dispatch.expiresAtLogTimeMs() - context.logTimeMs(), 1_000);
            if (remainingSeconds > 0) {
                ReasonClause finding = ReasonClause.of("permit " + dispatch.permitId()
                        + " has just sent the same command, so this one counts as its retry");
                String remedy = "wait " + remainingSeconds + " s, or use the console";
                return List.of(
                        context.createChecker().createReason(ReasonCode.DEVICE_RESERVED, command, finding, remedy));
            }
        }
        String cause = findDeliveryObstacle(
                request,
                context.getTables().stations().getStream(state.getModel().getPointStation(command.device())));
        return cause == null
                ? List.of()
                : List.of(context.createChecker()
                        .createReason(ReasonCode.UNDELIVERABLE, command, ReasonClause.of(cause), "send it again"));
    }

    private static @Nullable String findDeliveryObstacle(Request.ProxyCommand request, StationStream stream) {
        if (!stream.hasEpoch(request.stationEpoch())) {
            return "the SCADA sent it through a gateway that is taking over or handing over the station";
        }
        return stream.watermark() != null && stream.watermark().stationClockMs() > request.deadlineStationClockMs()
                ? "the SCADA's command did not reach the leader within its delivery deadline"
                : null;
    }
}
