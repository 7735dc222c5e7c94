package io.interlock.workload.operator;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.model.Action;
import io.interlock.workload.operator.Procedure.Step;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Turns each arrival into one command: the next step of a job that is ready, or the first step of a new job. A step is
 * requested, dispatched, and watched until the device has moved. Drives take seconds, and the number of jobs
 * is limited, so at high rates most arrivals find no job. Their commands are cancelled if permitted.
 */
final class Operators {

    private static final long RETRY_DELAY_MS = 2000;
    private static final long LOAD_BREAKING_POLL_PERIOD_MS = 250;
    private static final long POLL_PERIOD_MS = 1500;

    private final OperatorContext context;
    private final RequestScheduler scheduler;
    private final OperatorBehavior behavior;
    private final RandomGenerator random;
    private final Queue<Job> readyJobs = new ArrayDeque<>();
    private int activeJobCount;

    Operators(OperatorContext context, OperatorBehavior behavior) {
        this.context = context;
        this.behavior = behavior;
        scheduler = context.scheduler();
        random = context.random().split();
    }

    void scheduleCommands(double ratePerSecond) {
        context.scheduleRampedArrivals(ratePerSecond, this::sendNextCommand);
    }

    private void sendNextCommand(long scheduledTimeNs) {
        boolean isMistake = random.nextInt(100) < context.settings().mistakePercent();
        boolean isWrongDevice = isMistake && random.nextBoolean();
        Job job = isWrongDevice ? null : readyJobs.poll();
        if (job == null && activeJobCount < behavior.getJobLimit()) {
            job = behavior.startJob(context.drawOperator(), isWrongDevice);
            activeJobCount += job == null ? 0 : 1;
        }
        if (job == null) {
            requestAndCancelPermit(scheduledTimeNs);
        } else {
            requestStep(job, isMistake ? job.drawPrematureStep(random) : job.getNextStep(), scheduledTimeNs);
        }
    }

    private void requestAndCancelPermit(long scheduledTimeNs) {
        String operator = context.drawOperator();
        Request command = scheduler.createCommand(context.planner().drawStep(), false);
        scheduler.sendRequest(
                Purpose.COMMAND,
                operator,
                command,
                scheduledTimeNs,
                exchange -> scheduler.cancelIssuedPermit(Purpose.CANCELLATION, exchange, 0, () -> {}));
    }

    private void requestStep(Job job, Step step, long scheduledTimeNs) {
        boolean synchronize = job.isRetrying()
                && step.action() == Action.CLOSE
                && step.device().synchroCheck();
        Request command = scheduler.createCommand(step, synchronize);
        scheduler.sendRequest(Purpose.COMMAND, job.getOperator(), command, scheduledTimeNs, exchange -> {
            String permitId = exchange.findIssuedPermitId();
            if (permitId == null) {
                endStep(job, step, isAlreadyInPosition(exchange));
            } else {
                usePermit(job, step, permitId, exchange.answerTimeNs());
            }
        });
    }

    private static boolean isAlreadyInPosition(TimedExchange exchange) {
        return exchange.reply() instanceof Decision decision
                && decision.reasons().stream().anyMatch(reason -> reason.code() == ReasonCode.ALREADY_IN_POSITION);
    }

    private void usePermit(Job job, Step step, String permitId, long issueTimeNs) {
        OperatorBehavior.PermitUse use = behavior.choosePermitUse();
        long timeNs = issueTimeNs + TimeUnit.MILLISECONDS.toNanos(use.delayMs());
        scheduler.scheduleAt(timeNs, () -> {
            switch (use.kind()) {
                case DISPATCH -> dispatchStep(job, step, permitId, timeNs);
                case CANCEL ->
                    scheduler.cancelPermit(job.getOperator(), permitId, timeNs, () -> repeatStep(job, RETRY_DELAY_MS));
                case ABANDON -> repeatStep(job, 0);
            }
        });
    }

    private void repeatStep(Job job, long delayMs) {
        behavior.recordPermitEnd();
        scheduler.scheduleAfter(delayMs, () -> readyJobs.add(job));
    }

    private void dispatchStep(Job job, Step step, String permitId, long scheduledTimeNs) {
        Request dispatch = new Request.Dispatch(scheduler.createRequestId(), permitId);
        scheduler.sendRequest(Purpose.DISPATCH, job.getOperator(), dispatch, scheduledTimeNs, exchange -> {
            if (exchange.reply() instanceof Decision decision && decision.outcome() == Outcome.REFUSED) {
                repeatStep(job, 0);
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
                behavior.recordPermitEnd();
                endJob(job);
            } else if (permit == null || permit.state().isOutstanding()) {
                watchPermit(job, step, permitId);
            } else {
                behavior.recordPermitEnd();
                endStep(job, step, permit.state() == PermitState.COMPLETED);
            }
        });
    }

    private void endStep(Job job, Step step, boolean isInPosition) {
        if (isInPosition) {
            behavior.recordPosition(step);
            job.completeStep(step);
        } else {
            job.failStep(step);
        }
        if (job.isFinished() || job.isAbandoned()) {
            endJob(job);
        } else {
            scheduler.scheduleAfter(job.isRetrying() ? RETRY_DELAY_MS : 0, () -> readyJobs.add(job));
        }
    }

    private void endJob(Job job) {
        behavior.endJob(job);
        activeJobCount--;
    }
}
