package io.interlock.core.explain;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reason;
import io.interlock.core.api.Reason.UnknownDevice;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Reference;
import io.interlock.core.api.RuleMode;
import io.interlock.core.explain.EvidencePath.Evidence;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Selects the cause and the remedy that a {@link Reason} states. It runs no search. */
record ReasonWriter(TopologyState state, SwitchMovement movement, ReasonTexts texts) {
    private static final int MAX_UNKNOWN_DEVICES = 16;
    private static final String UNDECIDED_REMEDY = "have nearby links restored and unused permits cancelled";
    private static final String INSEPARABLE_REMEDY =
            "no switching in this grid can isolate it, so have it isolated and earthed on site";

    Reason createDeviceReason(ReasonCode code, @Nullable String ignoredPermitId) {
        int device = movement.device();
        if (code == ReasonCode.DEVICE_RESERVED) {
            OutstandingCommand permit = Collections.min(
                    state.listOtherCommands(device, ignoredPermitId),
                    Comparator.comparing(OutstandingCommand::isDispatched));
            RefusalText text = formatText(
                    code,
                    texts.describePermit(MessageTemplate.DEVICE_RESERVED, permit, code),
                    Uncertainty.ofPermit(state, texts.getAges(), permit).getRemedy());
            return text.toReason(code, Certainty.CERTAIN, texts.createConflict(permit));
        } else if (code == ReasonCode.POSITION_UNKNOWN) {
            String clause = MessageTemplate.POSITION_UNKNOWN.formatText(Map.of("cause", texts.describeCause(device)));
            RefusalText text = formatText(
                    code,
                    ReasonClause.of(clause),
                    Uncertainty.ofPoint(state, texts.getAges(), device).getRemedy());
            return new Reason(
                    code,
                    RuleMode.LOCKED,
                    Certainty.CERTAIN,
                    text.message(),
                    List.of(),
                    List.of(texts.createUnknownDevice(device)),
                    null,
                    List.of(),
                    true,
                    false,
                    null,
                    text.references());
        }
        ReasonClause finding =
                ReasonClause.of(MessageTemplate.valueOf(code.name()).formatText(Map.of()));
        return formatText(code, finding, Remedies.getRemedy(code)).toReason(code, Certainty.CERTAIN, null);
    }

    /** The command could make {@code permit} violate {@code rule}. */
    Reason createConflictReason(OutstandingCommand permit, ReasonCode rule, Dependency dependency) {
        ReasonClause finding = texts.describePermit(MessageTemplate.PERMIT_CONFLICT, permit, rule);
        int[] decidingPoints = listUncertainPoints(dependency);
        ReasonClause reclosing = describeReclosing(decidingPoints);
        int[] points = Arrays.stream(decidingPoints)
                .filter(point -> !UncertainCause.isTripped(state, point))
                .toArray();
        UncertainCause cause =
                UncertainCause.selectCause(state, texts.getAges(), points, dependency.activePoints(), null);
        if (dependency.isUndecided()) {
            finding = finding.withDetail(ReasonClause.of("Too many positions are uncertain to exclude that"));
        } else if (reclosing != null) {
            finding = finding.withDetail(reclosing);
        } else if (cause != null) {
            ReasonClause condition = texts.describeCondition(cause);
            finding = finding.withDetail(condition.withClause("That is possible because " + condition.clause()));
        }
        // A dispatched command blocks an opening only within its operating window.
        Uncertainty uncertainty = movement.isOpening() && permit.phase() == OutstandingCommand.Phase.DISPATCHED
                ? Uncertainty.DISPATCHED
                : Uncertainty.ofPermit(state, texts.getAges(), permit);
        return assembleReason(
                ReasonCode.PERMIT_CONFLICT,
                RuleMode.LOCKED,
                dependency,
                new ViolationDetail(finding, Evidence.NONE, List.of()),
                uncertainty.getRemedy(),
                listUnknownDevices(points, cause),
                permit);
    }

