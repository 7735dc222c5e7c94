package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.interlock.core.api.Resource;
import io.interlock.core.api.RuleModes;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.generator.GridLoading;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.recording.FieldEvent;
import io.interlock.simulator.rtu.OutstationBehavior;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Active power from the simulated field to the replicated state, over all three protocols. */
class PowerSimulationTest {
    private static final ModelDefinition MODEL = GridLoading.addToModel(SimulatedCluster.MODEL);
    private static final PowerPoints POINTS = GridModel.compile(MODEL).getPowerPoints();

    /** The gateway's deadband, and the noise and resolution of the simulated meters. */
    private static final double TOLERANCE_IN_DEADBANDS = 1.45;

    /** The variants that change how old a reply can be, or which points it has. */
    private static final List<Set<OutstationBehavior>> BEHAVIORS = List.of(
            Set.of(OutstationBehavior.MIXED_POINT_TYPES),
            Set.of(OutstationBehavior.LAGGING_IMAGE),
            Set.of(OutstationBehavior.STATION_WIDE_CACHE),
            Set.of(OutstationBehavior.CACHED_REPLIES, OutstationBehavior.SHARED_QUEUE),
            Set.of(OutstationBehavior.READ_ONLY_VOLTAGES, OutstationBehavior.UNSOLICITED_EVENTS),
            Set.of(OutstationBehavior.LAGGING_IMAGE, OutstationBehavior.QUEUE_PER_CONNECTION),
            Set.of(OutstationBehavior.NO_POLL_TERMINATION, OutstationBehavior.SMALL_FRAGMENTS));

    @TempDir
    Path directory;

    /** Gives each point a new random value every few seconds. Every good reading of a decision was true in the 2 s before it. */
    private static final class PowerChecker implements PromiseChecker {
        private static final long MAX_AGE_NS = MILLISECONDS.toNanos(2_000) + FaultInjector.MAX_LATENCY_NS;

        final LongAdder goodCount;
        final SimulatedCluster cluster;
        final RandomGenerator random;
        final List<TreeMap<Long, Double>> valuesByPoint = IntStream.range(0, POINTS.size())
                .mapToObj(point -> new TreeMap<Long, Double>())
                .toList();
        boolean isStopped;

        PowerChecker(SimulatedCluster cluster, LongAdder goodCount) {
            this.cluster = cluster;
            this.goodCount = goodCount;
            random = cluster.world.createRandom();
            IntStream.range(0, POINTS.size()).forEach(this::changeValue);
        }

        void changeValue(int point) {
            if (isStopped) {
                return;
            }
            String id = POINTS.getIds().getId(point);
            TreeMap<Long, Double> values = valuesByPoint.get(point);
            values.putIfAbsent(0L, cluster.field.getPowerState(id).trueMw());
            double valueMw = random.nextInt(-1_000_000, 1_000_000) / 1000.0;
            values.put(cluster.world.getTimeNs(), valueMw);
            var unused = cluster.field.updatePower(id, new ControlMessages.PowerUpdate(valueMw, false));
            cluster.world.schedule(MILLISECONDS.toNanos(random.nextInt(50, 12_000)), () -> changeValue(point));
        }

        @Override
        public void checkFieldEvent(FieldEvent event, long timeNs) {}

        @Override
        public void checkReply(InterlockState state, Resource reply, long decidedNs) {
            for (int point = 0; !isStopped && point < POINTS.size(); point++) {
                double readingMw = state.getPowerReadings().getPowerMw(point);
                if (!Double.isNaN(readingMw)) {
                    goodCount.increment();
                    TreeMap<Long, Double> values = valuesByPoint.get(point);
                    double toleranceMw = TOLERANCE_IN_DEADBANDS * POINTS.getDeadbandMw(point);
                    long startNs = values.floorKey(Math.max(0, decidedNs - MAX_AGE_NS));
                    if (values.subMap(startNs, decidedNs + 1).values().stream()
                            .noneMatch(valueMw -> Math.abs(valueMw - readingMw) <= toleranceMw)) {
                        throw new AssertionError("%s read %s MW at %d ns, but its true values were %s"
                                .formatted(POINTS.getIds().getId(point), readingMw, decidedNs, values));
                    }
                }
            }
        }
    }

    private SimulatedCluster startCluster(long seed) {
        Map<String, Set<OutstationBehavior>> behaviors = Map.of(
                "A", BEHAVIORS.get((int) (seed % BEHAVIORS.size())),
                "B", BEHAVIORS.get((int) ((seed + 3) % BEHAVIORS.size())));
        Path pointList = directory.resolve(seed + ".csv");
        Iec104Field field = switch ((int) (seed % 3)) {
            case 0 -> Iec104Field.NONE;
            case 1 -> Iec104Field.create(MODEL, behaviors, pointList);
            default -> Iec104Field.createDnp3(MODEL, behaviors, pointList);
        };
        return new SimulatedCluster(seed, 3, RuleModes.DEFAULTS, field, null, MODEL);
    }

