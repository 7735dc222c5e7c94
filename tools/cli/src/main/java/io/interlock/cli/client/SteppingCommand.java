package io.interlock.cli.client;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.Request;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.schedule.OrderCheck;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.ScheduleStep;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The base of the commands that check and run a sequence of steps. */
abstract class SteppingCommand extends ClientCommand {
    static final String OVERRIDE_HELP =
            "Request an override for each step that needs one, and wait for a second user's approval.";

    /** Exceeds the operating time of a motor drive and two polls. */
    private static final int MAX_DRIVE_WAIT_SECONDS = 40;

    /** {@code permit} is the result from the field, or null if the step was refused. */
    private record ExecutedStep(
            int number, Decision decision, @Nullable Permit permit) {}

    static boolean isRunnable(ScheduleReport report, @Nullable String justification) {
        return report.executable() && (report.safe() || justification != null);
    }

    /**
     * Waits while the drive of a DISPATCHED or COMPLETED command may still be moving, as at a {@code single} point, and refuses {@code step}.
     * Returns whether it has waited.
     */
    final boolean waitForDrives(Session session, ScheduleStep step) {
        return waitWhileBlocked(() -> isBlockedByMovingDrive(
                session,
                step,
                session.previewCommand(new WhatIfRequest(step.device(), step.action(), step.synchronize(), null, false))
                        .join()
                        .reasons()));
    }

    /** As {@link #waitForDrives}, for a drive that refuses any step in the report of {@code check}. */
    final void waitForDrivesBeforeRun(Session session, Supplier<ScheduleReport> check) {
        waitWhileBlocked(() -> check.get().steps().stream()
                .anyMatch(result -> isBlockedByMovingDrive(session, result.step(), result.reasons())));
    }

    /** Returns whether {@code step} may be sent once the conflicting command of {@code permit} has ended. */
    boolean mayWaitForPermit(ScheduleStep step, Permit permit) {
        return true;
    }

    private static boolean waitWhileBlocked(BooleanSupplier isBlocked) {
        int waitedSeconds = 0;
        for (; waitedSeconds < MAX_DRIVE_WAIT_SECONDS && isBlocked.getAsBoolean(); waitedSeconds++) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
        return waitedSeconds > 0;
    }

    private boolean isBlockedByMovingDrive(Session session, ScheduleStep step, List<Reason> reasons) {
        List<Permit> permits = reasons.stream()
                .flatMap(reason -> Stream.ofNullable(reason.conflict()))
                .map(conflict -> session.getPermit(conflict.permitId()).join())
                .toList();
        return permits.stream().allMatch(permit -> mayWaitForPermit(step, permit))
                && permits.stream()
                        .map(Permit::state)
                        .anyMatch(state -> state == PermitState.DISPATCHED || state == PermitState.COMPLETED);
    }

    private Decision submitStep(
            Session session, int number, ScheduleStep step, @Nullable String overrideId, @Nullable String orderId) {
        String requestId = formatRequestId("step-" + number + (overrideId == null ? "" : "-overridden"));
        setRecoveryHint(
                "The last step, %s %s, has the requestId %s. Look for it in 'interlock decisions --json' before you continue."
                        .formatted(step.action().formatCommand(step.synchronize()), step.device(), requestId));
        return session.submitCommand(new Request.Command(
                        requestId, step.device(), step.action(), step.synchronize(), overrideId, true, orderId))
                .join();
    }

    /** Returns the id of a new override of {@code refusal}, once it is approved or has ended. */
    private String obtainOverride(Session session, int number, Decision refusal, String justification) {
        String overrideId = session.withRequestIds(() -> formatRequestId("step-" + number + "-override"))
                .requestOverride(refusal.decisionId(), justification)
                .join()
                .id();
        TextFormats.formatVerdict("Step " + number + " needs an override:", refusal.reasons(), List.of())
                .forEach(this::printDiagnostic);
        printDiagnostic("Waiting for a second user to run: interlock override approve " + overrideId);
        session.awaitOverrideReview(overrideId).join();
        return overrideId;
    }

    /**
     * Dispatches {@code step}, as one of the order {@code orderId} if that is not null, and waits for its result. After the
     * wait for an override, it checks the order's remaining steps again. {@code checkedVersion} is the network version of
     * the run's check.
     */
    final int runStep(
            Session session,
            int number,
            ScheduleStep step,
            @Nullable String justification,
            @Nullable String orderId,
            long checkedVersion) {
        Decision decision = submitStep(session, number, step, null, orderId);
        if (justification != null
                && decision.permit() == null
                && decision.reasons().stream().allMatch(Reason::allowsOverride)) {
            String overrideId = obtainOverride(session, number, decision, justification);
            if (orderId != null) {
                OrderCheck check = session.getOrders().checkOrder(orderId).join();
                if (!isRunnable(check.report(), justification)) {
                    return printResult(check, result -> formatReport(result.report(), 0), false);
                }
            }
            decision = submitStep(session, number, step, overrideId, orderId);
        }
        if (decision.permit() == null) {
            return printResult(
                    new ExecutedStep(number, decision, null),
                    result -> Stream.concat(
                            Stream.of("Stopped at step " + number + "."),
                            TextFormats.formatDecision(result.decision(), null)),
                    false);
        }
        Permit permit = session.awaitFieldResult(decision.permit().id()).join();
        // Unlike an order, a schedule does not notice that a step of an earlier run has been undone, so it cannot
        // continue.
        boolean isEarlierRun = orderId == null && decision.replayed() && decision.networkVersion() < checkedVersion;
        if (isEarlierRun) {
            printDiagnostic(
                    "An earlier run with this --request-id sent step %d, and this is its result. Nothing was sent now. To continue, use --from-step or a new --request-id."
                            .formatted(number));
        }
        String line = "%d. %s %s: %s".formatted(number, step.action(), step.device(), permit.state());
        return printResult(
                new ExecutedStep(number, decision, permit),
                result -> Stream.of(line),
                permit.state() == PermitState.COMPLETED && !isEarlierRun);
    }

    static Stream<String> formatReport(ScheduleReport report, int numberOffset) {
        Stream<String> stepLines = report.steps().stream()
                .flatMap(result -> TextFormats.formatVerdict(
                        "%d. %s %s: %s"
                                .formatted(
                                        numberOffset + result.number(),
                                        result.step().action(),
                                        result.step().device(),
                                        result.needsOverride() ? "NEEDS OVERRIDE" : result.outcome()),
                        result.reasons(),
                        List.of()));
        String conclusion = report.executable() && !report.safe()
                ? "The schedule needs overrides at version %d. Run it with --override-justification."
                        .formatted(report.networkVersion())
                : "The schedule is %s at version %d."
                        .formatted(report.safe() ? "safe" : "UNSAFE", report.networkVersion());
        return Stream.concat(Stream.concat(stepLines, TextFormats.formatRisks(report.risks())), Stream.of(conclusion));
    }
}
