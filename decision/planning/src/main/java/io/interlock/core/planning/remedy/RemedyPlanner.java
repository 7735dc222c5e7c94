package io.interlock.core.planning.remedy;

import io.interlock.core.api.Reason;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.Remedy;
import io.interlock.core.api.schedule.RemedyRequest;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.planning.PlanAssembler;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.state.InterlockState;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/** Finds what would clear the refusal of a command: checked switching steps, and the actions that are not switching. */
public final class RemedyPlanner {
    private RemedyPlanner() {}

    /** Returns the remedy for {@code request}. {@code state} is not changed. */
    public static Remedy findRemedy(InterlockState state, RemedyRequest request) {
        PlanBuilder plan = new PlanBuilder(state);
        Command command = plan.getStudy().resolveCommand(request.device(), request.action(), request.synchronize());
        List<Reason> reasons = plan.getStudy().checkCommand(command);
        List<Reason> allReasons =
                state.getOrders().hasWithdrawals() ? plan.getStudy().checkCommandWithReleases(command) : reasons;
        if (allReasons.size() > reasons.size()) {
            PlanNote advice = new PlanNote(
                    PlanNote.Kind.OBSTACLE,
                    "No steps are planned onto a withdrawn circuit. Have its switch released once the circuit is safe.",
                    List.of());
            return new Remedy(state.getVersion(), allReasons, null, false, List.of(advice));
        }
        if (reasons.isEmpty() || plan.getGraph().isInPosition(command.device(), command.action())) {
            return new Remedy(state.getVersion(), reasons, null, false, List.of());
        }
        PlanAssembler assembler = new PlanAssembler(state, plan);
        ClearingSequences sequences = new ClearingSequences(plan, command, reasons);
        boolean isCleared = sequences.clearRefusal();
        List<PlanNote> advice = isCleared ? List.of() : RemedyAdvice.listAdvice(plan, reasons, plan.getObstacle());
        boolean hasSteps = isCleared || sequences.openFurtherOut();
        return new Remedy(
                state.getVersion(),
                reasons,
                hasSteps ? assembler.assemblePlan(IntSet.of(), sequences::isOwnSwitch) : null,
                isCleared,
                advice);
    }
}
