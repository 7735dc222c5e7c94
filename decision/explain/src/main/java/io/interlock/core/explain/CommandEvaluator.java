package io.interlock.core.explain;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.PermitBasis;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.Authorization;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.Judgment;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.model.SectionSet;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.topology.CommandEffect;
import io.interlock.core.prover.topology.Preview;
import io.interlock.core.prover.topology.TopologyState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lets the kernel judge a command with the help of the prover, and explains the result. Cheap to construct. */
public final class CommandEvaluator {
    /** The search steps for one rule, or for all conflicts, beyond those for the size of the grid. See journal/proofs.md. */
    private static final long BASE_STEP_LIMIT = 600_000;

    private static final long STEPS_PER_NODE = 4;

    /** For the second check of a logged decision, which may lack a proof that the leader had in its cache. */
    private static final long VERIFICATION_LIMIT_FACTOR = 10;

    private final TopologyState state;
    private final GridModel model;
    private final RuleModes modes;
    private final ReasonTexts texts;
    private final long stepLimit;
    private final @Nullable Map<ReasonCode, List<Step>> loggedProofs;

    public CommandEvaluator(TopologyState state, RuleModes modes, ReadingAges ages) {
        this(
                state,
                modes,
                new ReasonTexts(state, ages),
                BASE_STEP_LIMIT + STEPS_PER_NODE * state.getModel().getNodes().size(),
                null);
    }

    private CommandEvaluator(
            TopologyState state,
            RuleModes modes,
            ReasonTexts texts,
            long stepLimit,
            @Nullable Map<ReasonCode, List<Step>> loggedProofs) {
        this.state = state;
        this.modes = modes;
        this.texts = texts;
        this.stepLimit = stepLimit;
        this.loggedProofs = loggedProofs;
        model = state.getModel();
    }

    public CommandEvaluator withStepLimit(long newStepLimit) {
        return new CommandEvaluator(state, modes, texts, newStepLimit, loggedProofs);
    }

    /** Returns an evaluator for a logged permit, which proves the command's own rules with {@code proofs} alone, and writes no notes. */
    public CommandEvaluator withLoggedProofs(Map<ReasonCode, List<Step>> proofs) {
        return new CommandEvaluator(state, modes, texts, stepLimit, proofs);
    }

    /** Checks a new command without an override. */
    public Verdict checkCommand(Command command) {
        return checkCommand(command, null);
    }

    /** Checks a command without an override, and ignores the permit {@code permitId} of its device. */
    public Verdict checkCommand(Command command, @Nullable String permitId) {
        return checkRequest(new CommandRequest(command, permitId, Map.of(), modes));
    }

    /** Checks a new command or a dispatch. The modes of {@code request} must be this evaluator's. */
    public Verdict checkRequest(CommandRequest request) {
        Command command = request.command();
        String permitId = request.permitId();
        state.getKernel().getGraphs().reduceBacklog();
        SwitchMovement movement = SwitchMovement.of(model, command);
        ProofSearch search = createSearch(movement, stepLimit);
        Judgment judgment = loggedProofs == null
                ? state.getProofCache().judgeCommand(state.getKernel(), request, search)
                : state.getKernel()
                        .judgeCommand(
                                request,
                                new LoggedProver(state.getProofCache().createProver(command, search), loggedProofs));
        if (loggedProofs != null && dependsOnWorkLimit(judgment)) {
            search = createSearch(movement, VERIFICATION_LIMIT_FACTOR * stepLimit);
            search.enableFullPermitProofs();
            judgment = state.getKernel().judgeCommand(request, new LoggedProver(search, loggedProofs));
        }
        ReasonFactory factory = new ReasonFactory(state, movement, texts, search);
        if (judgment.deviceRefusal() != null) {
            return new Verdict(
                    List.of(factory.explainDevice(judgment.deviceRefusal(), permitId)), null, List.of(), List.of());
        }
        List<Reason> reasons = factory.explainViolations(judgment.violations(), modes);
        Reason conflict = findBlockingConflict(judgment, movement, search, factory);
        if (conflict != null) {
            reasons.add(conflict);
        }
        // Beside a certain refusal, an undecided finding says nothing.
        if (loggedProofs == null
                && reasons.size() > 1
                && reasons.stream().anyMatch(reason -> reason.mode() == RuleMode.LOCKED && !reason.undecided())) {
            reasons.removeIf(Reason::undecided);
        }
        Authorization authorization = conflict == null ? judgment.authorization() : null;
        if (authorization == null && search.isExhausted()) {
            markInterruptedExcuses(reasons, request, judgment);
        }
        return new Verdict(
                List.copyOf(reasons),
                authorization == null ? null : new Verdict.Approval(authorization, collectProofs(judgment, search)),
                conflict == null ? listPreemptions(judgment.conflicts(), search) : List.of(),
                loggedProofs == null
                        ? new CommandNotes(state, movement, texts, search)
                                .listNotes(modes, reasons, judgment.unprovenRules())
                        : List.of());
    }

