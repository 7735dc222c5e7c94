package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.SOURCE;

import io.interlock.core.kernel.Claim.Kind;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorkMeter;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.Rule;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes a command if it has checked a proof that the command passes each rule, and that it endangers no
 * outstanding permit. It belongs to one state, which it never changes. Not thread-safe.
 */
public final class Kernel {
    private final NetworkState state;
    private final GridModel model;
    private final Traversal traversal;
    private @Nullable PermitIndex index;

    public Kernel(NetworkState state) {
        this.state = state;
        model = state.getModel();
        traversal = new Traversal(model, new WorkMeter());
    }

    /** Returns the meter for all work on this state, the prover's included. */
    public WorkMeter getWorkMeter() {
        return traversal.getMeter();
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
     * @param waivers the rules that an approved override covers, each with its {@link RuleScope#waivedElements}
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
        ClaimChecker checker = new ClaimChecker(prover, traversal);
        int status = Status.of(state.getReading(command.device()), otherPermits);
        Facts facts = new Facts(state).withStatus(command.device(), status);
        Map<ReasonCode, Support> supports = new EnumMap<>(ReasonCode.class);
        List<Claim> violations = movement.mayOpenAnOpenDevice(facts)
                ? List.of()
                : findViolations(movement, facts, modes, checker, supports);
        boolean passesRules =
                violations.stream().allMatch(violation -> isWaived(violation, movement, waivers, modes, checker));
        List<Claim> conflicts = new ConflictCheck(command, facts, checker)
                .findConflicts(getIndex(modes).listCandidates(command.device(), checker));
        boolean isSafe = passesRules
                && !state.isTagged(command.device())
                && conflicts.stream().allMatch(conflict -> conflict.isPreemptedBy(movement));
        getIndex(modes).rememberProofs(command, supports);
        return new Judgment(
                null, violations, conflicts, isSafe ? new Authorization(command, conflicts, supports) : null);
    }

    /** Returns the rules that closing an earthing switch at {@code node} is not proven to pass. */
    public List<Claim> judgePortableEarth(int node, RuleModes modes, Prover prover) {
        return findViolations(
                Movement.ofPortableEarth(node),
                new Facts(state),
                modes,
                new ClaimChecker(prover, traversal),
                new EnumMap<>(ReasonCode.class));
    }

    /** Returns one of {@code commands} that is not proven to respect a hold on the section of {@code node}, or null. */
    public @Nullable OutstandingCommand findHoldViolator(int node, List<OutstandingCommand> commands, Prover prover) {
        // Each clause of the rule needs a terminal that the held section reaches without reaching a source.
        Facts facts = new Facts(state);
        IntSet region = new IntOpenHashSet();
        for (View view : List.of(View.CONDUCTING, View.ISOLATION)) {
            traversal.visitRegion(
                    new WorldSet(facts),
                    Frame.CONDUCTING.withView(view),
                    IntList.of(node),
                    new Barrier(SOURCE, IntSet.of()),
                    Long.MAX_VALUE,
                    member -> {
                        region.add(member);
                        return true;
                    });
        }
        Rule rule = ReasonCode.TAGGED.getRule();
        RuleScope scope = new RuleScope(model, IntSet.of(), node);
        for (OutstandingCommand permit : commands) {
            Movement movement = Movement.of(model, permit.command());
            if ((region.contains(movement.node1()) || region.contains(movement.node2()))
                    && !movement.mayOpenAnOpenDevice(facts)
                    && !new ClaimChecker(prover, traversal)
                            .isProven(new Claim(
                                    Kind.COMMAND_PASSES,
                                    ReasonCode.TAGGED,
                                    permit,
                                    facts,
                                    rule.defineViolation(movement, scope)))) {
                return permit;
            }
        }
        return null;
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
            Movement movement, Facts facts, RuleModes modes, ClaimChecker checker, Map<ReasonCode, Support> supports) {
        List<Claim> violations = new ArrayList<>();
        for (ReasonCode code : ReasonCode.CHECKED_CODES) {
            if (modes.getMode(code, model, movement) != RuleMode.DO_NOT_CHECK) {
                Claim claim = new Claim(
                        Kind.COMMAND_PASSES,
                        code,
                        null,
                        facts,
                        code.getRule().defineViolation(movement, RuleScope.of(model)));
                Support support = checker.findSupport(claim);
                if (support == null) {
                    violations.add(claim);
                } else {
                    supports.put(code, support);
                }
            }
        }
        return violations;
    }

    /** An override covers an OVERRIDABLE rule that concerns no further element and depends on no unknown reading. */
    private boolean isWaived(
            Claim violation,
            Movement movement,
            Map<ReasonCode, IntSet> waivers,
            RuleModes modes,
            ClaimChecker checker) {
        ReasonCode code = violation.rule();
        IntSet elements = waivers.get(code);
        if (elements == null || modes.getMode(code, model, movement) != RuleMode.OVERRIDABLE) {
            return false;
        }
        Formula furtherElement = code.getRule().namesLoads() || code.getRule().namesDisconnectors()
                ? code.getRule().defineViolation(movement, new RuleScope(model, elements, IdIndex.ABSENT))
                : Formula.of(false);
        return checker.isProven(new Claim(Kind.NO_FURTHER_ELEMENT, code, null, violation.facts(), furtherElement))
                && isIndependentOfUnknowns(violation, movement, checker.prover());
    }

    /** An opening rule is independent of the unknown readings by its definition. */
    public boolean isIndependentOfUnknowns(Claim violation, Movement movement, Prover prover) {
        ReasonCode code = violation.rule();
        Formula absence = not(code.getRule().defineKnownViolation(movement, RuleScope.of(model)));
        return code.isOpeningRule()
                || new ClaimChecker(prover, traversal)
                        .isProven(new Claim(Kind.INDEPENDENT_OF_UNKNOWNS, code, null, violation.facts(), absence));
    }

    private PermitIndex getIndex(RuleModes modes) {
        if (index == null || !index.getModes().equals(modes)) {
            index = new PermitIndex(state, modes, null);
        }
        return index;
    }
}
