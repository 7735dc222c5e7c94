package io.interlock.core.decider.request;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitBasis;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Submission;
import io.interlock.core.api.User;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.decider.check.ChangeExplainer;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.explain.Hazards;
import io.interlock.core.explain.ReasonClause;
import io.interlock.core.explain.Remedies;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.Authorization;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SectionSet;
import io.interlock.core.prover.topology.Preview;
import io.interlock.core.state.IdType;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.PermitRecord;
import io.interlock.core.state.log.PermitRecord.Delivery;
import io.interlock.core.state.order.OrderRules;
import io.interlock.core.state.supervision.Commissioning;
import io.interlock.core.state.table.StationStream;
import io.interlock.core.state.table.TrackedPermit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides commands and dispatches. */
public final class CommandDecider {
    private final DecisionContext context;
    private final InterlockState state;
    private final GridModel model;
    private final SafetyChecker checker;
    private final Function<Command, List<Reason>> precondition;
    private final List<String> notes = new ArrayList<>();
    private final List<Permit> preemptedPermits = new ArrayList<>();
    private Verdict.@Nullable Approval approval;
    private List<ReasonCode> overriddenCodes = List.of();

    /** Creates a decider for one decision. */
    public CommandDecider(DecisionContext context) {
        this(context, command -> List.of());
    }

    /** Creates a decider that also refuses a command for which {@code precondition} returns reasons. */
    public CommandDecider(DecisionContext context, Function<Command, List<Reason>> precondition) {
        this.precondition = precondition;
        this.context = context;
        state = context.state();
        model = state.getModel();
        checker = context.createChecker();
    }

    public WhatIfResult previewCommand(WhatIfRequest request) {
        Command command = resolveCommand(request.device(), request.action(), request.synchronize());
        RuleOverride override = findUsableOverride(request.overrideId(), command);
        List<Reason> overriddenReasons = override == null ? List.of() : override.reasons();
        Verdict verdict = checker.checkCommand(command, overriddenReasons);
        List<Reason> reasons = applyOverride(verdict, overriddenReasons);
        verdict.preemptions()
                .forEach(preemption -> notes.add(
                        "It would preempt " + describePermit(context.requirePermit(preemption.permitId())) + "."));
        Preview preview = checker.getEvaluator().previewCommand(command);
        return new WhatIfResult(
                reasons.isEmpty() ? Outcome.PERMITTED : Outcome.REFUSED,
                state.getVersion(),
                reasons,
                List.copyOf(notes),
                preview.colorChanges(),
                preview.omittedChangeCount(),
                preview.loadsLost(),
                List.of());
    }

    EntryContent.Answer decideCommand(User user, Request.Command request) {
        Command command = resolveCommand(request.device(), request.action(), request.synchronize());
        String station = model.getSwitch(command.device()).station();
        DecisionContext.requireAuthority(user, List.of(station));
        context.getTables().permits().requireCapacity(user.name(), command);
        RuleOverride override = findUsableOverride(request.overrideId(), command);
        List<Reason> overriddenReasons = override == null ? List.of() : override.reasons();
        Verdict verdict = checker.checkCommand(command, overriddenReasons);
        List<Reason> reasons = new ArrayList<>(precondition.apply(command));
        reasons.addAll(applyOverride(verdict, overriddenReasons));
        if (reasons.isEmpty() && request.dispatch()) {
            reasons = checkDeliverability(command);
        }
        if (!reasons.isEmpty()) {
            return createAnswer(user, request, command, reasons, null);
        }
        if (override != null) {
            notes.add("Override %s was requested by %s and approved by %s: %s"
                    .formatted(override.id(), override.requestedBy(), override.approvedBy(), override.justification()));
        }
        Authorization authorization = acceptVerdict(user, verdict);
        Permit permit = issuePermit(authorization, user, override, request.orderId());
        PermitRecord record = request.dispatch()
                ? dispatchPermit(authorization, permit)
                : new PermitRecord(permit, checker.findAffectedSections(command), overriddenReasons, null);
        return createAnswer(user, request, command, reasons, record);
    }

