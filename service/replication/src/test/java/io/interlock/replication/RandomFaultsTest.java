package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.storage.SimulatedStorage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded runs with random faults, followed by a liveness phase. {@link CommitHistory} checks safety throughout. Set
 * {@code -Dsimulation.seeds} and {@code -Dsimulation.firstSeed} for longer runs or to repeat one.
 */
class RandomFaultsTest {
    private static final int FAULT_COUNT = 60;

    private final Map<String, Map<String, byte[]>> diskImages = new TreeMap<>();
    private SimulatedLogCluster cluster;
    private RandomGenerator random;
    /** The guarantees assume at most one bad disk at a time. It stays bad until the cluster has converged. */
    private String badDiskId;

    private boolean isChangingMembership;
    private boolean hasShortFaults;
    private boolean isDemoting;
    private boolean hasLogOnlyVoter;

    static LongStream listSeeds() {
        return listSeeds(100);
    }

    static LongStream listFewSeeds() {
        return listSeeds(30);
    }

    private static LongStream listSeeds(long defaultCount) {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", defaultCount));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsOneHistoryAndResumesAfterHealing(long seed) {
        runSimulation(seed);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsOneHistoryWhileMembersAreRemovedAndAdded(long seed) {
        isChangingMembership = true;
        runSimulation(seed);
    }

    /** Most faults end during the election that they cause, and a read follows many commits at once. */
    @ParameterizedTest
    @MethodSource("listFewSeeds")
    void keepsOneHistoryAndLinearizableReadsThroughShortFaults(long seed) {
        hasShortFaults = true;
        isChangingMembership = seed % 7 == 6;
        runSimulation(seed);
    }

    @ParameterizedTest
    @MethodSource("listFewSeeds")
    void keepsOneHistoryWhileAbsentVotersAreDemoted(long seed) {
        isDemoting = true;
        isChangingMembership = seed % 4 == 3;
        hasShortFaults = seed % 4 == 2;
        runSimulation(seed);
    }

    /** Includes the checks that the voter sends no snapshot: a replica that installed one would lack the state. */
    @ParameterizedTest
    @MethodSource("listFewSeeds")
    void keepsOneHistoryWithALogOnlyVoter(long seed) {
        hasLogOnlyVoter = true;
        isDemoting = seed % 3 == 2;
        isChangingMembership = seed % 7 == 6;
        hasShortFaults = seed % 4 == 3;
        runSimulation(seed);
    }

    /** A replica returns with the disk before its last one, becomes a learner, and has the longest log when the voters restart. */
    @Test
    void recoversBesideAnEarlierDiskThatIsALearnerAgain() {
        keepsOneHistoryWithALogOnlyVoter(3_203_782);
    }

    /** A demotion reaches only a suspect voter and the demoted one, which has the longest log and cannot lead. */
    @Test
    void electsALeaderBesideAnUncommittedDemotion() {
        keepsOneHistoryWhileAbsentVotersAreDemoted(8_200_181);
    }

    @Test
    void repeatsTheExecutionOfASeed() {
        assertThat(new RandomFaultsTest().runSimulation(7)).isEqualTo(runSimulation(7));
    }

    private long runSimulation(long seed) {
        cluster = new SimulatedLogCluster(
                seed, isChangingMembership || isDemoting ? 5 : new int[] {3, 5, 3, 5, 4}[(int) (seed % 5)]);
        random = cluster.world.createRandom();
        if (hasLogOnlyVoter) {
            cluster.logOnlyIds.add("r" + random.nextInt(1, 4));
        }
        cluster.demotionDelay = isDemoting ? Duration.ofMillis(random.nextInt(5, 200)) : null;
        cluster.isExpectedFailure = message -> message.endsWith("Input/output error");
        cluster.snapshotIntervalEntries = random.nextInt(20, 400);
        cluster.snapshotBytes = random.nextInt(8) == 0 ? 100_000 : 100;
        cluster.installDurationNs = random.nextInt(100) * SimulatedLogCluster.MILLISECOND_NS;
        cluster.world.setLatency(50_000, random.nextBoolean() ? 500_000 : 10_000_000);
        if (hasShortFaults) {
            startWithFastSuspicion(seed % 3 == 2 && !isDemoting && !hasLogOnlyVoter);
        } else {
            cluster.startAll();
        }
        for (int i = 0; i < FAULT_COUNT; i++) {
            if (hasShortFaults && random.nextInt(4) > 0) {
                injectShortFault(cluster.findLeader()
                        .filter(leader -> random.nextInt(4) > 0)
                        .orElseGet(this::chooseReplica));
            } else {
                injectFault(chooseReplica());
            }
            if (isDemoting && random.nextInt(8) == 0) {
                loseTwoReplicas();
            }
            checkReadBarrier(chooseReplica());
            if (isChangingMembership) {
                requestMembership(random.nextBoolean() ? "r1" : "r2", random.nextBoolean());
            }
            cluster.runForMs(random.nextInt(random.nextBoolean() ? 20 : 400));
        }
        healAndConverge();
        return cluster.world.getEventCount();
    }

    private void loseTwoReplicas() {
        healAndConverge();
        for (SimulatedLogMember replica : List.of(chooseReplica(), chooseReplica())) {
            if (random.nextBoolean()) {
                cluster.crashReplica(replica.id);
            } else {
                cluster.isolateReplica(replica.id);
            }
        }
        cluster.runForMs(random.nextInt(400));
    }

    private void startWithFastSuspicion(boolean hasMixedReleases) {
        cluster.seedAddresses.keySet().stream()
                .filter(id -> hasMixedReleases && random.nextInt(3) == 0)
                .forEach(cluster.legacyIds::add);
        cluster.startAll().awaitFastSuspicion();
        cluster.commitListener = () -> {
            if (random.nextInt(4) == 0) {
                checkReadBarrier(chooseReplica());
            }
        };
    }

    private void injectShortFault(SimulatedLogMember replica) {
        long durationMs = random.nextInt(8, 120);
        if (random.nextBoolean()) {
            cluster.pauseReplica(replica, durationMs);
            return;
        }
        // Each direction of each link fails at its own time, so the survivors have different logs and acknowledgements.
        for (String otherId : cluster.replicas.keySet()) {
            cluster.world.schedule(
                    random.nextLong(20 * SimulatedLogCluster.MILLISECOND_NS),
                    () -> cluster.world.block(replica.id, otherId));
            cluster.world.schedule(
                    random.nextLong(20 * SimulatedLogCluster.MILLISECOND_NS),
                    () -> cluster.world.block(otherId, replica.id));
        }
        cluster.world.schedule((20 + durationMs) * SimulatedLogCluster.MILLISECOND_NS, cluster.world::heal);
    }

    private SimulatedLogMember chooseReplica() {
        SimulatedLogMember anyReplica =
                List.copyOf(cluster.replicas.values()).get(random.nextInt(cluster.replicas.size()));
        return random.nextInt(3) == 0 ? cluster.findLeader().orElse(anyReplica) : anyReplica;
    }

    private void injectFault(SimulatedLogMember replica) {
        SimulatedStorage disk = cluster.getDisk(replica.id);
        switch (random.nextInt(24)) {
            case 0 -> replica.process.kill();
            case 1 -> {
                replica.process.powerOff();
                disk.crash();
            }
            case 2 -> replica.process.pause();
            case 3 -> cluster.isolateReplica(replica.id);
            case 4, 5 -> cluster.world.block(replica.id, chooseReplica().id);
            case 6 -> disk.failAfterOperations(random.nextInt(30));
            case 7 -> disk.setMaxLatencyNs(random.nextInt(1, 150) * SimulatedLogCluster.MILLISECOND_NS);
            case 8 ->
                cluster.replicas
                        .keySet()
                        .forEach(id -> diskImages.put(id, cluster.getDisk(id).copyFiles()));
            case 9, 10 -> damageDisk(badDiskId == null ? replica.id : badDiskId);
            case 11 ->
                replica.process.execute(() -> {
                    var unused = replica.log.transferLeadership();
                });
            case 12 ->
                cluster.findLeader()
                        .ifPresent(leader -> leader.appendEntry(random.nextInt(4) == 0 ? 1_100_000 : 20_000));
            case 13 -> {
                cluster.crashAll();
                restartReplicas();
            }
            case 14 -> healAndConverge();
            case 15, 16, 17 -> cluster.world.heal();
            case 18, 19 -> cluster.replicas.values().forEach(paused -> paused.process.resume());
            default -> restartReplicas();
        }
    }

    private void requestMembership(String id, boolean isMember) {
        cluster.findLeader()
                .ifPresent(leader -> leader.process.execute(() -> {
                    var unused = isMember
                            ? leader.log.addMember(id, SimulatedLogCluster.formatAddress(id))
                            : leader.log.removeMember(id);
                }));
    }

    private void addRemovedMembers() {
        for (int attempt = 0; attempt < 20; attempt++) {
            cluster.waitUntil(() -> cluster.findLeader().isPresent());
            requestMembership(attempt % 2 == 0 ? "r1" : "r2", true);
            cluster.runForMs(100);
        }
    }

    private void damageDisk(String id) {
        badDiskId = id;
        cluster.crashReplica(id);
        switch (random.nextInt(4)) {
            case 0 -> cluster.getDisk(id).replaceFiles(Map.of());
            case 1 -> cluster.getDisk(id).corruptRandomBit();
            default -> cluster.getDisk(id).replaceFiles(diskImages.getOrDefault(id, Map.of()));
        }
        cluster.startReplica(id);
    }

    private void restartReplicas() {
        for (SimulatedLogMember replica : List.copyOf(cluster.replicas.values())) {
            if (!replica.process.isAlive() && random.nextInt(4) > 0) {
                if (replica.fatalError != null) {
                    cluster.getDisk(replica.id).crash();
                }
                cluster.startReplica(replica.id);
            }
        }
    }

    private void checkReadBarrier(SimulatedLogMember replica) {
        if (replica.isLogOnly) {
            return;
        }
        replica.process.execute(() -> {
            int committedCount = cluster.history.getEntryCount();
            var unused = replica.log.awaitReadBarrier().thenRun(() -> {
                int visibleCount = replica.entryCount;
                cluster.world.schedule(
                        0,
                        () -> assertThat(visibleCount)
                                .as("entries visible to a read")
                                .isGreaterThanOrEqualTo(committedCount));
            });
        });
    }

    private void healAndConverge() {
        cluster.world.heal();
        cluster.replicas.forEach((id, replica) -> {
            replica.process.resume();
            cluster.getDisk(id).clearFaults();
            cluster.getDisk(id).setMaxLatencyNs(SimulatedLogCluster.MILLISECOND_NS);
        });
        cluster.runForMs(1);
        while (cluster.listLiveReplicas().size() < cluster.replicas.size()) {
            restartReplicas();
        }
        if (isChangingMembership) {
            addRemovedMembers();
        }
        cluster.awaitConvergence();
        cluster.runForMs(500);
        cluster.awaitConvergence();
        badDiskId = null;
    }
}
