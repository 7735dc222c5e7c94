package io.interlock.workload.operator;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.workload.operator.Exchange.Purpose;
import io.interlock.workload.operator.Procedure.Step;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Turns each arrival into one command: the next step of a job that is ready, or the first step of a new job. A step is
 * requested, dispatched, and watched until the device has moved. Drives take seconds, and there is at most one job for
 * each station, so at high rates most arrivals find no job. Their commands are cancelled if permitted.
 */
final class Operators {
    private static final int MIN_JOB_LIMIT = 40;
    private static final long RETRY_DELAY_MS = 2000;
    private static final long LOAD_BREAKING_POLL_PERIOD_MS = 250;
    private static final long POLL_PERIOD_MS = 1500;

    private final WorkloadSettings settings;
    private final RequestScheduler scheduler;
    private final WorkPlanner planner;
    private final RandomGenerator random;
    private final Queue<Job> readyJobs = new ArrayDeque<>();
    private int activeJobCount;

    Operators(WorkloadSettings settings, RequestScheduler scheduler, WorkPlanner planner, RandomGenerator random) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.planner = planner;
        this.random = random;
    }

    static String getOperatorName(int index) {
        return "operator" + (index + 1);
    }

    static @Nullable String findIssuedPermitId(Exchange exchange) {
        return exchange.reply() instanceof Decision decision && decision.outcome() == Outcome.PERMITTED
                ? decision.permitId()
                : null;
    }

    String drawOperator() {
        return getOperatorName(random.nextInt(settings.operatorCount()));
    }

    void sendNextCommand(long scheduledTimeNs) {
        boolean isMistake = random.nextInt(100) < settings.mistakePercent();
        boolean isWrongDevice = isMistake && random.nextBoolean();
        Job job = isWrongDevice ? null : readyJobs.poll();
        if (job == null && activeJobCount < Math.max(MIN_JOB_LIMIT, planner.getStationCount())) {
            Procedure procedure = isWrongDevice ? planner.reserveWrongDevice() : planner.reserveSequence();
            if (procedure != null) {
                job = new Job(procedure, drawOperator());
                activeJobCount++;
            }
        }
        if (job == null) {
            requestAndCancelPermit(scheduledTimeNs);
        } else {
            requestStep(job, isMistake ? job.drawPrematureStep(random) : job.getNextStep(), scheduledTimeNs);
        }
    }

    private void requestAndCancelPermit(long scheduledTimeNs) {
        String operator = drawOperator();
        Request command = scheduler.createCommand(planner.drawStep(), false);
        scheduler.sendRequest(Purpose.COMMAND, operator, command, scheduledTimeNs, exchange -> {
            String permitId = findIssuedPermitId(exchange);
            if (permitId != null) {
                Request cancellation = new Request.CancelPermit(null, permitId);
                scheduler.sendRequest(
                        Purpose.CANCELLATION, operator, cancellation, exchange.answerTimeNs(), unused -> {});
            }
        });
    }

    private void requestStep(Job job, Step step, long scheduledTimeNs) {
        boolean synchronize = job.isRetrying()
                && step.action() == Action.CLOSE
                && step.device().synchroCheck();
        Request command = scheduler.createCommand(step, synchronize);
        scheduler.sendRequest(Purpose.COMMAND, job.getOperator(), command, scheduledTimeNs, exchange -> {
            String permitId = findIssuedPermitId(exchange);
            if (permitId == null) {
                endStep(job, step, false);
            } else {
                long dispatchTimeNs =
                        exchange.answerTimeNs() + TimeUnit.MILLISECONDS.toNanos(settings.dispatchDelayMs());
                scheduler.scheduleAt(dispatchTimeNs, () -> dispatchStep(job, step, permitId, dispatchTimeNs));
            }
        });
    }

    private void dispatchStep(Job job, Step step, String permitId, long scheduledTimeNs) {
        Request dispatch = new Request.Dispatch(scheduler.createRequestId(), permitId);
        scheduler.sendRequest(Purpose.DISPATCH, job.getOperator(), dispatch, scheduledTimeNs, exchange -> {
            if (exchange.reply() instanceof Decision decision && decision.outcome() == Outcome.REFUSED) {
                readyJobs.add(job);
            } else {
                watchPermit(job, step, permitId);
            }
        });
    }

    private void watchPermit(Job job, Step step, String permitId) {
        long periodMs = step.device().kind().isLoadBreaking() ? LOAD_BREAKING_POLL_PERIOD_MS : POLL_PERIOD_MS;
        scheduler.scheduleAfter(periodMs, () -> pollPermit(job, step, permitId));
    }

    private void pollPermit(Job job, Step step, String permitId) {
        scheduler.sendRead(job.getOperator(), session -> session.getPermit(permitId), permit -> {
            if (permit != null && permit.state() == PermitState.IN_DOUBT) {
                abandonJob();
            } else if (permit == null || permit.state().isOutstanding()) {
                watchPermit(job, step, permitId);
            } else {
                endStep(job, step, permit.state() == PermitState.COMPLETED);
            }
        });
    }

    private void endStep(Job job, Step step, boolean hasMoved) {
        if (hasMoved) {
            job.completeStep(step);
        } else {
            job.failStep(step);
        }
        if (job.isFinished()) {
            planner.releaseProcedure(job.getProcedure());
            activeJobCount--;
        } else if (job.isAbandoned()) {
            abandonJob();
        } else {
            scheduler.scheduleAfter(job.isRetrying() ? RETRY_DELAY_MS : 0, () -> readyJobs.add(job));
        }
    }

    /** The work area stays reserved, because its devices are no longer in the positions that procedures assume. */
    private void abandonJob() {
        activeJobCount--;
    }
}
