package io.interlock.core.planning;

import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Turns the steps of a {@link PlanBuilder} into a {@link Plan} with side effects and a reversal. */
public final class PlanAssembler {
    private final InterlockState state;
    private final PlanBuilder plan;
    private final SideEffects sideEffects;

    /** Creates an assembler for {@code plan}, which must have no step yet. */
    public PlanAssembler(InterlockState state, PlanBuilder plan) {
        this.state = state;
        this.plan = plan;
        sideEffects = new SideEffects(plan);
    }

    /** Returns the feasible plan. A change of {@code ownNodes} or of the switches that {@code isOwnSwitch} is no side effect. */
    public Plan assemblePlan(IntSet ownNodes, IntPredicate isOwnSwitch) {
        List<PlannedStep> steps = plan.getStepsFrom(0);
        List<PlanNote> effects = sideEffects.listAll(ownNodes, isOwnSwitch);
        List<PlanNote> undone = plan.getUndone();
        Plan.Reversal reversal = plan.runTrial(() -> {
            new ReversalPlanner(plan, steps.stream().map(PlannedStep::command).toList()).reverseCommands();
            List<PlannedStep> reversed = plan.getStepsFrom(steps.size());
            return new Plan.Reversal(
                    PlannedStep.toScheduleSteps(plan.getModel(), reversed),
                    PlannedStep.listOverrides(reversed),
                    plan.getUndone().stream().skip(undone.size()).toList());
        });
        return new Plan(
                state.getVersion(),
                true,
                PlannedStep.toScheduleSteps(plan.getModel(), steps),
                PlannedStep.listOverrides(steps),
                null,
                List.of(),
                Stream.of(effects, undone, reversal.undone())
                        .flatMap(List::stream)
                        .map(PlanNote::message)
                        .toList(),
                effects,
                undone,
                steps.isEmpty() ? null : reversal,
                Risks.assessStudy(state, plan.getStudy()));
    }

    public Plan assembleFailure(PlanBuilder.Obstacle obstacle, List<PlanNote> notes) {
        return new Plan(
                state.getVersion(),
                false,
                List.of(),
                List.of(),
                obstacle.message(),
                obstacle.reasons(),
                notes.stream().map(PlanNote::message).toList(),
                List.of(),
                notes,
                null,
                List.of());
    }
}