    private Permit issuePermit(
            Authorization authorization, User user, @Nullable RuleOverride override, @Nullable String orderId) {
        Command command = authorization.getRequest().command();
        ModelDefinition.Switch device = model.getSwitch(command.device());
        return new Permit(
                context.createId(IdType.PERMIT),
                PermitState.ISSUED,
                context.createId(IdType.DECISION),
                user.name(),
                device.station(),
                device.id(),
                command.action(),
                command.synchronize(),
                override == null ? null : override.id(),
                context.searchResults().getNetworkVersion(),
                context.wallTimeMs(),
                context.logTimeMs() + Permit.LIFETIME_MS,
                "",
                List.of(),
                null,
                OrderRules.findPermitStep(state, orderId));
    }

    EntryContent.Answer decideDispatch(User user, Request.Dispatch request) {
        Permit permit = context.requirePermit(request.permitId());
        if (!permit.holder().equals(user.name())) {
            throw RejectedException.createForbidden(
                    "Only its holder '" + permit.holder() + "' may dispatch permit " + permit.id());
        }
        DecisionContext.requireAuthority(user, List.of(permit.station()));
        TrackedPermit tracked = context.getTables().permits().findPermit(permit.id());
        if (tracked == null) {
            // The device may have left the model since, so the refusal is built from the archived permit alone.
            Target target = new Target(permit.station(), permit.device(), permit.action(), permit.synchronize());
            return createAnswer(user, request, target, List.of(explainState(permit)), null);
        }
        Command command = context.getTables().permits().getCommand(permit);
        if (permit.state() != PermitState.ISSUED) {
            return createAnswer(user, request, command, List.of(explainState(permit)), null);
        }
        new OrderDecider(context, user).requireApprovedStep(permit);
        List<Reason> reasons = new ArrayList<>(checkSectionVersions(tracked.record(), command));
        List<Reason> overriddenReasons = tracked.record().overriddenReasons();
        Verdict verdict = reasons.isEmpty()
                ? checker.recheckPermit(permit, overriddenReasons)
                : checker.recheckOwnRules(permit, overriddenReasons);
        reasons.addAll(applyOverride(verdict, overriddenReasons));
        reasons.addAll(precondition.apply(command));
        if (reasons.isEmpty()) {
            reasons.addAll(checkDeliverability(command));
        }

        PermitRecord record = reasons.isEmpty()
                ? dispatchPermit(acceptVerdict(user, verdict), permit)
                : new PermitRecord(
                        permit.withState(PermitState.VOIDED, reasons.getFirst().message()),
                        SectionSet.EMPTY,
                        List.of(),
                        null);
        return createAnswer(user, request, command, reasons, record);
    }

    private Command resolveCommand(String device, Action action, boolean synchronize) {
        Command command = checker.resolveCommand(device, action, synchronize);
        if (synchronize && !command.synchronize()) {
            notes.add("synchronize was ignored: it applies only to closing a breaker with synchroCheck.");
        }
        return command;
    }

    private @Nullable RuleOverride findUsableOverride(@Nullable String overrideId, Command command) {
        if (overrideId == null) {
            return null;
        }
        DecisionContext.validateText("overrideId", overrideId, DecisionContext.MAX_NAME_LENGTH);
        RuleOverride override = state.getOverrideTable().findValue(overrideId);
        String defect;
        if (override == null) {
            defect = "it is used, expired or unknown";
        } else if (override.approvedBy() == null) {
            defect = "no second user has approved it";
        } else if (!override.device().equals(model.getPoints().getId(command.device()))
                || override.action() != command.action()
                || override.synchronize() != command.synchronize()) {
            defect = "it covers another command";
        } else if (!context.hasAuthority(override.requestedBy(), override.station())
                || !context.hasAuthority(override.approvedBy(), override.station())) {
            defect = "one of its two users no longer has authority";
        } else {
            return override;
        }
        notes.add("Override " + overrideId + " does not apply: " + defect + ".");
        return null;
    }

