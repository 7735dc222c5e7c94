package io.interlock.workload.operator;

import io.interlock.core.api.Permit;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.workload.operator.Procedure.Step;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Operators in a storm. They close tripped breakers next to live sections, and otherwise isolate, earth and return
 * equipment. They hesitate before a dispatch, and abandon some permits.
 */
final class RestorationBehavior implements OperatorBehavior {
    private static final double ABANDONED_PERMIT_FRACTION = 0.25;
    private static final double SUPPLY_JOB_FRACTION = 0.8;

    /** The delay is log-normal. With a median of 8 s, 1.4% of the dispatches come after the permit's expiry. */
    private static final double DISPATCH_DELAY_SIGMA = 0.6;

    /** Operators turn to other breakers for this long after one could not be closed. */
    private static final long FAILED_JOB_DELAY_MS = 120_000;

    private static final int MAX_DRAW_COUNT = 10;

    private final OperatorContext context;
    private final @Nullable Integer targetPermitCount;
    private final WorkPlanner planner;
    private final FieldView view;
    private final RandomGenerator random;
    private final HeldPermits fillerPermits;
    private int jobPermitCount;

    RestorationBehavior(OperatorContext context, @Nullable Integer targetPermitCount, FieldView view) {
        this.targetPermitCount = targetPermitCount;
        this.view = view;
        this.context = context;
        planner = context.planner();
        random = context.random().split();
        fillerPermits = new HeldPermits(
                context,
                Objects.requireNonNullElse(targetPermitCount, 0),
                () -> jobPermitCount,
                () -> reserveProcedure(planner::reserveSequenceAtAnyStation, step -> false));
    }

    /** Starts to request the permits that the jobs leave to reach the target number. */
    void startFillerPermits() {
        fillerPermits.scheduleRequests();
    }

    /** A job waits for at most a permit's lifetime between commands, so this limit never starves the arrivals. */
    @Override
    public int getJobLimit() {
        return context.settings().commandRate() * (int) TimeUnit.MILLISECONDS.toSeconds(Permit.LIFETIME_MS);
    }

    @Override
    public @Nullable Job startJob(String operator, boolean isWrongDevice) {
        Switch breaker =
                !isWrongDevice && random.nextDouble() < SUPPLY_JOB_FRACTION ? view.takeBreakerToClose(random) : null;
        if (breaker != null) {
            return Job.createReclosing(breaker, operator);
        }
        Procedure procedure = isWrongDevice
                ? reserveProcedure(planner::reserveWrongDevice, step -> false)
                : reserveProcedure(
                        planner::reserveSequence,
                        step -> view.isSilent(step.device().station()));
        return procedure == null ? null : new Job(procedure, operator);
    }

    @Override
    public void endJob(Job job) {
        planner.releaseProcedure(job.getProcedure());
        context.scheduler()
                .scheduleAfter(
                        job.isFinished() ? 0 : FAILED_JOB_DELAY_MS,
                        () -> job.getProcedure().steps().forEach(step -> view.offerForClosing(step.device())));
    }

    @Override
    public PermitUse choosePermitUse() {
        jobPermitCount++;
        fillerPermits.cancelExcessPermit();
        if (targetPermitCount != null && jobPermitCount > targetPermitCount) {
            return new PermitUse(PermitUse.Kind.CANCEL, 0);
        }
        if (random.nextDouble() < ABANDONED_PERMIT_FRACTION) {
            return new PermitUse(PermitUse.Kind.ABANDON, Permit.LIFETIME_MS);
        }
        double delayFactor = Math.exp(random.nextGaussian(0, DISPATCH_DELAY_SIGMA));
        return new PermitUse(
                PermitUse.Kind.DISPATCH, Math.round(context.settings().dispatchDelayMs() * delayFactor));
    }

    @Override
    public void recordPermitEnd() {
        jobPermitCount--;
    }

    @Override
    public void recordPosition(Step step) {
        view.setClosed(step.device().id(), step.action() == Action.CLOSE);
    }

    /** Procedures assume the state before the storm, so this drops the steps that trips have made needless. */
    private @Nullable Procedure reserveProcedure(Supplier<@Nullable Procedure> candidates, Predicate<Step> isAvoided) {
        for (int draw = 0; draw < MAX_DRAW_COUNT; draw++) {
            Procedure procedure = candidates.get();
            if (procedure == null) {
                return null;
            }
            List<Step> steps = procedure.steps().stream()
                    .filter(step -> view.isClosed(step.device().id()) != (step.action() == Action.CLOSE))
                    .toList();
            if (!steps.isEmpty() && steps.stream().noneMatch(isAvoided)) {
                return new Procedure(steps, procedure.workArea());
            }
            planner.releaseProcedure(procedure);
        }
        return null;
    }
}
