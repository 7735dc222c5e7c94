package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.model.Action;
import io.interlock.core.state.InterlockState;
import io.interlock.gateway.iec104.Iec104Station;
import io.interlock.simulator.recording.FieldEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An override has two users and yields one permit. A permit is dispatched once, within 30 s of true time. A device
 * moves once for it, after the commit of the dispatch and within the delivery deadline.
 */
final class SingleUseChecker implements PromiseChecker {
    private static final long PERMIT_LIFETIME_NS = SECONDS.toNanos(30);

    /** Includes the hop from a simulated station to its drive. */
    private static final long DELIVERY_WINDOW_NS = SECONDS.toNanos(2) + FaultInjector.MAX_LATENCY_NS;

    /** An IEC 104 station cannot enforce the deadline; the gateway sends in time, and the station may be this late. */
    private static final long IEC_104_DELAY_NS =
            MILLISECONDS.toNanos(Iec104Station.of("A", "A:2404").getMaxCommandDelayMs());

    /** Bounds the start of a command at a stale station too, whatever age the service has logged. */
    private static final long MAX_CLOCK_ERROR_MS = 2_000;

    private final Map<String, Long> issueTimesNs = new HashMap<>();
    private final Map<String, Long> deliveryDeadlinesNs = new HashMap<>();
    private final List<Permit> dispatchedPermits = new ArrayList<>();
    private final Set<String> startedPermits = new HashSet<>();
    private final Set<String> approvedOverrides = new HashSet<>();
    private final Set<String> usedOverrides = new HashSet<>();

    @Override
    public void checkReply(InterlockState state, Resource reply, long decidedNs) {
        if (reply instanceof RuleOverride override && override.state() == RuleOverride.State.APPROVED) {
            assertThat(override.approvedBy()).isNotNull().isNotEqualTo(override.requestedBy());
            approvedOverrides.add(override.id());
        }
        if (reply instanceof Decision decision && decision.outcome() != Outcome.REFUSED) {
            Permit permit = decision.permit();
            if (issueTimesNs.putIfAbsent(permit.id(), decidedNs) == null && permit.overrideId() != null) {
                assertThat(approvedOverrides).contains(permit.overrideId());
                assertThat(usedOverrides.add(permit.overrideId()))
                        .as("first use of the override of %s", permit)
                        .isTrue();
            }
            if (decision.outcome() == Outcome.DISPATCHED) {
                dispatchedPermits.add(permit);
                // The leader knows a station's clock only to within the age of its last echo.
                long ageMs = state.getStationLink(state.getModel().getStations().requireIndex(permit.station()))
                        .ageMs();
                long deadlineNs =
                        decidedNs + MILLISECONDS.toNanos(Math.min(ageMs, MAX_CLOCK_ERROR_MS)) + DELIVERY_WINDOW_NS;
                assertThat(deliveryDeadlinesNs.put(permit.id(), deadlineNs))
                        .as("earlier dispatch of %s", permit)
                        .isNull();
                assertThat(decidedNs - issueTimesNs.get(permit.id()))
                        .as("age of %s", permit)
                        .isLessThanOrEqualTo(PERMIT_LIFETIME_NS);
            }
        }
    }

    @Override
    public void checkFieldEvent(FieldEvent event, long timeNs) {
        if (event instanceof FieldEvent.CommandStarted command
                && command.permitId().matches("(iec104|dnp3)-.*")) {
            startedPermits.add(findUnusedDispatch(command, timeNs).id());
        } else if (event instanceof FieldEvent.CommandStarted command) {
            assertThat(deliveryDeadlinesNs).as("committed dispatches").containsKey(command.permitId());
            assertThat(startedPermits.add(command.permitId()))
                    .as("first execution of %s", command)
                    .isTrue();
            assertThat(timeNs)
                    .as("time of %s", command)
                    .isLessThanOrEqualTo(deliveryDeadlinesNs.get(command.permitId()));
        }
    }

    /** IEC 104 and DNP3 carry no permit id, so any timely dispatch of the same command matches. */
    private Permit findUnusedDispatch(FieldEvent.CommandStarted command, long timeNs) {
        return dispatchedPermits.stream()
                .filter(permit -> permit.device().equals(command.device())
                        && (permit.action() == Action.CLOSE) == command.close()
                        && !startedPermits.contains(permit.id())
                        && timeNs <= deliveryDeadlinesNs.get(permit.id()) + IEC_104_DELAY_NS)
                .findFirst()
                .orElseThrow(() -> new AssertionError(command + " is unlogged, repeated or late"));
    }
}
