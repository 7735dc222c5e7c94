package io.interlock.gateway;

import static io.interlock.core.api.telemetry.PointValue.OPEN;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.InvalidInputException;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.protocol.station.CommandState;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.Point;
import io.interlock.protocol.station.PointUpdates;
import io.interlock.protocol.station.ProbeEcho;
import io.interlock.protocol.station.Snapshot;
import io.interlock.protocol.station.StationMessage;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class StationLinkIsolationTest extends AbstractStationLinkTest {
    static Stream<Arguments> createMalformedMessages() {
        PointUpdates valid = PointUpdates.newBuilder()
                .setFirstSequence(1)
                .addPointIndices(0)
                .addValues(SWITCH_STATE_CLOSED_VALUE)
                .build();
        Point point = Point.newBuilder().setId("A\nQ0").build();
        return Stream.of(
                Arguments.of(StationMessage.newBuilder(), "no known body"),
                Arguments.of(
                        StationMessage.newBuilder().setUpdates(valid.toBuilder().setFirstSequence(2)),
                        "updates.first_sequence is 2, expected 1"),
                Arguments.of(
                        StationMessage.newBuilder().setUpdates(valid.toBuilder().addPointIndices(1)),
                        "2 point_indices but 1 values"),
                Arguments.of(
                        StationMessage.newBuilder()
                                .setUpdates(valid.toBuilder().addPointIndices(3).addValues(1)),
                        "updates.point_indices is 3, expected 0 to 2"),
                Arguments.of(
                        StationMessage.newBuilder()
                                .setUpdates(valid.toBuilder().addPointIndices(1).addValues(9)),
                        "switch 'A.Q1' has the value 9"),
                Arguments.of(
                        StationMessage.newBuilder()
                                .setEcho(ProbeEcho.newBuilder().setProbeId(999)),
                        "echo.probe_id 999 is not outstanding"),
                Arguments.of(
                        StationMessage.newBuilder()
                                .setEcho(ProbeEcho.newBuilder().setSequence(1)),
                        "echo.sequence is 1, expected 0"),
                Arguments.of(
                        StationMessage.newBuilder()
                                .setSnapshot(
                                        Snapshot.newBuilder().addPoints(point).addPoints(point)),
                        "point 'A?Q0' is declared twice"));
    }

    @ParameterizedTest
    @MethodSource("createMalformedMessages")
    void closesOnlyTheLinkOfAMalformedMessageAndAppliesNoneOfIt(StationMessage.Builder message, String expectedError) {
        runForMs(5);
        station.sendMessage(message);
        runForMs(500);
        assertThat(station.errors).singleElement().asString().contains(expectedError);
        assertThat(leader.isLinkUp("A")).isFalse();
        assertThat(leader.getValues("A.Q0")).containsExactly(OPEN);
        assertThat(leader.getAgeMs("B")).isLessThan(250);
    }

    @Test
    void ignoresThePointsOfAnotherStationAndReplacesAnOlderConnection() {
        FakeStation reconnected = connectStation("A");
        reconnected.snapshot.addPoints(Point.newBuilder().setId("B.Q0"));
        runUntil(() -> station.isClosed);
        reconnected.sendUpdates(3, SWITCH_STATE_CLOSED_VALUE);
        runForMs(50);
        assertThat(reconnected.errors).singleElement().asString().contains("B.Q0");
        assertThat(leader.getValues("B.Q0")).containsExactly(OPEN);
        assertThat(leader.isLinkUp("A")).isTrue();
    }

    @Test
    void rejectsACertificateOfAnotherRole() {
        FakeStation peer = new FakeStation(world.startProcess("A"), new Identity(Identity.Role.SIMULATOR, "A"));
        runUntil(() -> peer.isClosed);
        assertThat(peer.errors).singleElement().asString().contains("expected a station");
    }

    @Test
    void throttlesAFloodingStationWhoseReadingsThenAge() {
        for (int frame = 0; frame < 1000; frame++) {
            station.sendUpdates(2, new int[1000]);
        }
        runForMs(3000);
        assertThat(registry.counter("interlock.gateway.updates").count()).isLessThan(4.0 * MAX_UPDATES_PER_SECOND);
        assertThat(leader.getAgeMs("A")).isGreaterThan(2000);
        assertThat(leader.getAgeMs("B")).isLessThan(250);
    }

    @Test
    void survivesMutatedFrames() {
        CommandUpdate.Builder command = CommandUpdate.newBuilder()
                .setPermitId("p1")
                .setDevice("A.Q0")
                .setState(CommandState.COMMAND_STATE_ACCEPTED);
        Stream.of(
                        StationMessage.newBuilder().setSnapshot(station.snapshot.addCommands(command)),
                        StationMessage.newBuilder()
                                .setUpdates(PointUpdates.newBuilder()
                                        .setFirstSequence(1)
                                        .addPointIndices(2)
                                        .addValues(1000)))
                .forEach(message -> MutationFuzzer.fuzzDecoder(message.build().toByteArray(), this::sendOnNewLink));
        assertThat(leader.getAgeMs("B")).isLessThan(250);
    }

    private void sendOnNewLink(byte[] frame) {
        // Stays within the rate of new connections, so that each frame meets a subscribed link.
        runForMs(500);
        FakeStation peer = connectStation("A");
        runForMs(5);
        peer.sendFrame(frame);
        runForMs(2);
        boolean isRejected = peer.isClosed;
        peer.close();
        if (isRejected) {
            throw new InvalidInputException(peer.errors.getLast());
        }
    }

    @Test
    void limitsTheSnapshotsAndConnectionsOfAStationThatKeepsReconnecting() {
        SimulatedProcess process = world.startProcess("reconnecting");
        List<FakeStation> connections = new ArrayList<>();
        for (int count = 0; count < 200; count++) {
            connections.add(new FakeStation(process, new Identity(Identity.Role.STATION, "A")));
            runForMs(25);
        }
        assertThat(leader.getReports("A"))
                .filteredOn(report -> report.snapshot() != null)
                .hasSizeBetween(10, 21);
        assertThat(connections).filteredOn(connection -> !connection.isClosed).hasSizeLessThanOrEqualTo(4);
        assertThat(leader.getAgeMs("B")).isBetween(0L, 250L);
        runForMs(3_000);
        assertThat(leader.getAgeMs("A")).isBetween(0L, 250L);
    }
}
