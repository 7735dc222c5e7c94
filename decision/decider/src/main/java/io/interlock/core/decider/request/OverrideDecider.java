package io.interlock.core.decider.request;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.IdType;
import java.util.List;

/** Decides the request and the approval of an override. */
final class OverrideDecider {
    private final DecisionContext context;

    OverrideDecider(DecisionContext context) {
        this.context = context;
    }

    RuleOverride requestOverride(User user, Request.RequestOverride request) {
        DecisionContext.validateText("justification", request.justification(), DecisionContext.MAX_TEXT_LENGTH);
        Decision decision = context.archive().findDecision(request.decisionId());
        if (decision == null) {
            throw RejectedException.createNotFound("decision", request.decisionId());
        }
        DecisionContext.requireAuthority(user, List.of(decision.station()));
        String subject = "Decision " + decision.decisionId() + " cannot be overridden: ";
        if (decision.outcome() != Outcome.REFUSED) {
            throw RejectedException.createConflict(subject + "its outcome is " + decision.outcome());
        }
        if (decision.networkVersion() < context.state().getModelVersion()) {
            throw RejectedException.createConflict(subject + "the model may have changed since; repeat the command");
        }
        for (Reason reason : decision.reasons()) {
            if (!reason.allowsOverride()) {
                throw RejectedException.createConflict(subject
                        + reason.code()
                        + (reason.mode() == RuleMode.OVERRIDABLE ? " depends on an unknown reading" : " is locked"));
            }
        }
        requireUnlockedRules(subject, decision.device(), decision.reasons());
        context.state().getOverrideTable().requireCapacity(user.name());
        return new RuleOverride(
                context.createId(IdType.OVERRIDE),
                RuleOverride.State.REQUESTED,
                decision.decisionId(),
                decision.station(),
                decision.device(),
                decision.action(),
                decision.synchronize(),
                decision.reasons(),
                request.justification(),
                user.name(),
                null,
                context.logTimeMs() + RuleOverride.LIFETIME_MS,
                null,
                decision.user(),
                null);
    }

    /** The requester needs no authority, so that a user who has lost it can still withdraw. */
    RuleOverride cancelOverride(User user, Request.CancelOverride request) {
        RuleOverride override = requireOpenOverride(request.overrideId());
        if (!override.requestedBy().equals(user.name())) {
            DecisionContext.requireAuthority(user, List.of(override.station()));
        }
        if (request.reason() != null) {
            DecisionContext.validateText("reason", request.reason(), DecisionContext.MAX_TEXT_LENGTH);
        }
        return override.markCancelled(new RuleOverride.Cancellation(user.name(), request.reason()));
    }

    private RuleOverride requireOpenOverride(String overrideId) {
        RuleOverride override = context.state().getOverrideTable().findValue(overrideId);
        if (override == null) {
            throw RejectedException.createNotFound("open override", overrideId);
        }
        return override;
    }

    RuleOverride approveOverride(User user, Request.ApproveOverride request) {
        RuleOverride override = requireOpenOverride(request.overrideId());
        DecisionContext.requireAuthority(user, List.of(override.station()));
        if (override.requestedBy().equals(user.name())) {
            throw RejectedException.createForbidden("User '" + user.name() + "' requested override " + override.id()
                    + "; a second user must approve it");
        }
        if (override.approvedBy() != null && !override.approvedBy().equals(user.name())) {
            throw RejectedException.createConflict(
                    "Override " + override.id() + " is already approved by '" + override.approvedBy() + "'");
        }
        requireUnlockedRules(
                "Override " + override.id() + " cannot be approved: ", override.device(), override.reasons());
        return override.markApproved(user.name());
    }

    private void requireUnlockedRules(String subject, String deviceId, List<Reason> reasons) {
        GridModel model = context.state().getModel();
        int device = model.getPoints().findIndex(deviceId);
        for (Reason reason : reasons) {
            if (device != IdIndex.ABSENT
                    && reason.code().isRule()
                    && context.state().getRuleModes().getMode(reason.code(), model, device) == RuleMode.LOCKED) {
                throw RejectedException.createConflict(subject + reason.code() + " is now locked");
            }
        }
    }
}
