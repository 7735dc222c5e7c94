package io.interlock.core.decider.request;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.IdType;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.Proposal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides two-administrator changes. A change is validated when it is proposed, and again when it is approved. */
final class AdminDecider {
    private static final long MAX_OUTAGE_SECONDS = 24 * 3_600;

    private final DecisionContext context;
    private final InterlockState state;
    private final User user;

    /** Throws {@link RejectedException} unless {@code user} is an administrator. */
    AdminDecider(DecisionContext context, User user) {
        if (!user.hasRole(Role.ADMINISTRATOR)) {
            throw RejectedException.createForbidden("User '" + user.name() + "' is not an administrator");
        }
        this.context = context;
        this.state = context.state();
        this.user = user;
    }

    AdminChange proposeChange(Request.ProposeChange request) {
        return createChange(request.action(), null, request.justification());
    }

    AdminChange proposeModel(Request.ProposeModel request) {
        DecisionContext.requireCapacity(
                "model awaiting approval", state.getProposedModels().size(), ModelCache.MAX_PROPOSED_MODEL_COUNT);
        FormatConverter.requireLevel(
                state.getModels().getCompiledModel(request.model()).getGrid().getDefinition(), state.getFormatLevel());
        AdminAction action = new AdminAction.ActivateModel(
                request.model().hash(), state.getEncodedModel().hash());
        return createChange(action, request.model(), request.justification());
    }

    AdminChange approveChange(Request.ApproveChange request) {
        Proposal proposal = requireProposal(request.changeId());
        AdminChange change = proposal.change();
        if (change.proposedBy().equals(user.name())) {
            throw RejectedException.createForbidden("User '" + user.name() + "' proposed change " + change.id()
                    + "; a second administrator must approve it");
        }
        if (!requireNonNull(state.findUser(change.proposedBy())).hasRole(Role.ADMINISTRATOR)) {
            throw RejectedException.createConflict("The proposer '" + change.proposedBy() + "' of change " + change.id()
                    + " is no longer an administrator");
        }
        validateAction(change.action(), proposal.model());
        if (change.action() instanceof AdminAction.IssueToken issue) {
            new AccountDecider(context)
                    .validateNewToken(
                            issue.user(),
                            issue.label(),
                            issue.tokenShareHash(),
                            Objects.toString(request.tokenShareHash(), ""));
        }
        return change.withState(AdminChange.State.APPLIED, user.name());
    }

    AdminChange rejectChange(Request.RejectChange request) {
        return requireProposal(request.changeId()).change().withState(AdminChange.State.REJECTED, user.name());
    }

    private AdminChange createChange(AdminAction action, @Nullable EncodedModel model, String justification) {
        DecisionContext.validateText("justification", justification, DecisionContext.MAX_TEXT_LENGTH);
        state.getProposalTable().requireCapacity(user.name());
        validateAction(action, model);
        return new AdminChange(
                context.createId(IdType.CHANGE),
                AdminChange.State.PROPOSED,
                action,
                justification,
                user.name(),
                null,
                context.logTimeMs() + AdminChange.LIFETIME_MS);
    }

    private Proposal requireProposal(String changeId) {
        Proposal proposal = state.getProposalTable().findValue(changeId);
        if (proposal == null) {
            throw new RejectedException(
                    Rejection.Kind.NOT_FOUND,
                    "There is no proposed change '" + changeId
                            + "'. A proposal ends when it is decided, when it expires, or when another change alters its subject");
        }
        return proposal;
    }

    private void validateAction(AdminAction action, @Nullable EncodedModel model) {
        switch (action) {
            case AdminAction.SetRuleMode setting -> validateRuleMode(setting);
            case AdminAction.CreateUser creation -> new AccountDecider(context).validateCreation(creation.user());
            case AdminAction.UpdateUser update -> new AccountDecider(context).validateUpdate(update);
            case AdminAction.SetLiveVoltage setting -> {
                if (setting.toSettings().equals(state.findSettings())) {
                    throw RejectedException.createConflict(
                            "liveVoltagePercent is already " + setting.liveVoltagePercent());
                }
            }
            case AdminAction.IssueToken issue ->
                new AccountDecider(context).validateNewToken(issue.user(), issue.label(), issue.tokenShareHash());
            case AdminAction.SuspendSensor suspension -> validateSuspension(suspension);
            case AdminAction.ResumeSensor resumption -> {
                if (context.getTables().outages().findValue(resumption.sensor()) == null) {
                    throw RejectedException.createNotFound("out-of-service sensor", resumption.sensor());
                }
            }
            case AdminAction.RemoveTagOwner removal -> {
                if (!new TagDecider(context)
                        .requireTag(removal.tagId())
                        .owners()
                        .contains(removal.owner())) {
                    throw RejectedException.createNotFound("tag owner", removal.owner());
                }
            }
            case AdminAction.ActivateModel ignored -> {
                if (model == null) {
                    throw RejectedException.createInvalid(
                            "activateModel cannot be proposed without its model; upload the model instead");
                }
                new ModelUpdateValidator(state, state.getModels().getCompiledModel(model)).validateUpdate();
            }
        }
    }

    private void validateRuleMode(AdminAction.SetRuleMode setting) {
        if (setting.station() != null && setting.device() != null) {
            throw RejectedException.createInvalid("A rule mode must not name both a station and a device");
        }
        // Validating a definite mode also rejects the removal of a setting that could never exist.
        new AdminAction.SetRuleMode(
                        setting.rule(),
                        Objects.requireNonNullElse(setting.mode(), RuleMode.OVERRIDABLE),
                        setting.station(),
                        setting.device())
                .applyTo(RuleModes.DEFAULTS)
                .validateScopes(state.getModel());
    }

    private void validateSuspension(AdminAction.SuspendSensor suspension) {
        int point = state.getModel().getPoints().findIndex(suspension.sensor());
        if (point == IdIndex.ABSENT || state.getModel().isSwitch(point)) {
            throw RejectedException.createNotFound("voltage sensor", suspension.sensor());
        }
        if (suspension.durationSeconds() < 1 || suspension.durationSeconds() > MAX_OUTAGE_SECONDS) {
            throw RejectedException.createInvalid(
                    "durationSeconds is " + suspension.durationSeconds() + "; expected 1 to " + MAX_OUTAGE_SECONDS);
        }
    }
}
