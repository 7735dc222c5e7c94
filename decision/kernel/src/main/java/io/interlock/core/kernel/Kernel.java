package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.not;
import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.Claim.Kind;
import io.interlock.core.kernel.ProtectedPermit.Obligation;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.Influence;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.logic.ProofChecker;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes a command if it has checked a proof that the command passes each rule, and that it endangers no
 * outstanding permit. It belongs to one state, which it never changes. Not thread-safe.
 */
public final class Kernel {
    /** The permits whose proofs one check tries to renew. The limits here trade speed, never safety. */
    private static final int RENEWAL_COUNT = 3;

    private static final int MAX_CACHED_SUPPORT_SIZE = 1_024;
    private static final int INFLUENCE_STEP_LIMIT = 8_192;

    private final NetworkState state;
    private final GridModel model;
    private final Traversal traversal;
    private @Nullable PermitIndex index;

    public Kernel(NetworkState state) {
        this.state = state;
        model = state.getModel();
        traversal = new Traversal(model);
    }

    /** Returns a kernel for {@code stateCopy} that reuses the proofs of this one. */
    public Kernel copyFor(NetworkState stateCopy) {
        Kernel copy = new Kernel(stateCopy);
        if (index != null && stateCopy.getModel().equals(model)) {
            copy.index = new PermitIndex(stateCopy, index.getModes(), index);
        }
        return copy;
    }

    /**
     * Judges a new command or a dispatch.
     *
     * @param permitId for a dispatch, the command's own permit, which is ignored
     * @param waivers the rules that an approved override covers, each with the nodes of the loads that it names
     */
    public Judgment judgeCommand(
            Command command,
            @Nullable String permitId,
            Map<ReasonCode, IntSet> waivers,
            RuleModes modes,
            Prover prover) {
        Movement movement = Movement.of(model, command);
        List<OutstandingCommand> otherPermits = state.listOtherCommands(command.device(), permitId);
        ReasonCode deviceRefusal = checkDevice(movement, otherPermits);
        if (deviceRefusal != null) {
            return new Judgment(deviceRefusal, List.of(), List.of(), null);
        }
        int status = Status.of(state.getReading(command.device()), otherPermits);
        Facts facts = new Facts(state).withStatus(command.device(), status);
        Support.Recorder recorder = new Support.Recorder();
        List<Claim> violations = movement.isOpening() && mayBeOpen(status)
                ? List.of()
                : findViolations(movement, facts, modes, prover, recorder);
        boolean passesRules =
                violations.stream().allMatch(violation -> isWaived(violation, movement, waivers, modes, prover));
        List<Claim> conflicts = findConflicts(command, facts, modes, prover);
        boolean isSafe = passesRules
                && !state.isTagged(command.device())
                && conflicts.stream().allMatch(conflict -> preempts(movement, conflict));
        return new Judgment(
                null,
                violations,
                conflicts,
                isSafe ? new Authorization(command, conflicts, new Support(recorder)) : null);
    }

    /** Returns the rules that closing an earthing switch at {@code node} is not proven to pass. */
    public List<Claim> judgePortableEarth(int node, RuleModes modes, Prover prover) {
        return findViolations(Movement.ofPortableEarth(node), new Facts(state), modes, prover, new Support.Recorder());
    }

    /** Returns true only if {@code command} cannot violate a hold on the section of {@code node}. */
    public boolean respectsHold(Command command, int node, Prover prover) {
        Formula violation = ReasonCode.TAGGED
                .getRule()
                .defineViolation(Movement.of(model, command), new RuleScope(model, IntSet.of(), node));
        return isProven(new Claim(Kind.COMMAND_PASSES, ReasonCode.TAGGED, null, new Facts(state), violation), prover);
    }

    /** Returns whether {@code movement} voids the permit of {@code conflict} instead of being refused for it. */
    public static boolean preempts(Movement movement, Claim conflict) {
        return movement.isOpening() && !requireNonNull(conflict.permit()).isDispatched();
    }

