package io.interlock.gateway;

import static io.interlock.core.telemetry.PointValue.BAD_QUALITY;
import static io.interlock.core.telemetry.PointValue.CLOSED;
import static io.interlock.core.telemetry.PointValue.DEAD;
import static io.interlock.core.telemetry.PointValue.LIVE;
import static io.interlock.core.telemetry.PointValue.OPEN;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.Action;
import io.interlock.core.telemetry.CommandStatus;
import io.interlock.core.telemetry.FieldCommand;
import io.interlock.core.telemetry.StationReport;
import io.interlock.core.telemetry.StationReport.Watermark;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.protocol.gateway.ReplicaToGateway.SnapshotRequest;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.protocol.station.CommandState;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.Point;
import io.interlock.protocol.station.PointUpdates;
import io.interlock.protocol.station.ProbeEcho;
import io.interlock.protocol.station.Snapshot;
import io.interlock.protocol.station.StationMessage;
import io.interlock.protocol.station.SwitchState;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class StationLinkTest extends SimulatedGatewayTest {
    private static final int MAX_UPDATES_PER_SECOND = 100_000;

    private FakeStation station;

    @BeforeEach
    void connectStations() {
        startGateway(null, new GatewayConfiguration.Tuning(null, null, null, null, MAX_UPDATES_PER_SECOND));
        station = connectStation("A");
        connectStation("B");
        runUntil(() -> leader.isLinkUp("A") && leader.isLinkUp("B"));
    }

    private FakeStation connectStation(String id) {
        return new FakeStation(world.startProcess(id), new Identity(Identity.Role.STATION, id));
    }

    private static int[] createToggles(int count) {
        return IntStream.range(0, count)
                .map(index -> index % 2 == 0 ? SWITCH_STATE_CLOSED_VALUE : SWITCH_STATE_OPEN_VALUE)
                .toArray();
    }

    private static long countGaps(List<StationReport> reports) {
        return IntStream.range(1, reports.size())
                .filter(index -> reports.get(index).fromSequence()
                        != reports.get(index - 1).toSequence())
                .count();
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

    @Nested
    class Forwarding {
        @Test
        void forwardsAChangeAndAChangeBackButNoNoise() {
            station.sendUpdates(0, SWITCH_STATE_OPEN_VALUE, SWITCH_STATE_CLOSED_VALUE, SWITCH_STATE_OPEN_VALUE);
            station.sendUpdates(2, 131_000, 40_000, 39_999, 0, -1, 133_000);
            runForMs(10);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, CLOSED, OPEN);
            assertThat(leader.getValues("A.VT")).containsExactly(LIVE, DEAD, BAD_QUALITY, LIVE);
        }

        @Test
        void forwardsEveryClassChangeOfARandomStreamInContiguousRanges() {
            RandomGenerator random = world.createRandom();
            var expected = new ArrayList<>(List.of(LIVE));
            for (int count = 0; count < 2000; count++) {
                int volts = random.nextInt(80_000);
                station.sendUpdates(2, volts);
                if ((volts >= 40_000) != (expected.getLast() == LIVE)) {
                    expected.add(volts >= 40_000 ? LIVE : DEAD);
                }
                runForMs(random.nextInt(4));
            }
            runForMs(10);
            assertThat(leader.getValues("A.VT")).isEqualTo(expected);
            assertThat(countGaps(leader.getReports("A"))).isZero();
        }

        @Test
        void resendsUncommittedChangesToANewLeaderBeforeAnyWatermark() {
            leader.isCommitting = false;
            station.sendUpdates(0, SWITCH_STATE_CLOSED_VALUE);
            runForMs(300);
            follower.term = 2;
            runUntil(() -> !follower.getWatermarks("A").isEmpty());
            assertThat(follower.getValues("A.Q0")).endsWith(CLOSED);
            runForMs(300);
            assertThat(countGaps(follower.getReports("A"))).isZero();
            assertThat(follower.getWatermarks("A")).extracting(Watermark::term).containsOnly(2L);
            assertThat(follower.getAgeMs("A")).isBetween(0L, 250L);
            assertThat(follower.isLinkUp("B")).isTrue();
        }

        @Test
        void failsOverAtOnceToAFollowerThatWasPartitioned() {
            world.partition("g1", "r2");
            runForMs(15_000);
            world.healWithBackoff();
            runForMs(2500);
            leader.term = 0;
            follower.term = 2;
            runForMs(250);
            assertThat(follower.getWatermarks("A")).isNotEmpty();
        }

        @Test
        void replacesTooManyUnsentChangesByAGapAndASnapshot() {
            station.sendUpdates(0, createToggles(5001));
            runForMs(10);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, CLOSED);
            assertThat(countGaps(leader.getReports("A"))).isOne();
        }

        @Test
        void stopsSendingToALeaderThatCommitsNothing() {
            runForMs(10);
            leader.isCommitting = false;
            leader.batches.clear();
            for (int count = 0; count < 200; count++) {
                station.sendUpdates(0, createToggles(2));
                runForMs(10);
            }
            assertThat(leader.batches).hasSize(64);
        }

        @Test
        void answersASnapshotRequestWithoutAGap() {
            station.sendUpdates(0, createToggles(2));
            leader.sendMessage(new SnapshotRequest(List.of("A")));
            runForMs(20);
            assertThat(leader.getSnapshotReports("A")).hasSize(2);
            assertThat(leader.getValues("A.Q0")).contains(CLOSED);
            assertThat(countGaps(leader.getReports("A"))).isZero();
        }

        @Test
        void reportsTheLastChangeAndTheLossOfALink() {
            station.sendUpdates(0, SWITCH_STATE_CLOSED_VALUE);
            station.close();
            runForMs(15);
            assertThat(leader.getValues("A.Q0")).containsExactly(OPEN, CLOSED);
            assertThat(leader.isLinkUp("A")).isFalse();
        }

        @Test
        void keepsAStreamContiguousWhenAModelUpdateOnlyReordersItsPoints() {
            StationPoints points = leader.catalog.stations().getFirst();
            leader.catalog = new Catalog(
                    "reordered",
                    List.of(new StationPoints("A", points.switches().reversed(), points.sensors())));
            runUntil(() -> !leader.isLinkUp("B"));
            runForMs(300);
            assertThat(leader.getSnapshotReports("A")).hasSize(1);
        }

        @Test
        void appliesAModelUpdateToOpenLinks() {
            FakeStation addedStation = connectStation("C");
            runForMs(300);
            assertThat(addedStation.errors).containsExactly("station 'C' is not in the model");
            leader.catalog = new Catalog(
                    "second",
                    List.of(FakeLeader.createStationPoints("A", 200), FakeLeader.createStationPoints("C", 40)));
            runUntil(() -> leader.isLinkUp("C"));
            assertThat(leader.getValues("A.VT")).containsExactly(LIVE, DEAD);
            assertThat(leader.isLinkUp("A")).isTrue();
            assertThat(leader.isLinkUp("B")).isFalse();
        }
    }

    @Nested
    class Freshness {
        @Test
        void keepsAStationFreshThatIs1500MsBehind() {
            station.lagMs = 1500;
            for (int step = 0; step < 1000; step++) {
                runForMs(5);
                assertThat(leader.getAgeMs("A")).isLessThan(1750);
            }
            assertThat(leader.getAgeMs("A")).isGreaterThanOrEqualTo(1500);
        }

        @Test
        void agesAStationThatIs3000MsBehindHoweverMuchItDelivers() {
            station.lagMs = 3000;
            runForMs(3000);
            for (int step = 0; step < 200; step++) {
                station.sendUpdates(0, createToggles(2));
                runForMs(25);
                assertThat(leader.getAgeMs("A")).isGreaterThanOrEqualTo(3000);
            }
            assertThat(leader.getValues("A.Q0")).contains(CLOSED);
        }

        @Test
        void countsAPauseOfTheGatewayTowardTheAge() {
            station.lagMs = 1000;
            runForMs(500);
            gatewayProcess.pause();
            runForMs(2500);
            int watermarkCount = leader.getWatermarks("A").size();
            gatewayProcess.resume();
            runUntil(() -> leader.getWatermarks("A").size() > watermarkCount);
            assertThat(leader.getAgeMs("A")).isGreaterThanOrEqualTo(2500);
        }
    }

    @Nested
    class Commands {
        @Test
        void deliversACommandUnchanged() {
            leader.sendMessage(new DeliverCommand(new FieldCommand("p1", 1, "A", "A.Q0", Action.CLOSE, true, 7, 900)));
            runForMs(5);
            assertThat(station.commands)
                    .singleElement()
                    .extracting(
                            "permitId",
                            "incarnation",
                            "epoch",
                            "deadlineStationClockMs",
                            "device",
                            "target",
                            "synchronize")
                    .containsExactly("p1", 1L, 7L, 900L, "A.Q0", SwitchState.SWITCH_STATE_CLOSED, true);
        }

        @Test
        void keepsACommandStatusAcrossAGapAndReportsTheEndOfAPendingCommand() {
            station.sendUpdates(1, createToggles(5000));
            station.sendCommandUpdate("p1", "A.Q0", CommandState.COMMAND_STATE_ACCEPTED);
            gatewayProcess.pause();
            runForMs(10);
            gatewayProcess.resume();
            runForMs(10);
            assertThat(leader.getCommandStatuses("A")).containsExactly(CommandStatus.ACKNOWLEDGED);
            assertThat(leader.getSnapshotReports("A").getLast().snapshot().pendingDevices())
                    .containsExactly("A.Q0");
            station.sendCommandUpdate("p1", "A.Q0", CommandState.COMMAND_STATE_FINISHED);
            runForMs(250);
            assertThat(leader.getSnapshotReports("A").getLast().snapshot().pendingDevices())
                    .isEmpty();
        }

        @Test
        void fencesTheOldIncarnationAfterARestore() {
            follower.incarnation = 2;
            follower.term = 1;
            runUntil(() -> follower.getSnapshotReports("A").stream()
                    .anyMatch(report -> report.snapshot().incarnation() == 2));
            leader.sendMessage(new DeliverCommand(new FieldCommand("p1", 1, "A", "A.Q0", Action.CLOSE, false, 7, 900)));
            runForMs(300);
            assertThat(station.commands).isEmpty();
        }
    }

    @Nested
    class Isolation {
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
                            StationMessage.newBuilder()
                                    .setUpdates(valid.toBuilder().setFirstSequence(2)),
                            "updates.first_sequence is 2, expected 1"),
                    Arguments.of(
                            StationMessage.newBuilder()
                                    .setUpdates(valid.toBuilder().addPointIndices(1)),
                            "2 point_indices but 1 values"),
                    Arguments.of(
                            StationMessage.newBuilder()
                                    .setUpdates(
                                            valid.toBuilder().addPointIndices(3).addValues(1)),
                            "updates.point_indices is 3, expected 0 to 2"),
                    Arguments.of(
                            StationMessage.newBuilder()
                                    .setUpdates(
                                            valid.toBuilder().addPointIndices(1).addValues(9)),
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
                                    .setSnapshot(Snapshot.newBuilder()
                                            .addPoints(point)
                                            .addPoints(point)),
                            "point 'A?Q0' is declared twice"));
        }

        @ParameterizedTest
        @MethodSource("createMalformedMessages")
        void closesOnlyTheLinkOfAMalformedMessageAndAppliesNoneOfIt(
                StationMessage.Builder message, String expectedError) {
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
                    .forEach(message ->
                            MutationFuzzer.fuzzDecoder(message.build().toByteArray(), this::sendOnNewLink));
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
    }
}