    Reason createReason(ReasonCode code, RuleMode mode, Dependency dependency, ViolationDetail detail) {
        Reference target = detail.evidence().target();
        String targetId = target == null ? null : target.id();
        int[] points = listUncertainPoints(dependency);
        UncertainCause cause =
                UncertainCause.selectCause(state, texts.getAges(), points, dependency.activePoints(), targetId);
        ReasonClause finding = detail.finding();
        String remedy = targetId != null && Rules.getRule(code).namesDisconnectors()
                ? Uncertainty.ofPoint(
                                state,
                                texts.getAges(),
                                state.getModel().getPoints().requireIndex(targetId))
                        .getRemedy()
                : isInseparable(code, detail.evidence()) ? INSEPARABLE_REMEDY : Remedies.getRemedy(code);
        if (dependency.isUndecided()) {
            finding = ReasonClause.of(
                    MessageTemplate.SEARCH_INCOMPLETE.formatText(Map.of("hazard", Hazards.getHazard(code))));
            remedy = UNDECIDED_REMEDY;
        } else if (cause != null) {
            if (state.getModel().getPoints().getId(cause.point()).equals(targetId)) {
                finding = ReasonClause.of("this could " + Hazards.getHazard(code));
            }
            finding = finding.withCondition(texts.describeCondition(cause), cause.getConjunction());
            remedy = cause.getRemedy(remedy);
            ReasonClause reclosing = UncertainCause.isTripped(state, cause.point()) ? null : describeReclosing(points);
            finding = reclosing == null ? finding : finding.withDetail(reclosing);
        }
        if (mode == RuleMode.OVERRIDABLE && !dependency.dependsOnUnknown() && !dependency.isUndecided()) {
            remedy +=
                    code == ReasonCode.EARTH_BOUNDARY_LOAD ? ", then request an override" : ", or request an override";
        }
        return assembleReason(
                code,
                mode,
                dependency,
                new ViolationDetail(finding, detail.evidence(), detail.loads()),
                remedy,
                listUnknownDevices(points, cause),
                cause != null && cause.permit() != null ? cause.permit() : findPermit(points));
    }

    /** Returns whether the path from an earth to its source lacks the switch that the usual remedy would open, as on a tie line. */
    private boolean isInseparable(ReasonCode code, Evidence evidence) {
        return movement.isEarthing()
                && !evidence.path().isEmpty()
                && evidence.path().getLast().type() == Reason.ElementType.SOURCE
                && (code == ReasonCode.EARTH_ENERGIZED
                        ? evidence.switches().isEmpty()
                        : code == ReasonCode.EARTH_NOT_ISOLATED
                                && evidence.switches()
                                        .intStream()
                                        .allMatch(device ->
                                                state.getModel().getSwitchKind(device) == SwitchKind.BREAKER));
    }

    private Reason assembleReason(
            ReasonCode code,
            RuleMode mode,
            Dependency dependency,
            ViolationDetail detail,
            String remedy,
            List<UnknownDevice> unknownDevices,
            @Nullable OutstandingCommand permit) {
        RefusalText text = formatText(code, detail.finding(), remedy);
        return new Reason(
                code,
                mode,
                dependency.certainty(),
                text.message(),
                detail.evidence().path(),
                unknownDevices,
                permit == null ? null : texts.createConflict(permit),
                detail.loads(),
                dependency.dependsOnUnknown(),
                dependency.isUndecided(),
                null,
                text.references());
    }

    private RefusalText formatText(ReasonCode code, ReasonClause finding, String remedy) {
        return RefusalText.of(state.getModel(), movement, code, finding, remedy);
    }

    /** Returns a sentence on the first of {@code uncertainPoints} that may reclose, or null. */
    private @Nullable ReasonClause describeReclosing(int[] uncertainPoints) {
        for (int point : uncertainPoints) {
            if (UncertainCause.isTripped(state, point)) {
                Reference breaker = Reference.ofPoint(state.getModel(), point);
                return ReasonClause.of(
                        MessageTemplate.MAY_RECLOSE.formatText(Map.of("device", breaker.text())), breaker);
            }
        }
        return null;
    }

    private int[] listUncertainPoints(Dependency dependency) {
        if (dependency.points().isEmpty()) {
            return new int[0];
        }
        IntSet points = new IntLinkedOpenHashSet(dependency.points());
        points.remove(movement.device());
        return points.toIntArray();
    }

    /** The list begins with {@code cause}, so that its limit cannot omit the point that the message names. */
    private List<UnknownDevice> listUnknownDevices(int[] points, @Nullable UncertainCause cause) {
        if (cause == null) {
            return List.of();
        }
        List<UnknownDevice> devices = new ArrayList<>();
        if (UncertainCause.isUnknown(state, cause.point())) {
            devices.add(texts.createUnknownDevice(cause.point()));
        }
        for (int index = 0; index < points.length && devices.size() < MAX_UNKNOWN_DEVICES; index++) {
            if (points[index] != cause.point() && UncertainCause.isUnknown(state, points[index])) {
                devices.add(texts.createUnknownDevice(points[index]));
            }
        }
        return List.copyOf(devices);
    }

    private @Nullable OutstandingCommand findPermit(int[] points) {
        for (int point : points) {
            if (!state.getOutstanding(point).isEmpty()) {
                return state.getOutstanding(point).getFirst();
            }
        }
        return null;
    }
}
