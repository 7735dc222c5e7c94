package io.interlock.workload.operator;

import org.jspecify.annotations.Nullable;

/** Planned work on a grid that only the operators change. Every permit is dispatched after a fixed delay. */
record RoutineBehavior(WorkPlanner planner, int dispatchDelayMs) implements OperatorBehavior {
    private static final int MIN_JOB_LIMIT = 40;

    @Override
    public int getJobLimit() {
        return Math.max(MIN_JOB_LIMIT, planner.getStationCount());
    }

    @Override
    public @Nullable Job startJob(String operator, boolean isWrongDevice) {
        Procedure procedure = isWrongDevice ? planner.reserveWrongDevice() : planner.reserveSequence();
        return procedure == null ? null : new Job(procedure, operator);
    }

    /** The work area of an unfinished job stays reserved, because its devices are not where procedures assume. */
    @Override
    public void endJob(Job job) {
        if (job.isFinished()) {
            planner.releaseProcedure(job.getProcedure());
        }
    }

    @Override
    public PermitUse choosePermitUse() {
        return new PermitUse(PermitUse.Kind.DISPATCH, dispatchDelayMs);
    }
}
