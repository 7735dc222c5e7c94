package io.interlock.core.decider.request;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevelException;
import io.interlock.core.state.log.EntryContent;
import java.util.function.Function;

/** Checks what all requests have in common, and passes each to its decider. It changes no state. */
public final class RequestRouter {
    private RequestRouter() {}

    /** Returns the content to log, or throws {@link RejectedException}. */
    public static EntryContent.Answer answerRequest(DecisionContext context, Submission submission) {
        User user = context.state().findUser(submission.user());
        if (user == null || user.disabled()) {
            throw RejectedException.createForbidden("User '" + submission.user() + "' has no enabled account");
        }
        ProxyDecider.requirePermittedRequest(context.state(), user, submission.request());
        String requestId = submission.request().requestId();
        if (requestId != null) {
            DecisionContext.validateText("requestId", requestId, DecisionContext.MAX_NAME_LENGTH);
        }
        RequestLimits.validateRequest(submission.request());
        try {
            int formatLevel = context.state().getFormatLevel();
            FormatConverter.requireLevel(submission, formatLevel);
            return FormatConverter.convertToLevel(routeRequest(context, user, submission), formatLevel);
        } catch (FormatLevelException e) {
            throw RejectedException.createUpgradePending(e);
        } catch (RejectedException e) {
            throw e;
        } catch (InvalidInputException e) {
            throw RejectedException.createInvalid(String.valueOf(e.getMessage()));
        }
    }

    private static EntryContent.Answer routeRequest(DecisionContext context, User user, Submission submission) {
        Function<Resource, EntryContent.Answer> toAnswer =
                reply -> new EntryContent.Answer(new Receipt(submission, reply), null);
        return switch (submission.request()) {
            case Request.Command request ->
                new CommandDecider(context)
                        .decideCommand(user, new OrderDecider(context, user).requireNextStep(request));
            case OrderRequest request -> toAnswer.apply(new OrderDecider(context, user).decideRequest(request));
            case Request.Dispatch request -> new CommandDecider(context).decideDispatch(user, request);
            case Request.ProxyCommand request -> new ProxyDecider(context, user).decideCommand(request);
            case Request.CancelPermit request -> toAnswer.apply(new PermitDecider(context).cancelPermit(user, request));
            case Request.ReleasePermit request ->
                toAnswer.apply(new PermitDecider(context).releasePermit(user, request));
            case Request.RequestOverride request ->
                toAnswer.apply(new OverrideDecider(context).requestOverride(user, request));
            case Request.ApproveOverride request ->
                toAnswer.apply(new OverrideDecider(context).approveOverride(user, request));
            case Request.CancelOverride request ->
                toAnswer.apply(new OverrideDecider(context).cancelOverride(user, request));
            case Request.AddTag request -> toAnswer.apply(new TagDecider(context).addTag(user, request));
            case Request.JoinTag request -> toAnswer.apply(new TagDecider(context).joinTag(user, request));
            case Request.RemoveTag request -> toAnswer.apply(new TagDecider(context).removeTag(user, request));
            case Request.AcknowledgeAlarm request ->
                toAnswer.apply(new AlarmDecider(context).acknowledgeAlarm(user, request));
            case Request.AcknowledgeAlarms request ->
                toAnswer.apply(new AlarmDecider(context).acknowledgeAlarms(user, request));
            case Request.ReleaseSwitches request ->
                toAnswer.apply(ReleaseDecider.releaseSwitches(context.state(), user, request));
            case Request.MarkSource request ->
                toAnswer.apply(SourceDecider.markSource(context.state().getModel(), user, request));
            case Request.ClearAlarm request -> toAnswer.apply(new AlarmDecider(context).clearAlarm(user, request));
            case Request.VerifyPoint request ->
                toAnswer.apply(new CommissioningDecider(context).verifyPoint(user, request));
            case Request.VerifyStation request ->
                toAnswer.apply(new CommissioningDecider(context).verifyStation(user, request));
            case Request.ProposeChange request ->
                toAnswer.apply(new AdminDecider(context, user).proposeChange(request));
            case Request.ProposeModel request -> toAnswer.apply(new AdminDecider(context, user).proposeModel(request));
            case Request.ApproveChange request ->
                toAnswer.apply(new AdminDecider(context, user).approveChange(request));
            case Request.RejectChange request -> toAnswer.apply(new AdminDecider(context, user).rejectChange(request));
            case Request.IssueOwnToken request ->
                toAnswer.apply(new AccountDecider(context).issueOwnToken(user, request));
            case Request.RevokeToken request -> toAnswer.apply(new AccountDecider(context).revokeToken(user, request));
            case Request.NoOperation ignored ->
                toAnswer.apply(new Acknowledgement(context.state().getVersion()));
        };
    }
}
