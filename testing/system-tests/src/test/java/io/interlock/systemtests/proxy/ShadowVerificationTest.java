package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Movement;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.testing.KnownBugs;
import io.interlock.replica.simulation.SimulatedReplica;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A relayed close of SPARE, the outstation's responses, and then the switch's arrival. */
class ShadowVerificationTest extends AbstractProxyTest {
    @ParameterizedTest
    @ValueSource(strings = {"before", "on append", "on commit"})
    void executeIsLoggedOnceThroughALeaderFailover(String failureTime) throws IOException {
        startProxy(", 'shadow': true");
        Predicate<LogEntry> isRelay = entry -> entry.content() instanceof EntryContent.Relay;
        switch (failureTime) {
            case "before" -> group.getLeader().cutPower();
            case "on append" -> group.runOnAppend(isRelay, SimulatedReplica::cutPower);
            default -> group.runOnLeaderCommit(isRelay, SimulatedReplica::cutPower);
        }

        assertThat(sendRequest("2e01 0600 0500 120000 01")).containsExactly(CONFIRMED, TERMINATED);
        outstation.setPosition(2, "02");
        runForMs(1_000);
        outstation.setPosition(2, "01");
        runForMs(1_000);

        assertThat(log.listChanges(Movement.class))
                .map(Movement::cause)
                .containsExactly(
                        Movement.Cause.RELAYED_COMMAND, Movement.Cause.UNCOMMANDED, Movement.Cause.UNCOMMANDED);
    }

    @Test
    void executeDoesNotExplainAnEarlierTripOfTheSameOutage() throws IOException {
        startProxy(", 'shadow': true");
        group.getReplicas().forEach(replica -> replica.getProcess().pause());
        outstation.setPosition(2, "01");
        runForMs(6_000);

        sendRequest("2e01 0600 0500 120000 01");
        group.getReplicas().forEach(replica -> replica.getProcess().resume());
        runForMs(5_000);

        assertThat(log.listChanges(Movement.class)).map(Movement::cause).containsExactly(Movement.Cause.UNCOMMANDED);
    }

    @Test
    void executeIsLostWithAGatewayThatHasNoLeader() throws IOException {
        startProxy(", 'shadow': true");
        String owner = getLink().activeGateway();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        scada.sendAsdu("2e01 0600 0500 120000 01");
        runForMs(500);
        gateways.get(owner).powerOff();
        disksByGateway.get(owner).crash();
        group.getReplicas().forEach(SimulatedReplica::start);
        startGateway(owner);
        runForMs(5_000);

        List<Movement> movements = log.listChanges(Movement.class);
        assertThat(movements).map(Movement::device).containsExactly("FEEDER");
        KnownBugs.expectFailure(
                "shadow-command-lost-in-crash",
                () -> assertThat(movements.getFirst().cause()).isEqualTo(Movement.Cause.RELAYED_COMMAND));
    }

    /** The outstation confirms a select of FEEDER's opening. A step that is not named is the cause octet of a response. */
    @ParameterizedTest
    @CsvSource({
        "execute 47 open 0a, RELAYED_COMMAND",
        "execute open 0a 47, RELAYED_COMMAND",
        "open 0a wait execute 47, RELAYED_COMMAND",
        "open 0a execute 47, RELAYED_COMMAND",
        "execute 47 0a wait open, RELAYED_COMMAND",
        "execute 47 0a wait wait wait wait open, UNCOMMANDED",
        "execute 0a 47 wait wait wait wait open, UNCOMMANDED",
        "0a execute 47 wait wait wait wait open, UNCOMMANDED",
        "execute 0a wait wait wait wait open, RELAYED_COMMAND",
        "execute 47 open, UNCOMMANDED",
        "execute 47 open 4a, UNCOMMANDED",
        "open wait execute 47, UNCOMMANDED"
    })
    void terminationShowsThatTheOutstationOperatesOnTheSelect(String steps, Movement.Cause expectedCause)
            throws IOException {
        outstation.requestInterceptor = request -> !request.startsWith("64") && !request.endsWith("81");
        startProxy(", 'shadow': true");
        assertThat(sendRequest(SELECT_FEEDER_OPEN)).containsExactly(CONFIRMED);

        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "execute" -> {
                    scada.sendAsdu("2e01 0600 0500 120000 01");
                    runForMs(20);
                }
                case "open" -> outstation.setPosition(2, "01");
                case "wait" -> runForMs(1_000);
                default -> outstation.active.sendAsdu("2e01" + step + "00 0500 120000 01");
            }
        }
        runForMs(1_000);
        outstation.setPosition(2, "02");
        runForMs(1_000);
        outstation.setPosition(2, "01");
        runForMs(1_000);

        assertThat(log.listChanges(Movement.class))
                .map(Movement::cause)
                .containsExactly(expectedCause, Movement.Cause.UNCOMMANDED, Movement.Cause.UNCOMMANDED);
        assertThat(getState().getPointStatus("FEEDER").verified()).isFalse();
    }

    @Test
    void unconfirmedOpeningOfAnOpenBreakerDoesNotExplainATripAfterAReclose() throws IOException {
        outstation.requestInterceptor = request -> !request.startsWith("64");
        startProxy(", 'shadow': true");
        sendRequest("2e01 0600 0500 110000 01");

        outstation.setPosition(1, "02");
        runForMs(1_000);
        outstation.setPosition(1, "01");
        runForMs(1_000);

        assertThat(log.listChanges(Movement.class))
                .map(Movement::cause)
                .containsExactly(Movement.Cause.UNCOMMANDED, Movement.Cause.UNCOMMANDED);
    }

    @ParameterizedTest
    @CsvSource({
        "07, true, RELAYED_COMMAND",
        "47, false, UNCOMMANDED",
        "6f, false, UNCOMMANDED",
        "07 4a, false, UNCOMMANDED",
        "07 09, false, UNCOMMANDED",
        "0a, false, RELAYED_COMMAND"
    })
    void verifiesOnlyByAnAcceptedCommand(String causes, boolean isVerified, Movement.Cause expectedCause)
            throws IOException {
        outstation.requestInterceptor = request -> !request.startsWith("64");
        startProxy(", 'shadow': true");
        sendRequest(EXECUTE_CLOSE);
        Stream.of(causes.split(" ")).forEach(cause -> outstation.active.sendAsdu("2e01" + cause + "00 0500 110000 02"));
        runForMs(500);

        outstation.setPosition(1, "02");
        runForMs(2_000);

        assertThat(getState().getPointStatus("SPARE").verified()).isEqualTo(isVerified);
        assertThat(getState()
                        .findLastMovement(getState().getModel().getPoints().requireIndex("SPARE"))
                        .cause())
                .isEqualTo(expectedCause);
    }
}