    /**
     * A violation that has a world can still be excused by a proof: that an override covers it, or that the other permit fails
     * anyway. After a timeout, the refusal does not show that there is none.
     */
    private static void markInterruptedExcuses(List<Reason> reasons, CommandRequest request, Judgment judgment) {
        boolean mayExcuseConflicts = judgment.conflicts().stream()
                .anyMatch(claim -> !Rules.getRule(claim.rule()).isDefinedOnOneWorld());
        Predicate<Reason> mayBeExcused = reason -> reason.code() == ReasonCode.PERMIT_CONFLICT
                ? mayExcuseConflicts
                : reason.mode() == RuleMode.OVERRIDABLE && request.waivers().containsKey(reason.code());
        reasons.replaceAll(reason -> !reason.undecided() && mayBeExcused.test(reason)
                ? reason.markUndecided(
                        "The check reached its time limit, so this refusal may be needless; request again.")
                : reason);
    }

    private ProofSearch createSearch(SwitchMovement movement, long searchStepLimit) {
        return new ProofSearch(
                state.getWorkspace(),
                searchStepLimit,
                rule -> Rules.getMode(modes, rule, model, movement) == RuleMode.LOCKED);
    }

    /** Returns false only if no longer search can authorize the command with fewer preemptions, or excuse fewer permits. */
    private static boolean dependsOnWorkLimit(Judgment judgment) {
        Authorization authorization = judgment.authorization();
        return authorization == null
                || !judgment.conflicts().isEmpty()
                || authorization.getProvenViolations().stream().anyMatch(violation -> violation.permit() != null);
    }

    private static Map<ReasonCode, List<Step>> collectProofs(Judgment judgment, ProofSearch search) {
        if (judgment.unprovenRules().isEmpty()) {
            return search.getCommandProofs();
        }
        Map<ReasonCode, List<Step>> proofs = new TreeMap<>(search.getCommandProofs());
        judgment.unprovenRules().keySet().forEach(rule -> proofs.put(rule, List.of()));
        return proofs;
    }

    /** Returns the reasons for which closing an earthing switch at {@code node} would be refused. */
    public List<Reason> checkPortableEarth(int node) {
        SwitchMovement movement = SwitchMovement.ofPortableEarth(node);
        ProofSearch search = new ProofSearch(state.getWorkspace(), stepLimit);
        Judgment judgment = state.getKernel().judgePortableEarth(node, modes, search);
        ReasonFactory factory = new ReasonFactory(state, movement, texts, search);
        List<Reason> reasons = factory.explainViolations(judgment.violations(), modes);
        Reason conflict = findBlockingConflict(judgment, movement, search, factory);
        if (conflict != null) {
            reasons.add(conflict);
        }
        return reasons;
    }

    /** As {@link #checkPortableEarth}, without conflicts, whose check visits every permit. It must not decide a request. */
    public List<Reason> checkIsolation(int node) {
        ProofSearch search = new ProofSearch(state.getWorkspace(), stepLimit);
        return new ReasonFactory(state, SwitchMovement.ofPortableEarth(node), texts, search)
                .explainViolations(state.getKernel().findPortableEarthViolations(node, modes, search), modes);
    }

    /** Returns a note for each sensor out of service that could otherwise forbid a portable earth at {@code node}. */
    public List<String> listIgnoredSensors(int node) {
        return new CommandNotes(
                        state,
                        SwitchMovement.ofPortableEarth(node),
                        texts,
                        new ProofSearch(state.getWorkspace(), stepLimit))
                .listIgnoredSensors(List.of());
    }

