package io.interlock.systemtests.controlroom;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.schedule.Plan;
import io.interlock.core.schedule.PlanRequest;
import io.interlock.core.schedule.ScheduleStep;
import java.util.UUID;

/** Requests plans for lines, and runs them in the field. */
final class Plans {
    private Plans() {}

    static Plan createPlan(Session session, PlanRequest.Goal goal, String line) {
        return session.createPlan(new PlanRequest(goal, PlanRequest.Equipment.LINE, line))
                .join();
    }

    static void runPlan(Session session, Plan plan) {
        assertThat(plan.steps()).as("%s", plan).isNotEmpty();
        for (ScheduleStep step : plan.steps()) {
            Decision decision = session.submitCommand(new Request.Command(
                            UUID.randomUUID().toString(), step.device(), step.action(), step.synchronize(), null, true))
                    .join();
            assertThat(decision.outcome()).as("%s", decision).isEqualTo(Outcome.DISPATCHED);
            Permit permit = session.awaitFieldResult(decision.permitId()).join();
            assertThat(permit.state()).as("%s", permit).isEqualTo(PermitState.COMPLETED);
        }
    }
}
