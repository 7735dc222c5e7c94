package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.core.testing.KnownBugs;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that is dispatched around a change of the active gateway is executed, and its result is logged. */
class GatewayChangeTest extends AbstractProxyTest {
    /** A host that loses power closes no connection, so the new leader still has a session of its gateway. */
    @ParameterizedTest
    @CsvSource({
        "true,CLOSE,false",
        "false,CLOSE,false",
        "true,CLOSE,true",
        "false,CLOSE,true",
        "true,OPEN,true",
        "false,OPEN,true"
    })
    void bindsNoCommandToAGatewayThatFailedWithTheLeader(boolean isSingleActive, Action action, boolean isPowerLoss)
            throws IOException {
        outstation.evictsConnections = isSingleActive;
        startGateways(isSingleActive ? "'singleActiveConnection': true" : "'eventQueue': 'perConnection'");
        outstation.active = outstation.findSession(getLink().activeGateway());
        outstation.setPosition(1, action == Action.OPEN ? "02" : "01");
        runForMs(3_000);
        long term = getState().getTerm();
        if (isPowerLoss) {
            gateways.get(getLink().activeGateway()).powerOff();
        } else {
            gateways.get(getLink().activeGateway()).kill();
        }
        group.getLeader().cutPower();
        group.waitUntil("a new term", () -> getState().getTerm() > term);

        assertThat(dispatchCommand(action).reasons()).isEmpty();
        runForMs(1_000);
        assertThat(outstation.executeCount).isOne();
    }

    @Test
    void newLeaderWaitsForTheRoundTripOfADistantGateway() throws IOException {
        startGateways("'singleActiveConnection': true");
        String active = getLink().activeGateway();
        world.setRouteDelay((from, to) ->
                (from.equals(active) && to.matches("r[1-3]")) || (to.equals(active) && from.matches("r[1-3]"))
                        ? MILLISECONDS.toNanos(250)
                        : 0);
        for (int round = 0; round < 5; round++) {
            runForMs(5_100);
            long term = getState().getTerm();
            var leader = group.getLeader();
            leader.cutPower();
            group.waitUntil("a new term", () -> getState().getTerm() > term);
            submitRequest("alice", new Request.Command("open" + round, "SPARE", Action.OPEN, false, null, true));
            leader.start();
        }

        assertThat(outstation.starts).containsExactly(active);
    }

    /** The frames of a station that was silent reach the standby before the active gateway. */
    @ParameterizedTest
    @ValueSource(ints = {20, 300})
    void completesAnOpeningThatWasDispatchedAtASilentStation(int leadMs) throws IOException {
        outstation.evictsConnections = false;
        startGateways("'singleActiveConnection': true");
        outstation.setPosition(1, "02");
        runForMs(3_000);
        String active = getLink().activeGateway();
        long silenceEndNs = world.getTimeNs() + MILLISECONDS.toNanos(3_100);
        world.setRouteDelay((from, to) -> from.equals("rtu")
                ? Math.max(0, silenceEndNs + (to.equals(active) ? MILLISECONDS.toNanos(leadMs) : 0) - world.getTimeNs())
                : 0);
        runForMs(3_000);
        assertThat(outstation.starts).containsExactly(active);
        Decision opening = dispatchCommand(Action.OPEN);
        assertThat(opening.outcome()).isEqualTo(Outcome.DISPATCHED);
        runForMs(6_000);

        assertThat(outstation.executeCount).isOne();
        assertThat(log.listChanges(Permit.class).getLast().state()).isEqualTo(PermitState.COMPLETED);
        assertThat(getLink().activeGateway()).isEqualTo(active);
        assertThat(outstation.starts).hasSize(1);
    }

    /** The uplink of the gateway that executes the command stalls for long enough that the leader follows the other one. */
    @ParameterizedTest
    @CsvSource({"false,COMPLETED", "true,FAILED"})
    void logsTheResultThatAStandbyReports(boolean isRejected, PermitState expectedState) throws IOException {
        outstation.evictsConnections = false;
        outstation.rejectsCommands = isRejected;
        startGateways("'eventQueue': 'perConnection'");
        runForMs(3_000);
        String active = getLink().activeGateway();
        long stallEndNs = world.getTimeNs() + MILLISECONDS.toNanos(2_500);
        world.setRouteDelay((from, to) ->
                from.equals(active) && !to.equals("rtu") ? Math.max(0, stallEndNs - world.getTimeNs()) : 0);
        assertThat(dispatchCommand(Action.CLOSE).outcome()).isEqualTo(Outcome.DISPATCHED);
        runForMs(8_000);

        assertThat(getLink().activeGateway()).isNotEqualTo(active);
        assertThat(log.listChanges(Permit.class).getLast().state()).isEqualTo(expectedState);
    }

    /** The gateways hear nothing from the leader and close their connections, which the leader sees. */
    @Test
    void stationStaysKnownWhenOnlyTheConnectionsToTheLeaderClose() throws IOException {
        outstation.evictsConnections = false;
        startGateways("'eventQueue': 'perConnection'");
        runForMs(3_000);
        long term = getState().getTerm();
        int eventCount = log.listChanges(StationLink.class).size();
        gateways.keySet().forEach(gateway -> world.block(group.getLeader().getId(), gateway));
        runForMs(15_000);
        assertThat(getState().getTerm()).isGreaterThan(term);
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        List<StationLink> events =
                log.listChanges(StationLink.class).stream().skip(eventCount).toList();

        KnownBugs.expectFailure(
                "known bug 16",
                () -> assertThat(events).noneMatch(link -> link.status() == StationLink.Status.UNREACHABLE));
    }

    private Decision dispatchCommand(Action action) {
        return (Decision) submitRequest("alice", new Request.Command("command", "SPARE", action, false, null, true));
    }
}
