package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.not;

import io.interlock.core.kernel.Claim.Kind;
import io.interlock.core.kernel.ProtectedPermit.Obligation;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Gain;
import io.interlock.core.kernel.logic.Influence;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.GridModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the outstanding permits that one command may endanger, by the table of conflicts in docs/permits.md. */
final class ConflictCheck {
    /** The search for a region of {@link Influence} may cost about as much as the proofs that it can save. */
    private static final int INFLUENCE_STEPS_PER_PERMIT = 128;

    private static final int MAX_INFLUENCE_STEPS = 2_048;

    private final Command command;
    private final Facts facts;
    private final ClaimChecker checker;
    private final GridModel model;
    private final Movement movement;

    /** Whether the command makes {@code permit} violate {@code obligation} on {@code facts}. */
    private record Question(OutstandingCommand permit, Obligation obligation, Facts facts) {}

    /** {@code facts} are the current ones, without a permit for {@code command}. */
    ConflictCheck(Command command, Facts facts, ClaimChecker checker) {
        this.command = command;
        this.facts = facts;
        this.checker = checker;
        model = facts.getModel();
        movement = Movement.of(model, command);
    }

    /** Returns the claims without a proof. It omits some only after one that refuses the command. */
    List<Claim> findConflicts(List<ProtectedPermit> candidates) {
        List<Question> questions = new ArrayList<>();
        Influence influence = new Influence(
                movement,
                addPermit(facts),
                checker.traversal(),
                Math.min(MAX_INFLUENCE_STEPS, INFLUENCE_STEPS_PER_PERMIT * candidates.size()));
        candidates.forEach(candidate -> addQuestions(candidate, influence, questions));
        questions.sort(getSearchOrder());
        List<Claim> conflicts = new ArrayList<>();
        for (Question question : questions) {
            Claim conflict = question.obligation().rule().getRule().isDefinedOnOneWorld()
                    ? checkGain(question, influence)
                    : compareVerdicts(question);
            if (conflict != null) {
                conflicts.add(conflict);
                if (!conflict.isPreemptedBy(movement) && checker.prover().endsSearch(conflict)) {
                    break;
                }
            }
        }
        return conflicts;
    }

    /** Adds the obligations of {@code candidate} that no cached proof covers with the device in either position. */
    private void addQuestions(ProtectedPermit candidate, Influence influence, List<Question> questions) {
        OutstandingCommand permit = candidate.permit;
        if (permit.command().device() == command.device()
                || (movement.isOpening() && permit.phase() == Phase.OVERDUE)) {
            return;
        }
        Facts view = permit.isDispatched() && !movement.isOpening() ? facts : facts.withRetainedReadings(permit);
        Facts withPermit = addPermit(view);
        Facts moved = includeMovedWorlds(view);
        boolean usesFootprints = candidate.countCandidacy();
        for (Obligation obligation : candidate.obligations) {
            if (candidate.isExemptFrom(obligation.rule(), view)) {
                continue;
            }
            boolean isOneWorld = obligation.rule().getRule().isDefinedOnOneWorld();
            boolean isDistant =
                    usesFootprints && isOneWorld && !influence.mayAffect(candidate.getFootprint(obligation));
            if (!isDistant && !obligation.isProven(isOneWorld ? moved : withPermit)) {
                questions.add(new Question(permit, obligation, view));
            }
        }
    }

    /**
     * For an opening, the first conflict must have the longest remaining wait. The costliest rule comes last. Devices
     * are numbered by station, so near permits come first. No cache affects the order.
     */
    private Comparator<Question> getSearchOrder() {
        return Comparator.<Question>comparingLong(
                        question -> movement.isOpening() && question.permit().isDispatched()
                                ? -question.permit().windowEndMs()
                                : Long.MAX_VALUE)
                .thenComparing(question -> question.obligation().rule() == ReasonCode.DISCONNECTOR_IN_TRAVEL)
                .thenComparingInt(question -> question.permit().command().device() ^ command.device())
                .thenComparing(question -> question.permit().permitId());
    }

    private @Nullable Claim checkGain(Question question, Influence influence) {
        Obligation obligation = question.obligation();

        Formula gain = new Gain(movement, question.facts().getStatus(command.device()) == 0, influence)
                .deriveFormula(obligation.formula());
        Claim claim = new Claim(Kind.NO_CONFLICT, obligation.rule(), question.permit(), question.facts(), gain);
        return gain.isConstant(false) || replaceProof(question) || checker.isProven(claim) ? null : claim;
    }

    /** Tries the simpler claim that the permit still passes. */
    private boolean replaceProof(Question question) {
        Obligation obligation = question.obligation();
        return checker.isProven(new Claim(
                Kind.PERMIT_STILL_PASSES,
                obligation.rule(),
                question.permit(),
                includeMovedWorlds(question.facts()),
                obligation.formula()));
    }

    /** A rule about several worlds is gained if it is violated with a permit for the command, and not without. */
    private @Nullable Claim compareVerdicts(Question question) {
        Obligation obligation = question.obligation();
        Claim passes = new Claim(
                Kind.NO_CONFLICT,
                obligation.rule(),
                question.permit(),
                addPermit(question.facts()),
                obligation.formula());
        Claim failsAlready = new Claim(
                Kind.ALREADY_VIOLATED,
                obligation.rule(),
                question.permit(),
                question.facts(),
                not(obligation.formula()));
        return checker.isProven(passes) || checker.isProven(failsAlready) ? null : passes;
    }

    /** A permit would add a device that is retained as open to the possible graph, which opening it does not. */
    private Facts includeMovedWorlds(Facts view) {
        return !command.isClose() && view.getStatus(command.device()) == 0 ? view : addPermit(view);
    }

    private Facts addPermit(Facts view) {
        return view.withStatus(command.device(), facts.getStatus(command.device()) | Status.of(command));
    }
}