    private static void assertReadingsFollowTheField(SimulatedCluster cluster) {
        PowerReadings readings = cluster.log.getState().getPowerReadings();
        for (int point = 0; point < POINTS.size(); point++) {
            String id = POINTS.getIds().getId(point);
            assertThat(readings.getPowerMw(point))
                    .as("%s, %s", id, readings.getQuality(point))
                    .isCloseTo(
                            cluster.field.getPowerState(id).trueMw(),
                            within(TOLERANCE_IN_DEADBANDS * POINTS.getDeadbandMw(point)));
        }
    }

    /** 21 seeds cover every behavior in both protocols. */
    @Test
    void noFaultMakesAnOldValueLookFresh() {
        int seedCount = Integer.getInteger("simulation.seedCount", 21);
        LongAdder goodCount = new LongAdder();
        RandomFaultSimulationTest.runSeeds(seedCount, seed -> {
            SimulatedCluster cluster = startCluster(seed);
            PowerChecker checker = new PowerChecker(cluster, goodCount);
            cluster.addChecker(checker);
            SimulatedOperators operators = new SimulatedOperators(cluster);
            FaultInjector faults = new FaultInjector(cluster);
            cluster.runForMs(20_000);
            faults.repairAllFaults();
            operators.stop();
            checker.isStopped = true;
            cluster.field.applyScenario(new ControlMessages.ScenarioRequest(ControlMessages.Scenario.NORMAL, null));
            cluster.runForMs(10_000);
            cluster.waitUntilHealthy();
            cluster.runForMs(7_000);
            assertReadingsFollowTheField(cluster);
            SimulationRun.checkStates(cluster);
            return SimulationRun.summarizeRun(cluster, "");
        });
        assertThat(goodCount.sum()).isGreaterThan(100L * seedCount);
    }

    @Test
    void followsASwitchAndLogsNoNoise() {
        SimulatedCluster cluster = startCluster(0);
        cluster.runForMs(1_000);
        cluster.moveDevice("A.FEEDER", ControlMessages.Indication.OPEN);
        cluster.runForMs(400);
        assertReadingsFollowTheField(cluster);
        assertThat(cluster.log.getState().getPowerReadings().getPowerMw(POINTS.getLoadPoint(0)))
                .isZero();
        assertThat(cluster.log.getState().getPowerReadings().getPowerMw(POINTS.getLoadPoint(1)))
                .isPositive();

        int entryCount = cluster.log.getEntries().size();
        cluster.runForMs(10_000);
        assertThat(cluster.log.getEntries().stream()
                        .skip(entryCount)
                        .flatMap(entry -> entry.content() instanceof EntryContent.Power power
                                ? Stream.of(power)
                                : Stream.empty()))
                .hasSizeBetween(20, 90)
                .allMatch(power -> power.valuesKw().isEmpty());
    }

    @Test
    void cachedPowerIsAsOldAsTheEventBacklog() {
        Iec104Field field = Iec104Field.create(
                MODEL, Map.of("A", Set.of(OutstationBehavior.CACHED_REPLIES)), directory.resolve("points.csv"));
        SimulatedCluster cluster = new SimulatedCluster(1, 3, RuleModes.DEFAULTS, field, null, MODEL);
        // With a window of 12 frames, this limits the link to 40 frames a second.
        cluster.world.setRouteDelay((from, to) -> from.equals("A") || to.equals("A") ? MILLISECONDS.toNanos(150) : 0);
        cluster.runForMs(3_000);
        assertReadingsFollowTheField(cluster);

        for (int index = 0; index < 96; index++) {
            cluster.moveDevice(
                    "A.Q9", index % 2 == 0 ? ControlMessages.Indication.INTERMEDIATE : ControlMessages.Indication.OPEN);
            cluster.runForMs(1);
        }
        cluster.runForMs(2_500);
        assertThat(cluster.hasFreshLeader()).isTrue();
        assertThat(cluster.log.getState().getPowerReadings().getPowerMw(POINTS.getLoadPoint(0)))
                .isNaN();

        cluster.runForMs(15_000);
        assertReadingsFollowTheField(cluster);
    }

    @Test
    void staysFreshWhileEitherGatewayFails() {
        SimulatedCluster cluster = startCluster(0);
        for (String gateway : SimulatedCluster.GATEWAYS) {
            cluster.runForMs(3_000);
            cluster.getGatewayProcess(gateway).kill();
            for (int step = 0; step < 150; step++) {
                cluster.runForMs(20);
                assertReadingsFollowTheField(cluster);
            }
            cluster.startGateway(gateway);
        }
    }
}