    /** Returns no reason if {@code overriddenReasons} cover the whole verdict, and otherwise all of its reasons. */
    private List<Reason> applyOverride(Verdict verdict, List<Reason> overriddenReasons) {
        notes.addAll(verdict.notes());
        if (overriddenReasons.isEmpty()) {
            return verdict.reasons();
        }
        if (verdict.approval() != null) {
            overriddenCodes =
                    verdict.reasons().stream().map(Reason::code).distinct().toList();
            verdict.reasons().forEach(reason -> notes.add("Overridden " + reason.code() + ": " + reason.message()));
            return List.of();
        }
        notes.add("The override does not apply: it does not cover the current findings.");
        return verdict.reasons();
    }

    /** Voids the permits that {@code verdict} preempts, which is the condition of the returned authorization. */
    private Authorization acceptVerdict(User user, Verdict verdict) {
        approval = requireNonNull(verdict.approval(), "the kernel has not authorized the command");
        Command opening = approval.authorization().getRequest().command();
        Permit.Preemption cause = new Permit.Preemption(
                user.name(), model.getPoints().getId(opening.device()), context.createId(IdType.DECISION));
        for (Verdict.Preemption preemption : verdict.preemptions()) {
            Permit permit = context.requirePermit(preemption.permitId());
            String effect = preemption.code() == ReasonCode.SECTION_CHANGED
                    ? "an affected section had already changed"
                    : "this command could then " + Hazards.getHazard(preemption.code());
            preemptedPermits.add(permit.markPreempted(
                    cause,
                    "Preempted by %s, who opens %s (decision %s): %s."
                            .formatted(
                                    user.name(), model.describePoint(opening.device()), cause.decisionId(), effect)));
            notes.add("It preempts " + describePermit(permit) + ".");
        }
        return approval.authorization();
    }

    private String describePermit(Permit permit) {
        return "permit %s of %s on %s"
                .formatted(
                        permit.id(),
                        permit.holder(),
                        model.describePoint(model.getPoints().requireIndex(permit.device())));
    }

    private List<Reason> checkSectionVersions(PermitRecord record, Command command) {
        int section = checker.findChangedSection(record);
        if (section == IdIndex.ABSENT) {
            return new EventBacklogCheck(state, checker, context.logTimeMs()).checkDispatch(record, command);
        }
        ReasonClause finding = new ChangeExplainer(state, record.permit().networkVersion(), context.logTimeMs())
                .describeChange(section);
        return List.of(checker.createReason(ReasonCode.SECTION_CHANGED, command, finding));
    }

    private List<Reason> checkDeliverability(Command command) {
        Commissioning commissioning =
                state.getCommissioning(model.getSwitch(command.device()).station());
        if (commissioning.isShadow()) {
            return List.of(checker.createReason(
                    ReasonCode.SHADOW_MODE,
                    command,
                    "its station is in shadow mode, so this service sends it no command"));
        }
        StationStream stream = getStream(command);
        if (stream.watermark() == null) {
            return List.of(checker.createReason(
                    ReasonCode.UNDELIVERABLE,
                    command,
                    "its station has never connected, so no command can be delivered"));
        }
        // An IEC 104 command is bound to one connection. A station link that returns in time still delivers it.
        if (stream.activeGateway() == null && commissioning.isIec104()) {
            return List.of(checker.createReason(
                    ReasonCode.UNDELIVERABLE,
                    command,
                    "no gateway has a started connection to its station, so nothing was sent"));
        }
        if (stream.getStatus(context.logTimeMs()) != StationLink.Status.FRESH) {
            notes.add(
                    "Its station was not reporting at the dispatch, so the command may not arrive. Only the permit state COMPLETED confirms it.");
        }
        return List.of();
    }

