package io.interlock.systemtests.controlroom;

import static io.interlock.core.testing.Polling.waitUntil;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.telemetry.OperatingTimes;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/** Requests plans for lines, and runs them in the field. */
final class Plans {
    private static final AtomicInteger STEP_COUNT = new AtomicInteger();
    private static final AtomicInteger RETRY_COUNT = new AtomicInteger();

    private Plans() {}

    static Plan createPlan(Session session, PlanRequest.Goal goal, String line) {
        return session.createPlan(new PlanRequest(goal, PlanRequest.Equipment.LINE, line))
                .join();
    }

    /** No plan exists while a station of {@code line} is stale. */
    static void restoreLine(Session session, String line) {
        runPlan(session, waitUntil(() -> createPlan(session, PlanRequest.Goal.RESTORE, line), Plan::feasible));
    }

    static void runPlan(Session session, Plan plan) {
        assertThat(plan.steps()).as("%s", plan).isNotEmpty();
        runSteps(session, plan.steps(), 0);
    }

    /** Waits until exactly {@code silentCount} stations are not fresh. */
    static void waitForLinks(Session session, int silentCount) {
        waitUntil(
                () -> session.listLinks().join(), links -> StationLink.countFresh(links) == links.size() - silentCount);
    }

    static void runSteps(Session session, List<ScheduleStep> steps, int silentCount) {
        for (ScheduleStep step : steps) {
            int stepCount = STEP_COUNT.incrementAndGet();
            for (Optional<Resource> failure = attemptStep(session, step);
                    failure.isPresent();
                    failure = attemptStep(session, step)) {
                assertThat(RETRY_COUNT.incrementAndGet())
                        .as("retries in %d steps, the last after %s", stepCount, failure.get())
                        .isLessThanOrEqualTo(3 + stepCount / 100);
                waitForLinks(session, silentCount);
            }
        }
    }

    /**
     * Returns empty once {@code step} has completed. A stall of the host makes readings stale, and lets a delivery
     * deadline pass; the resulting refusal or failed permit is returned. Any other outcome fails the test.
     */
    private static Optional<Resource> attemptStep(Session session, ScheduleStep step) {
        long startNs = System.nanoTime();
        Decision decision = session.submitCommand(new Request.Command(
                        UUID.randomUUID().toString(), step.device(), step.action(), step.synchronize(), null, true))
                .join();
        if (decision.reasons().stream()
                .flatMap(reason -> reason.unknownDevices().stream())
                .anyMatch(device -> device.cause() == Reading.STALE)) {
            return Optional.of(decision);
        }
        assertThat(decision.outcome()).as("%s", decision).isEqualTo(Outcome.DISPATCHED);
        Permit permit = session.awaitFieldResult(decision.permitId()).join();
        if (permit.state() == PermitState.FAILED
                && NANOSECONDS.toMillis(System.nanoTime() - startNs) > OperatingTimes.DELIVERY_WINDOW_MS) {
            return Optional.of(permit);
        }
        assertThat(permit.state()).as("%s", permit).isEqualTo(PermitState.COMPLETED);
        return Optional.empty();
    }
}