    /** Proves the outstanding permits that lack a support, which spares later checks on any thread that work. */
    public void renewSupports() {
        state.getKernel().getGraphs().prepareContraction(state);
        boolean hasMore = true;
        while (hasMore) {
            hasMore = state.getKernel().renewSupports(modes, new ProofSearch(state.getWorkspace(), stepLimit));
        }
    }

    /** Returns a dispatched command that could violate a hold on {@code section}, or null. */
    public @Nullable OutstandingCommand findHoldViolator(int section) {
        return findHoldViolator(
                section,
                device -> (state.getStatus(device) & Status.PERMITS) == 0
                        ? List.of()
                        : state.getOutstanding(device).stream()
                                .filter(OutstandingCommand::isDispatched)
                                .toList());
    }

    /** Returns whether {@code command}, which has no permit, could violate a hold on {@code section}. */
    public boolean violatesHold(Command command, int section) {
        List<OutstandingCommand> commands = List.of(new OutstandingCommand(
                "", "", command, OutstandingCommand.Phase.ISSUED, OutstandingCommand.NO_RETENTION, 0));
        return findHoldViolator(section, device -> device == command.device() ? commands : List.of()) != null;
    }

    private @Nullable OutstandingCommand findHoldViolator(int section, IntFunction<List<OutstandingCommand>> commands) {
        return state.getKernel()
                .findHoldViolator(
                        model.getSectionNodes(section).getInt(0),
                        commands,
                        new ProofSearch(state.getWorkspace(), stepLimit));
    }

    /** Returns the sections whose versions a permit for {@code command} records. */
    public SectionSet findAffectedSections(Command command) {
        return new CommandEffect(state, command).getAffectedSections();
    }

    /** Returns the color changes and the lost loads of {@code command}. */
    public Preview previewCommand(Command command) {
        if (state.getReading(command.device()) == (command.isClose() ? Reading.CLOSED : Reading.OPEN)) {
            return new Preview(List.of(), 0, List.of());
        }
        return new CommandEffect(state, command).createPreview();
    }

    /** Says that {@code close} may energize the circuit of {@code end}, under {@code code} and {@code mode}. */
    public Reason explainWithdrawal(Command close, WithdrawnEnd end, ReasonCode code, RuleMode mode) {
        return end.createReason(new ReasonWriter(state, SwitchMovement.of(model, close), texts), code, mode);
    }

    public LoadingTexts createLoadingTexts(Command command, PowerReadings readings) {
        return new LoadingTexts(new ReasonWriter(state, SwitchMovement.of(model, command), texts), readings);
    }

    /** Says why the command of {@code approval} is permitted. */
    public PermitBasis explainApproval(Verdict.Approval approval) {
        return explainApproval(approval, null);
    }

    /** {@code waiver} is null unless the approval depends on an override. */
    public PermitBasis explainApproval(Verdict.Approval approval, PermitBasis.@Nullable Waiver waiver) {
        return new BasisFactory(state, texts).explainApproval(approval, waiver);
    }

    private @Nullable Reason findBlockingConflict(
            Judgment judgment, SwitchMovement movement, ProofSearch search, ReasonFactory factory) {
        Claim blocking = null;
        for (Claim claim : judgment.conflicts()) {
            if (!claim.isPreemptedBy(movement) && (blocking == null || !search.isUndecided(claim))) {
                blocking = claim;
            }
        }
        return blocking == null ? null : factory.explainConflict(blocking);
    }

    private static List<Verdict.Preemption> listPreemptions(List<Claim> conflicts, ProofSearch search) {
        if (conflicts.isEmpty()) {
            return List.of();
        }
        Map<String, Verdict.Preemption> preemptions = new TreeMap<>();
        for (Claim claim : conflicts) {
            String permitId = requireNonNull(claim.permit()).permitId();
            preemptions.merge(
                    permitId,
                    new Verdict.Preemption(permitId, claim.rule(), search.isUndecided(claim)),
                    (first, second) -> first.undecided() ? second : first);
        }
        return List.copyOf(preemptions.values());
    }
}