    private @Nullable ReasonCode checkDevice(Movement movement, List<OutstandingCommand> otherPermits) {
        Reading reading = state.getReading(movement.device());
        if (!otherPermits.stream().allMatch(permit -> movement.isOpening() && permit.isDispatched())) {
            return ReasonCode.DEVICE_RESERVED;
        } else if (reading == (movement.isClose() ? Reading.CLOSED : Reading.OPEN)) {
            return ReasonCode.ALREADY_IN_POSITION;
        } else if (reading.isUnknown() && !movement.isOpening()) {
            return ReasonCode.POSITION_UNKNOWN;
        }
        return movement.isClose() && model.getSwitch(movement.device()).kindUnconfirmed()
                ? ReasonCode.KIND_UNCONFIRMED
                : null;
    }

    private List<Claim> findViolations(
            Movement movement, Facts facts, RuleModes modes, Prover prover, Support.Recorder recorder) {
        List<Claim> violations = new ArrayList<>();
        for (ReasonCode code : ReasonCode.CHECKED_CODES) {
            if (modes.getMode(code, model, movement) != RuleMode.DO_NOT_CHECK) {
                Claim claim = new Claim(
                        Kind.COMMAND_PASSES,
                        code,
                        null,
                        facts,
                        code.getRule().defineViolation(movement, RuleScope.of(model)));
                if (!isProven(claim, facts.withRecorder(recorder), prover)) {
                    violations.add(claim);
                }
            }
        }
        return violations;
    }

    /** An override covers an OVERRIDABLE rule that concerns no further load and depends on no unknown reading. */
    private boolean isWaived(
            Claim violation, Movement movement, Map<ReasonCode, IntSet> waivers, RuleModes modes, Prover prover) {
        ReasonCode code = violation.rule();
        IntSet loadNodes = waivers.get(code);
        if (loadNodes == null || modes.getMode(code, model, movement) != RuleMode.OVERRIDABLE) {
            return false;
        }
        Formula furtherLoad = code.getRule().namesLoads()
                ? code.getRule().defineViolation(movement, new RuleScope(model, loadNodes, IdIndex.ABSENT))
                : Formula.of(false);
        return isProven(new Claim(Kind.NO_FURTHER_LOAD, code, null, violation.facts(), furtherLoad), prover)
                && isIndependentOfUnknowns(violation, movement, prover);
    }

    /** An opening rule is independent of the unknown readings by its definition. */
    public boolean isIndependentOfUnknowns(Claim violation, Movement movement, Prover prover) {
        ReasonCode code = violation.rule();
        Formula absence = not(code.getRule().defineKnownViolation(movement, RuleScope.of(model)));
        return code.isOpeningRule()
                || isProven(new Claim(Kind.INDEPENDENT_OF_UNKNOWNS, code, null, violation.facts(), absence), prover);
    }

    /** The table of conflicts in docs/permits.md. */
    private List<Claim> findConflicts(Command command, Facts facts, RuleModes modes, Prover prover) {
        Movement movement = Movement.of(model, command);
        List<ProtectedPermit> candidates = updateIndex(modes, prover).listCandidates(command.device());
        candidates.removeIf(candidate -> candidate.permit.command().device() == command.device());
        if (movement.isOpening()) {
            candidates.removeIf(candidate -> candidate.permit.phase() == Phase.OVERDUE);
            // The first conflict then has the longest remaining wait.
            candidates.sort(Comparator.comparingLong(
                    candidate -> candidate.permit.isDispatched() ? -candidate.permit.windowEndMs() : Long.MAX_VALUE));
        }
        int permittedStatus = facts.getStatus(command.device()) | Status.of(command);
        Influence influence = new Influence(
                movement, facts.withStatus(command.device(), permittedStatus), traversal, INFLUENCE_STEP_LIMIT);
        List<Claim> conflicts = new ArrayList<>();
        for (ProtectedPermit candidate : candidates) {
            Facts view = candidate.permit.isDispatched() && !movement.isOpening()
                    ? facts
                    : facts.withRetainedReadings(candidate.permit);
            for (Obligation obligation : candidate.obligations) {
                Claim conflict = obligation.isProven(view.withStatus(command.device(), permittedStatus))
                        ? null
                        : findConflict(command, candidate.permit, obligation, view, influence, prover);
                if (conflict != null) {
                    conflicts.add(conflict);
                    if (!preempts(movement, conflict) && prover.endsSearch(conflict)) {
                        return conflicts;
                    }
                }
            }
        }
        return conflicts;
    }

