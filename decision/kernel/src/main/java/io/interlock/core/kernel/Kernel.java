package io.interlock.core.kernel;

import static io.interlock.core.api.ReasonCode.TAGGED;
import static io.interlock.core.kernel.network.Feature.NONE;
import static io.interlock.core.kernel.network.Feature.UNHELD_SOURCE;
import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.Claim.Kind;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.GraphSelector;
import io.interlock.core.kernel.logic.StepCounter;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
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

    public Kernel(NetworkState state, SupportCache cache, StepCounter meter) {
        this.state = state;
        this.cache = cache;
        model = state.getModel();
        traversal = new Traversal(model, meter);
    }

    /** Returns the graphs of this kernel's searches, which a prover on the same thread should share. */
    public GraphSelector getGraphs() {
        return traversal.getGraphs();
    }

    /** Judges a new command or a dispatch. */
    public Judgment judgeCommand(CommandRequest request, Prover prover) {
        Command command = request.command();
        SwitchMovement movement = SwitchMovement.of(model, command);
        List<OutstandingCommand> otherPermits = state.listOtherCommands(command.device(), request.permitId());
        ReasonCode deviceRefusal = checkDevice(movement, otherPermits);
        if (deviceRefusal != null) {
            return new Judgment(deviceRefusal, List.of(), Map.of(), List.of(), null);
        }
        int status = Status.of(state.getReading(command.device()), otherPermits);
        RuleCheck check =
                new RuleCheck(movement, new Facts(state).withStatus(command.device(), status), createChecker(prover));
        List<Claim> violations = check.findViolations(request.modes(), command.synchronize());
        if (violations.isEmpty() && !state.isTagged(command.device())) {
            prover.reportPassedRules();
        }
        RecloseCheck reclose = new RecloseCheck(check);
        violations.addAll(reclose.findViolations(request, violations));
        if (state.isTagged(command.device()) || check.violatesLockedRule(violations, request.modes())) {
            return new Judgment(null, violations, Map.of(), List.of(), null);
        }
        Map<ReasonCode, Truth> unprovenRules = check.removeUndecidedOpeningRules(violations);
        boolean passesRules = violations.stream().allMatch(claim -> check.isWaived(claim, request.waivers()));
        List<Claim> conflicts = new ConflictCheck(check, reclose, getIndex(request.modes())).findConflicts();
        if (!passesRules || !conflicts.stream().allMatch(conflict -> conflict.isPreemptedBy(movement))) {
            return new Judgment(null, violations, unprovenRules, conflicts, null);
        }
        // The obligations of an opening have other formulas than its own rules.
        if (!movement.isOpening()) {
            cache.evictEntries();
            check.supports()
                    .forEach((rule, support) ->
                            cache.putEntry(new ProvenFormula(model, command, ~rule.ordinal(), support)));
        }
        return new Judgment(null, violations, unprovenRules, conflicts, new Authorization(request, conflicts, check));
    }

    /** Searches for a few missing supports of permits, as each check does, and returns whether more are missing. */
    public boolean renewSupports(RuleModes modes, Prover prover) {
        return getIndex(modes).applyChanges(createChecker(prover));
    }

    /** Judges a portable earth at {@code node} like closing an earthing switch there. It never authorizes anything. */
    public Judgment judgePortableEarth(int node, RuleModes modes, Prover prover) {
        RuleCheck check = new RuleCheck(SwitchMovement.ofPortableEarth(node), new Facts(state), createChecker(prover));
        List<Claim> violations = check.findViolations(modes, false);
        boolean isRefused = check.violatesLockedRule(violations, modes);
        List<Claim> conflicts = isRefused
                ? List.of()
                : new ConflictCheck(check, new RecloseCheck(check), getIndex(modes)).findConflicts();
        return new Judgment(null, violations, Map.of(), conflicts, null);
    }

    /** Returns the rules that a portable earth at {@code node} would violate. Conflicts with permits can still forbid it. */
    public List<Claim> findPortableEarthViolations(int node, RuleModes modes, Prover prover) {
        return new RuleCheck(SwitchMovement.ofPortableEarth(node), new Facts(state), createChecker(prover))
                .findViolations(modes, false);
    }

    /** Returns one of the {@code commands} of any device that is not proven to respect a hold on the section of {@code node}, or null. */
    public @Nullable OutstandingCommand findHoldViolator(
            int node, IntFunction<List<OutstandingCommand>> commands, Prover prover) {
        // Each clause of the rule needs a terminal that the held section reaches without certainly reaching a supply.
        Facts facts = new Facts(state);
        RuleScope scope = new RuleScope(model, IntSet.of(), node);
        IntSet ownSources = scope.findBoundarySourceNodes(node);
        Set<OutstandingCommand> permits = new LinkedHashSet<>();
        for (Frame frame : List.of(Frame.CONDUCTING, Frame.CONDUCTING.withView(View.ISOLATION))) {
            Atom supply = new Atom(frame, node, UNHELD_SOURCE, IdIndex.ABSENT, ownSources);
            Barrier barrier =
                    ownSources.isEmpty() ? new Barrier(UNHELD_SOURCE) : new Barrier(NONE, IntSet.of(), List.of(supply));
            for (int end : requireNonNull(traversal.listRegion(facts, frame, node, barrier, Long.MAX_VALUE))) {
                for (int index = 0; index < facts.getFeatureIndex().getPointCount(end); index++) {
                    permits.addAll(commands.apply(facts.getFeatureIndex().getPoint(end, index)));
                }
            }
        }
        for (OutstandingCommand permit : permits) {
            SwitchMovement movement = SwitchMovement.of(model, permit.command());
            // The exception for unknown readings serves only a requested opening, not one that is under way.
            Formula formula = Rules.getRule(TAGGED).defineEndangerment(movement, scope);
            Claim claim = new Claim(Kind.COMMAND_PASSES, TAGGED, permit, facts, formula);
            if (!createChecker(prover).isProven(claim)) {
                return permit;
            }
        }
        return null;
    }

    /** Returns whether an override can cover {@code violation} as far as the unknown readings are concerned. */
    public boolean isIndependentOfUnknowns(Claim violation, SwitchMovement movement, Prover prover) {
        return new RuleCheck(movement, violation.facts(), createChecker(prover)).isIndependentOfUnknowns(violation);
    }

    private ClaimChecker createChecker(Prover prover) {
        return new ClaimChecker(prover, traversal);
    }

    private @Nullable ReasonCode checkDevice(SwitchMovement movement, List<OutstandingCommand> otherPermits) {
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

    private PermitIndex getIndex(RuleModes modes) {
        if (index == null || !index.modes.equals(modes)) {
            index = new PermitIndex(state, modes, cache);
        }
        return index;
    }
}
