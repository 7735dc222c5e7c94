package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Movement;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.Action;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the recorded movements with trips and recloses around one fault. Both gateways receive the events of A, B has a single active
 * connection, and C uses the station link.
 */
class MovementSimulationTest {
    private static final int SEED_COUNT = 12;

    @TempDir
    Path directory;

    enum Fault {
        KILL_GATEWAY,
        PAUSE_GATEWAY,
        CUT_STATION_LINKS,
        CUT_UPLINKS,
        PAUSE_REPLICAS,
        KILL_LEADER_AND_GATEWAY
    }

    @ParameterizedTest
    @EnumSource
    void recordsEachMovementOnce(Fault fault) {
        assertThat(LongStream.rangeClosed(1, SEED_COUNT).boxed()).allSatisfy(seed -> runSeed(seed, fault));
    }

    /** The owner has lost the station, and the leader is killed before the takeover. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void recordsATripThatOnlyTheStandbyHasReceived(long seed) {
        SimulatedCluster cluster = createCluster(seed);
        cluster.runForMs(3_000);
        tripFeeders(cluster);
        cluster.runForMs(8_000);
        cluster.world.partition(
                cluster.log.getState().getStationLinks().getFirst().activeGateway(), "A");
        tripFeeders(cluster);
        cluster.runForMs(700);
        assertThat(listActions(cluster, "A")).hasSize(2);
        cluster.group.findLeader().orElseThrow().getProcess().kill();
        cluster.runForMs(10_000);
        assertThat(listActions(cluster, "A")).containsExactly(Action.OPEN, Action.CLOSE, Action.OPEN, Action.CLOSE);
    }

    /** The cache hides the trip from the polls, and the successor starts before the new leader has sent it the event. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void recordsATripThatIsUnconfirmedWhenItsGatewayFailsWithTheLeader(long seed) {
        SimulatedCluster cluster = createCluster(seed);
        cluster.runForMs(8_000);
        cluster.moveDevice("B.FEEDER", ControlMessages.Indication.OPEN);
        cluster.runForMs(700);
        cluster.getGatewayProcess(
                        cluster.log.getState().getStationLinks().get(1).activeGateway())
                .kill();
        cluster.runForMs(seed * 10);
        cluster.group.findLeader().orElseThrow().getProcess().kill();
        cluster.runForMs(3_000);
        cluster.moveDevice("B.FEEDER", ControlMessages.Indication.CLOSED);
        cluster.runForMs(10_000);

        assertThat(listActions(cluster, "B")).containsExactly(Action.OPEN, Action.CLOSE);
    }

    /** Only one gateway reaches the station, and it reaches no replica. Neither station repeats the events. */
    @ParameterizedTest
    @CsvSource({"A, false", "A, true", "C, false", "C, true"})
    void recordsATripThatOnlyAnIsolatedGatewayHasReceived(String station, boolean isGatewayKilled) {
        SimulatedCluster cluster = createCluster(1);
        cluster.runForMs(3_000);
        cluster.world.partition("g2", station);
        cluster.runForMs(30_000);
        cluster.group.getReplicas().forEach(replica -> cluster.world.partition("g1", replica.getId()));
        cluster.moveDevice(station + ".FEEDER", ControlMessages.Indication.OPEN);
        cluster.runForMs(500);
        cluster.moveDevice(station + ".FEEDER", ControlMessages.Indication.CLOSED);
        cluster.runForMs(1_000);
        assertThat(listActions(cluster, station)).isEmpty();
        if (isGatewayKilled) {
            cluster.getGatewayProcess("g1").kill();
            cluster.startGateway("g1");
        }
        cluster.world.healWithBackoff();
        cluster.runForMs(20_000);
        assertThat(cluster.hasFreshLeader()).isTrue();

        assertThat(listActions(cluster, station)).containsExactly(Action.OPEN, Action.CLOSE);
        assertThat(cluster.getGatewayDisk("g1").copyFiles().keySet()).noneMatch(name -> name.startsWith("reports-"));
    }

    private static List<Action> listActions(SimulatedCluster cluster, String station) {
        return cluster.log.listChanges(Movement.class).stream()
                .filter(movement -> movement.station().equals(station))
                .map(Movement::action)
                .toList();
    }

    private SimulatedCluster createCluster(long seed) {
        return new SimulatedCluster(
                seed,
                3,
                RuleModes.DEFAULTS,
                Iec104Field.create(
                        Map.of("A", Set.of(), "B", Set.of(OutstationBehavior.STATION_WIDE_CACHE)),
                        directory.resolve("points.csv")));
    }

    private void runSeed(long seed, Fault fault) {
        SimulatedCluster cluster = createCluster(seed);
        cluster.runForMs(3_000);
        tripFeeders(cluster);
        cluster.runForMs(8_000);
        Runnable repair = injectFault(cluster, fault, SimulatedCluster.GATEWAYS.get((int) seed % 2));
        cluster.runForMs(cluster.world.createRandom().nextInt(1_500));
        tripFeeders(cluster);
        cluster.runForMs(seed % 3 == 0 ? 8_000 : 3_000);
        repair.run();
        cluster.runForMs(20_000);

        for (String station : SimulatedCluster.STATIONS) {
            assertThat(listActions(cluster, station))
                    .as("the movements at %s", station)
                    .containsExactly(Action.OPEN, Action.CLOSE, Action.OPEN, Action.CLOSE);
        }
    }

    private static void tripFeeders(SimulatedCluster cluster) {
        for (String station : SimulatedCluster.STATIONS) {
            cluster.moveDevice(station + ".FEEDER", ControlMessages.Indication.OPEN);
            cluster.world.schedule(
                    MILLISECONDS.toNanos(cluster.world.createRandom().nextBoolean() ? 20 : 500),
                    () -> cluster.moveDevice(station + ".FEEDER", ControlMessages.Indication.CLOSED));
        }
    }

    /** Returns the repair. */
    private static Runnable injectFault(SimulatedCluster cluster, Fault fault, String gateway) {
        List<SimulatedReplica> replicas = cluster.group.getReplicas();
        return switch (fault) {
            case KILL_GATEWAY -> {
                cluster.getGatewayProcess(gateway).kill();
                yield () -> cluster.startGateway(gateway);
            }
            case PAUSE_GATEWAY -> {
                cluster.getGatewayProcess(gateway).pause();
                yield cluster.getGatewayProcess(gateway)::resume;
            }
            case CUT_STATION_LINKS -> {
                SimulatedCluster.STATIONS.forEach(station -> cluster.world.partition(gateway, station));
                yield cluster.world::healWithBackoff;
            }
            case CUT_UPLINKS -> {
                for (SimulatedReplica replica : replicas) {
                    SimulatedCluster.GATEWAYS.forEach(id -> cluster.world.partition(id, replica.getId()));
                }
                yield cluster.world::healWithBackoff;
            }
            case PAUSE_REPLICAS -> {
                replicas.forEach(replica -> replica.getProcess().pause());
                yield () -> replicas.forEach(replica -> replica.getProcess().resume());
            }
            case KILL_LEADER_AND_GATEWAY -> {
                cluster.group.findLeader().orElseThrow().getProcess().kill();
                yield injectFault(cluster, Fault.KILL_GATEWAY, gateway);
            }
        };
    }
}