    private @Nullable Claim findConflict(
            Command command,
            OutstandingCommand permit,
            Obligation obligation,
            Facts facts,
            Influence influence,
            Prover prover) {
        ReasonCode code = obligation.rule();
        Formula violation = obligation.formula();
        int status = facts.getStatus(command.device());
        if (code.getRule().isDefinedOnOneWorld()) {
            if (!influence.maySatisfy(violation)) {
                return null;
            }
            Claim claim = new Claim(
                    Kind.NO_CONFLICT,
                    code,
                    permit,
                    facts,
                    new Gain(Movement.of(model, command), status == 0).deriveFormula(violation));
            return isProven(claim, prover) ? null : claim;
        }
        // Any other rule is compared as a whole: with and without a permit for the command.
        Claim claim = new Claim(
                Kind.NO_CONFLICT,
                code,
                permit,
                facts.withStatus(command.device(), status | Status.of(command)),
                violation);
        boolean isSafe = (code.isOpeningRule()
                        && mayBeOpen(facts.getStatus(permit.command().device())))
                || isProven(claim, prover)
                || isProven(new Claim(Kind.ALREADY_VIOLATED, code, permit, facts, not(violation)), prover);
        return isSafe ? null : claim;
    }

    /** The rules of an opening must hold for every value of an unknown position, and an open device violates none. */
    private static boolean mayBeOpen(int status) {
        return (status & (Status.ACTIVE | Status.CLOSE_PERMIT)) == 0;
    }

    private PermitIndex updateIndex(RuleModes modes, Prover prover) {
        PermitIndex current =
                index == null || !index.getModes().equals(modes) ? new PermitIndex(state, modes, null) : index;
        index = current;
        current.applyChanges();
        for (ProtectedPermit candidate : current.rotateUnindexed(RENEWAL_COUNT)) {
            candidate.obligations.replaceAll(obligation -> renewProof(obligation, candidate.permit, prover));
        }
        return current;
    }

    private Obligation renewProof(Obligation obligation, OutstandingCommand permit, Prover prover) {
        Facts facts = new Facts(state).withRetainedReadings(permit);
        Support.Recorder recorder = new Support.Recorder();
        Claim claim = new Claim(Kind.PERMIT_PASSES, obligation.rule(), permit, facts, obligation.formula());
        if (obligation.isProven(facts) || !isProven(claim, facts.withRecorder(recorder), prover)) {
            return obligation;
        }
        Support support = new Support(recorder);
        return support.getKeys().size() > MAX_CACHED_SUPPORT_SIZE
                ? obligation
                : new Obligation(obligation.rule(), obligation.formula(), support);
    }

    private boolean isProven(Claim claim, Prover prover) {
        return isProven(claim, claim.facts(), prover);
    }

    /** {@code facts} are those of {@code claim}, possibly with a recorder. */
    private boolean isProven(Claim claim, Facts facts, Prover prover) {
        if (claim.formula().isConstant(false)) {
            return true;
        }
        List<Step> proof = prover.findProof(claim);
        if (claim.kind().allowsPermitPositions()
                && !proof.isEmpty()
                && proof.getFirst() instanceof Step.PermitPositions(IntList closedDevices)) {
            return ProofChecker.checkProof(
                    claim.formula(),
                    WorldSet.ofPermitPositions(facts, closedDevices),
                    proof.subList(1, proof.size()),
                    traversal);
        }
        return ProofChecker.checkProof(claim.formula(), new WorldSet(facts), proof, traversal);
    }
}
