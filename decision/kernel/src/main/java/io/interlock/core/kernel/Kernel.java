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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes a command if it has checked a proof that the command passes each rule, and that it endangers no
 * outstanding permit. It belongs to one state, which it never changes. Not thread-safe.
 */
public final class Kernel {
    private final NetworkState state;
    private final GridModel model;
    private final Traversal traversal;
    private final SupportCache cache;
    private @Nullable PermitIndex index;

    public Kernel(NetworkState state) {
        this(state, new SupportCache(state.getModel()));
    }

    private Kernel(NetworkState state, SupportCache cache) {
        this.state = state;
        this.cache = cache;
        model = state.getModel();
        traversal = new Traversal(model, new WorkMeter());
    }

    /** Returns the meter for all work on this state, the prover's included. */
    public WorkMeter getWorkMeter() {
        return traversal.getMeter();
    }

    /** Returns a kernel for {@code stateCopy}. It shares the supports of this one, also across threads. */
    public Kernel copyFor(NetworkState stateCopy) {
        return stateCopy.getModel().equals(model) ? new Kernel(stateCopy, cache) : new Kernel(stateCopy);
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
        List<Claim> violations = new ArrayList<>();
        if (!movement.mayOpenAnOpenDevice(facts)) {
            findViolations(movement, command.synchronize(), facts, modes, checker, violations, supports);
        }
        if (state.isTagged(command.device())
                || violations.stream().anyMatch(claim -> isLocked(claim, movement, modes))) {
            return new Judgment(null, violations, List.of(), null);
        }
        boolean passesRules =
                violations.stream().allMatch(violation -> isWaived(violation, movement, waivers, checker));
        List<Claim> conflicts = new ConflictCheck(movement, facts, supports, getIndex(modes), checker).findConflicts();
        if (!passesRules || !conflicts.stream().allMatch(conflict -> conflict.isPreemptedBy(movement))) {
            return new Judgment(null, violations, conflicts, null);
        }
        // The obligations of an opening have other formulas than its own rules.
        if (!movement.isOpening()) {
            supports.forEach((rule, support) -> cache.putRuleSupport(command, rule, support));
        }
        return new Judgment(null, violations, conflicts, new Authorization(command, conflicts, supports));
    }

    /** Judges a portable earth at {@code node} like closing an earthing switch there. It never authorizes anything. */
    public Judgment judgePortableEarth(int node, RuleModes modes, Prover prover) {
        Movement movement = Movement.ofPortableEarth(node);
        ClaimChecker checker = new ClaimChecker(prover, traversal);
        Map<ReasonCode, Support> supports = new EnumMap<>(ReasonCode.class);
        List<Claim> violations = new ArrayList<>();
        findViolations(movement, false, new Facts(state), modes, checker, violations, supports);
        List<Claim> conflicts = violations.stream().anyMatch(claim -> isLocked(claim, movement, modes))
                ? List.of()
                : new ConflictCheck(movement, new Facts(state), supports, getIndex(modes), checker).findConflicts();
        return new Judgment(null, violations, conflicts, null);
    }

    /** Returns one of {@code commands} that is not proven to respect a hold on the section of {@code node}, or null. */
    public @Nullable OutstandingCommand findHoldViolator(int node, List<OutstandingCommand> commands, Prover prover) {
        // Each clause of the rule needs a terminal that the held section reaches without certainly reaching a source.
        Facts facts = new Facts(state);
        ClaimChecker checker = new ClaimChecker(prover, traversal);
        IntList region = new IntArrayList();
        Barrier barrier = new Barrier(SOURCE, IntSet.of());
        Stream.of(View.CONDUCTING, View.ISOLATION)
                .forEach(view -> traversal.visitRegion(
                        new WorldSet(facts),
                        Frame.CONDUCTING.withView(view),
                        IntList.of(node),
                        barrier,
                        Long.MAX_VALUE,
                        region::add));
        IntSet nodes = new IntOpenHashSet(region);
        Rule rule = ReasonCode.TAGGED.getRule();
        RuleScope scope = new RuleScope(model, IntSet.of(), node);
        for (OutstandingCommand permit : commands) {
            Movement movement = Movement.of(model, permit.command());
            if ((nodes.contains(movement.node1()) || nodes.contains(movement.node2()))
                    && !movement.mayOpenAnOpenDevice(facts)
                    && !checker.isProven(new Claim(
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

    /** A synchronizing close may wait for minutes, so a live sensor does not show that a disconnector is already loaded. */
    private void findViolations(
            Movement movement,
            boolean synchronizes,
            Facts facts,
            RuleModes modes,
            ClaimChecker checker,
            List<Claim> violations,
            Map<ReasonCode, Support> supports) {
        for (ReasonCode code : ReasonCode.CHECKED_CODES) {
            if (modes.getMode(code, model, movement) != RuleMode.DO_NOT_CHECK) {
                Facts view = synchronizes && code == ReasonCode.DISCONNECTOR_IN_TRAVEL
                        ? facts.withSubstitution(Facts.Substitution.LIVE_SENSORS_UNKNOWN)
                        : facts;
                Claim claim = new Claim(
                        Kind.COMMAND_PASSES,
                        code,
                        null,
                        view,
                        code.getRule().defineViolation(movement, RuleScope.of(model)));
                if (!claim.formula().isConstant(false)
                        && supports.computeIfAbsent(code, unused -> checker.findSupport(claim)) == null) {
                    violations.add(claim);
                }
            }
        }
    }

    private boolean isLocked(Claim violation, Movement movement, RuleModes modes) {
        return modes.getMode(violation.rule(), model, movement) == RuleMode.LOCKED;
    }

    /** An override covers an OVERRIDABLE rule that concerns no further element and depends on no unknown reading. */
    private boolean isWaived(
            Claim violation, Movement movement, Map<ReasonCode, IntSet> waivers, ClaimChecker checker) {
        ReasonCode code = violation.rule();
        IntSet elements = waivers.get(code);
        if (elements == null) {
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
        if (index == null || !index.modes.equals(modes)) {
            index = new PermitIndex(state, modes, cache);
        }
        return index;
    }
}