    /**
     * Fixes the deadline on the station's clock by extrapolating from the newest watermark, however old. A silent or
     * lagging station therefore still accepts an emergency opening that reaches it in time. The window starts at the check.
     */
    private PermitRecord dispatchPermit(Authorization authorization, Permit permit) {
        Command command = authorization.getRequest().command();
        StationStream stream = getStream(command);
        long deadlineBoundMs = stream.getDeadlineErrorMs(context.logTimeMs()) + OperatingTimes.DELIVERY_WINDOW_MS;
        long checkAgeMs = context.logTimeMs() - context.searchResults().getLogTimeMs();
        long deadlineMs = requireNonNull(stream.watermark()).stationClockMs()
                + stream.getAgeMs(context.logTimeMs())
                - checkAgeMs
                + OperatingTimes.DELIVERY_WINDOW_MS;
        FieldCommand fieldCommand = new FieldCommand(
                permit.id(),
                state.getIncarnation(),
                permit.station(),
                permit.device(),
                permit.action(),
                permit.synchronize(),
                stream.epoch(),
                deadlineMs);
        long operatingTimeMs =
                OperatingTimes.computeOperatingTimeMs(model.getSwitchKind(command.device()), command.synchronize());
        return new PermitRecord(
                permit.withState(PermitState.DISPATCHED, ""),
                SectionSet.EMPTY,
                List.of(),
                new Delivery(fieldCommand, deadlineBoundMs, operatingTimeMs));
    }

    private StationStream getStream(Command command) {
        return context.getTables().stations().getStream(model.getPointStation(command.device()));
    }

    private static Reason explainState(Permit permit) {
        return switch (permit.state()) {
            case EXPIRED -> explainState(permit, ReasonCode.PERMIT_EXPIRED, "has expired", "");
            case CANCELLED -> explainState(permit, ReasonCode.PERMIT_CANCELLED, "was cancelled", permit.detail());
            case VOIDED ->
                permit.preemptedBy() == null
                        ? explainState(permit, ReasonCode.SECTION_CHANGED, "was voided", permit.detail())
                        : explainState(
                                permit, ReasonCode.PERMIT_PREEMPTED, "was voided by an opening", permit.detail());
            default ->
                explainState(
                        permit,
                        ReasonCode.PERMIT_USED,
                        "was already used and is "
                                + permit.state().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        "");
        };
    }

    private static Reason explainState(Permit permit, ReasonCode code, String cause, String details) {
        return Reason.of(
                code,
                ("Permit " + permit.id() + " " + cause + "; " + Remedies.getRemedy(code) + ". " + details).strip());
    }

    private PermitBasis.@Nullable Waiver findWaiver(@Nullable Permit permit) {
        return permit == null || permit.overrideId() == null || overriddenCodes.isEmpty()
                ? null
                : new PermitBasis.Waiver(permit.overrideId(), overriddenCodes);
    }

    private record Target(String station, String device, Action action, boolean synchronize) {}

    private EntryContent.Answer createAnswer(
            User user, Request request, Command command, List<Reason> reasons, @Nullable PermitRecord record) {
        ModelDefinition.Switch device = model.getSwitch(command.device());
        return createAnswer(
                user,
                request,
                new Target(device.station(), device.id(), command.action(), command.synchronize()),
                reasons,
                record);
    }

    private EntryContent.Answer createAnswer(
            User user, Request request, Target target, List<Reason> reasons, @Nullable PermitRecord record) {
        Permit permit = reasons.isEmpty() ? requireNonNull(record).permit() : null;
        Outcome outcome = Outcome.REFUSED;
        String permitId = request instanceof Request.Dispatch dispatch ? dispatch.permitId() : null;
        if (permit != null) {
            outcome = permit.state() == PermitState.ISSUED ? Outcome.PERMITTED : Outcome.DISPATCHED;
            permitId = permit.id();
        }
        Decision decision = new Decision(
                context.createId(IdType.DECISION),
                outcome,
                context.searchResults().getNetworkVersion(),
                permit,
                List.copyOf(reasons),
                List.copyOf(notes),
                false,
                context.wallTimeMs(),
                user.name(),
                requireNonNull(request.requestId()),
                target.station(),
                target.device(),
                target.action(),
                target.synchronize(),
                permitId,
                preemptedPermits.isEmpty()
                        ? List.of()
                        : preemptedPermits.stream().map(Permit::id).toList(),
                SafetyChecker.EVALUATOR_VERSION,
                approval == null ? null : checker.explainApproval(approval, findWaiver(permit)));
        return new EntryContent.Answer(
                new Receipt(new Submission(user.name(), request), decision),
                record,
                List.copyOf(preemptedPermits),
                approval == null ? null : checker.encodeProof(approval));
    }
}
