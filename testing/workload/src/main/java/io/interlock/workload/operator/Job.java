package io.interlock.workload.operator;

import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.workload.operator.Procedure.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One operator's progress through a procedure and back. After a refusal, the operator undoes the steps so far. */
final class Job {
    private static final int MAX_RESTORATION_FAILURE_COUNT = 20;
    private static final int MAX_RECLOSING_FAILURE_COUNT = 2;

    private final Procedure procedure;
    private final String operator;
    private final List<Step> forwardSteps;
    private final List<Step> restorationSteps = new ArrayList<>();
    private int restorationFailureCount;
    private int maxRestorationFailureCount = MAX_RESTORATION_FAILURE_COUNT;

    Job(Procedure procedure, String operator) {
        this.procedure = procedure;
        this.operator = operator;
        forwardSteps = new ArrayList<>(procedure.steps());
    }

    /** Returns the job that undoes the trip of {@code breaker}. It reserves no work area. */
    static Job createReclosing(Switch breaker, String operator) {
        Step trip = new Step(breaker, Action.OPEN);
        Job job = new Job(new Procedure(List.of(trip), List.of()), operator);
        job.maxRestorationFailureCount = MAX_RECLOSING_FAILURE_COUNT;
        job.completeStep(trip);
        return job;
    }

    Procedure getProcedure() {
        return procedure;
    }

    String getOperator() {
        return operator;
    }

    Step getNextStep() {
        return getRemainingSteps().getFirst();
    }

    /** Returns a later step on a disconnector or earthing switch, or the next step if there is none. */
    Step drawPrematureStep(RandomGenerator random) {
        List<Step> candidates = getRemainingSteps().stream()
                .skip(1)
                .filter(step -> !step.device().kind().isLoadBreaking())
                .toList();
        return candidates.isEmpty() ? getNextStep() : candidates.get(random.nextInt(candidates.size()));
    }

    void completeStep(Step step) {
        restorationFailureCount = 0;
        if (forwardSteps.remove(step)) {
            restorationSteps.addFirst(step.invert());
        } else {
            restorationSteps.remove(step);
        }
    }

    void failStep(Step step) {
        if (forwardSteps.isEmpty()) {
            restorationFailureCount++;
        } else if (step.equals(getNextStep())) {
            forwardSteps.clear();
        }
    }

    boolean isRetrying() {
        return restorationFailureCount > 0;
    }

    boolean isAbandoned() {
        return restorationFailureCount >= maxRestorationFailureCount;
    }

    boolean isFinished() {
        return getRemainingSteps().isEmpty();
    }

    private List<Step> getRemainingSteps() {
        return forwardSteps.isEmpty() ? restorationSteps : forwardSteps;
    }
}
