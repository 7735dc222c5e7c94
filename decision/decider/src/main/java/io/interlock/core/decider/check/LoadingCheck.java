package io.interlock.core.decider.check;

import io.interlock.core.api.Movement;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.StationLink;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.LoadingTexts;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.loading.LoadingVerdict;
import io.interlock.core.loading.LoadingVerdict.Overload;
import io.interlock.core.loading.OverloadCheck;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Adds BRANCH_OVERLOAD and its notes to a verdict. It can only refuse more. */
final class LoadingCheck {
    /** A fresh measurement can be 2 s older than a movement, and its transducer needs up to 1 s. */
    private static final long MEASUREMENT_LAG_MS = StationLink.MAX_AGE_MS + 1_000;

    /** With more permits, a check counts only those in its surroundings. */
    private static final int MAX_GLOBAL_PERMIT_COUNT = 8;

    private final InterlockState state;
    private final TopologyState topology;
    private final CommandEvaluator evaluator;
    private final GridModel model;
    private final long logTimeMs;
    private final boolean verifiesPermit;

    LoadingCheck(
            InterlockState state,
            TopologyState topology,
            CommandEvaluator evaluator,
            long logTimeMs,
            boolean verifiesPermit) {
        this.state = state;
        this.topology = topology;
        this.evaluator = evaluator;
        this.logTimeMs = logTimeMs;
        this.verifiesPermit = verifiesPermit;
        model = topology.getModel();
    }

    /** The result keeps the approval of {@code verdict} only if {@code overriddenReasons} name every overloaded branch. */
    Verdict extendVerdict(Command command, Verdict verdict, List<Reason> overriddenReasons) {
        // No override can lift a locked refusal, so it need not list this rule.
        boolean isFinal = verdict.approval() == null
                && (verdict.reasons().isEmpty()
                        || verdict.reasons().stream().anyMatch(reason -> reason.mode() == RuleMode.LOCKED));
        if (isFinal || !state.getPowerReadings().isConfigured() || !isChecked(command)) {
            return verdict;
        }
        IntSet voidedDevices = IntOpenHashSet.toSet(verdict.preemptions().stream()
                .map(preemption -> state.findOutstandingPermit(preemption.permitId()))
                .filter(Objects::nonNull)
                .map(Permit::device)
                .mapToInt(model.getPoints()::requireIndex));
        LoadingVerdict loading = OverloadCheck.checkCommand(
                topology,
                () -> DcLoadFlow.of(topology, state.getPowerReadings()),
                command,
                new OverloadCheck.Options(
                        this::hasJustMoved,
                        voidedDevices,
                        state.getOutstandingPermitCount() <= MAX_GLOBAL_PERMIT_COUNT,
                        verifiesPermit));
        return addFindings(command, loading, verdict, overriddenReasons);
    }

    /** Returns only the reasons and notes of this rule, with the flows of {@code flowSupplier}. */
    Verdict checkStudiedCommand(Command command, Supplier<DcLoadFlow> flowSupplier) {
        Verdict blank = new Verdict(List.of(), null, List.of(), List.of());
        return DcLoadFlow.hasRatings(model) && isChecked(command)
                ? addFindings(
                        command,
                        OverloadCheck.checkCommand(topology, flowSupplier, command, OverloadCheck.Options.DEFAULTS),
                        blank,
                        List.of())
                : blank;
    }

    private boolean isChecked(Command command) {
        return state.getRuleModes().getMode(ReasonCode.BRANCH_OVERLOAD, model, command.device())
                != RuleMode.DO_NOT_CHECK;
    }

    private boolean hasJustMoved(int device) {
        Movement movement = state.findLastMovement(device);
        return movement != null && logTimeMs - movement.logTimeMs() < MEASUREMENT_LAG_MS;
    }

    private Verdict addFindings(
            Command command, LoadingVerdict loading, Verdict verdict, List<Reason> overriddenReasons) {
        if (loading.equals(LoadingVerdict.PASSED)) {
            return verdict;
        }
        LoadingTexts texts = evaluator.createLoadingTexts(command, state.getPowerReadings());
        List<Overload> certain = loading.overloads().stream()
                .filter(overload -> overload.doubt() == null && loading.doubt() == null)
                .toList();
        List<Overload> possible = loading.overloads().stream()
                .filter(overload -> overload.doubt() != null || loading.doubt() != null)
                .toList();
        List<Reason> reasons = new ArrayList<>(verdict.reasons());
        List<String> notes = new ArrayList<>(verdict.notes());
        boolean isRefused = !isCovered(certain, overriddenReasons);
        if (!certain.isEmpty()) {
            reasons.add(texts.explainOverloads(certain));
        }
        Overload worstPossible = possible.isEmpty() ? null : possible.getFirst();
        LoadingVerdict.Doubt doubt =
                loading.doubt() != null || worstPossible == null ? loading.doubt() : worstPossible.doubt();
        if (doubt != null && command.isClose()) {
            reasons.add(texts.explainPossibleOverloads(possible));
            isRefused = true;
        } else if (doubt != null) {
            notes.add(texts.describeSkippedCheck(doubt, worstPossible));
        }
        if (loading.marginalLoading() != null) {
            notes.add(texts.describeMarginalLoading(loading.marginalLoading()));
        } else if (loading.highLoading() != null && doubt == null) {
            notes.add(texts.describeHighLoading(loading.highLoading()));
        }
        if (loading.risk() != null) {
            notes.add(LoadingTexts.describeRisk(loading.risk()));
        }
        return new Verdict(
                List.copyOf(reasons), isRefused ? null : verdict.approval(), verdict.preemptions(), List.copyOf(notes));
    }

    /** An override is bound to branches, and not to their loading, which changes with every measurement. */
    private boolean isCovered(List<Overload> overloads, List<Reason> overriddenReasons) {
        Set<Reason.PathElement> branches = overriddenReasons.stream()
                .filter(reason -> reason.code() == ReasonCode.BRANCH_OVERLOAD)
                .flatMap(reason -> reason.path().stream())
                .collect(Collectors.toSet());
        return overloads.stream()
                .allMatch(overload -> branches.contains(
                        LoadingTexts.createElement(model, overload.loading().branch())));
    }
}
