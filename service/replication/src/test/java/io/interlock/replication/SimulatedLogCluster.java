package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.transport.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replicas r1 to rN on a seeded network and seeded disks. Whichever replica believes that it leads keeps appending. */
final class SimulatedLogCluster {
    static final long MILLISECOND_NS = 1_000_000;
    static final int RECOVERY_TIMEOUT_MS = 5_000;

    final SimulatedWorld world;
    final CommitHistory history = new CommitHistory();
    final Map<String, SimulatedLogMember> replicas = new TreeMap<>();
    private final Map<String, SimulatedStorage> disks = new TreeMap<>();
    final Map<String, String> seedAddresses = new TreeMap<>();

    int leaderTimeoutMs = ReplicationSettings.DEFAULT_LEADER_TIMEOUT_MS;
    int snapshotIntervalEntries = 200;
    int snapshotBytes = 100;
    long snapshotDurationNs = 5 * MILLISECOND_NS;
    long installDurationNs = 5 * MILLISECOND_NS;
    /** The number of entries appended every 5 ms. */
    int loadBatchSize = 1;

    /** Null disables demotion. */
    Duration demotionDelay;

    /** The replicas that start with the wire format of release 4.0.0. */
    final Set<String> legacyIds = new HashSet<>();

    /** The replicas that start as log-only voters. */
    final Set<String> logOnlyIds = new HashSet<>();

    /** Called when any replica has applied an entry that none had applied before. */
    Runnable commitListener = () -> {};

    Predicate<String> isExpectedFailure = message -> false;

    SimulatedLogCluster(long seed, int replicaCount) {
        world = new SimulatedWorld(seed);
        IntStream.rangeClosed(1, replicaCount)
                .forEach(number -> seedAddresses.put("r" + number, formatAddress("r" + number)));
        seedAddresses.keySet().forEach(id -> ReplicatedLogs.bootstrap(getDisk(id), id, 1, seedAddresses, null));
    }

    static String formatAddress(String id) {
        return id + ":7000";
    }

    SimulatedStorage getDisk(String id) {
        return disks.computeIfAbsent(
                id, key -> new SimulatedStorage(world.createRandom().nextLong()));
    }

    /** Starts the initial members and waits until they are ready. */
    SimulatedLogCluster startAll() {
        seedAddresses.keySet().forEach(this::startReplica);
        awaitConvergence();
        return this;
    }

    SimulatedLogMember startReplica(String id) {
        return startReplica(id, formatAddress(id));
    }

    SimulatedLogMember startReplica(String id, String address) {
        Map<String, String> seeds = new TreeMap<>(seedAddresses);
        seeds.put(id, address);
        var settings = new ReplicationSettings(
                id, address, seeds, leaderTimeoutMs, snapshotIntervalEntries, false, logOnlyIds.contains(id));
        SimulatedLogMember replica = new SimulatedLogMember(this, settings, getDisk(id));
        replicas.put(id, replica);
        if (demotionDelay != null) {
            replica.log.enableDemotion(demotionDelay);
        }
        replica.process.schedulePeriodically(5 * MILLISECOND_NS, () -> {
            for (int i = 0; i < loadBatchSize && replica.leaderTerm > 0; i++) {
                replica.appendEntry(40);
            }
        });
        return replica;
    }

    /** Kills the process of {@code id} and drops its unsynced writes. */
    void crashReplica(String id) {
        replicas.get(id).process.kill();
        getDisk(id).crash();
    }

    void crashAll() {
        replicas.keySet().forEach(this::crashReplica);
    }

    /** Waits until the open sessions have been observed for long enough to get the shortest timeout. */
    SimulatedLogCluster awaitFastSuspicion() {
        world.runFor((Ticks.GAP_OBSERVATION_FAST_TICKS + 1) * Ticks.computeFastPeriodNs(leaderTimeoutMs));
        return this;
    }

    /** Pauses {@code replica}, as a collector or a host without a free core does. */
    void pauseReplica(SimulatedLogMember replica, long durationMs) {
        replica.process.pause();
        world.schedule(durationMs * MILLISECOND_NS, replica.process::resume);
    }

    /** Returns the voter's files that hold compacted entries. */
    long countRetainedFiles(String id) {
        return getDisk(id).copyFiles().keySet().stream()
                .filter(name -> name.startsWith("retained-"))
                .count();
    }

    void isolateReplica(String id) {
        replicas.keySet().forEach(otherId -> world.partition(id, otherId));
    }

    List<SimulatedLogMember> listLiveReplicas() {
        return replicas.values().stream()
                .filter(replica -> replica.process.isAlive())
                .toList();
    }

    Optional<SimulatedLogMember> findLeader() {
        return listLiveReplicas().stream()
                .filter(replica -> replica.leaderTerm > 0)
                .max(Comparator.comparingLong(replica -> replica.leaderTerm));
    }

    SimulatedLogMember getLeader() {
        return findLeader().orElseThrow();
    }

    List<SimulatedLogMember> listFollowers() {
        return listLiveReplicas().stream()
                .filter(replica -> replica.leaderTerm == 0)
                .toList();
    }

    void runForMs(long durationMs) {
        world.runFor(durationMs * MILLISECOND_NS);
    }

    /** Runs until {@code condition} holds, and returns the simulated milliseconds that this took. */
    long waitUntil(BooleanSupplier condition) {
        long startNs = world.getTimeNs();
        assertThat(world.runUntil(condition, RECOVERY_TIMEOUT_MS * MILLISECOND_NS))
                .as(() -> "condition, with "
                        + listLiveReplicas().stream()
                                .map(replica -> "\n" + replica.log.getStatus())
                                .toList())
                .isTrue();
        assertThat(world.getFrameErrors()).isEmpty();
        return (world.getTimeNs() - startNs) / MILLISECOND_NS;
    }

    /** Waits until every live replica is ready and has applied an entry that is not committed yet. */
    long awaitConvergence() {
        int entryCount = history.getEntryCount();
        return waitUntil(() -> listLiveReplicas().stream()
                .allMatch(replica -> replica.isReady() && (replica.isLogOnly || replica.entryCount > entryCount)));
    }

    void awaitSuccess(CompletableFuture<Void> request) {
        waitUntil(request::isDone);
        request.join();
    }

    ReplicationException awaitFailure(CompletableFuture<Void> request) {
        waitUntil(request::isDone);
        return (ReplicationException) request.exceptionNow();
    }

    /** Requires an idle cluster. Passes if there is no leader. */
    void assertNoLeaderLacksCommits() {
        findLeader().ifPresent(leader -> assertThat(leader.entryCount).isEqualTo(history.getEntryCount()));
    }

    void assertNoProgress() {
        runForMs(50);
        int entryCount = history.getEntryCount();
        runForMs(RECOVERY_TIMEOUT_MS);
        assertThat(history.getEntryCount()).isEqualTo(entryCount);
        assertThat(findLeader()).isEmpty();
        assertThat(listLiveReplicas()).noneMatch(SimulatedLogMember::isReady);
    }
}
