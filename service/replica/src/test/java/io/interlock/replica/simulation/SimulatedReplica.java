package io.interlock.replica.simulation;

import io.interlock.archive.Archive;
import io.interlock.archive.BackupFile;
import io.interlock.archive.History;
import io.interlock.archive.store.MemoryStore;
import io.interlock.core.state.ModelCache;
import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaSettings;
import io.interlock.replica.node.LogOnlyVoter;
import io.interlock.replica.node.Replica;
import io.interlock.replica.tracing.RequestTracer;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A machine with a disk, on which the production replica and its log run in simulated processes. */
public final class SimulatedReplica {
    /** Small, so that short runs compact the log and install snapshots. */
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 100;

    private final SimulatedWorld world;
    private final String id;
    private final Map<String, String> peerAddresses;
    private final List<LogObserver> observers;
    private final SimulatedStorage logStorage;

    private final MeterRegistry meterRegistry = new SimpleMeterRegistry();

    private MemoryStore archiveStore = new MemoryStore();
    private MemoryStore historyStore = new MemoryStore();
    private Supplier<Archive> archiveOpener = () -> new Archive(archiveStore);
    private SimulatedProcess process;
    private ReplicaEnvironment environment;
    private Replica replica;
    private PausableExecutor worker;
    private long decisionDurationMs;
    private final boolean isLogOnly;
    private ReplicatedLog log;
    private LogOnlyVoter.DiskSpace diskSpace = new LogOnlyVoter.DiskSpace(100L << 30, 100L << 30);

    SimulatedReplica(
            SimulatedWorld world,
            String id,
            boolean isLogOnly,
            Map<String, String> peerAddresses,
            List<LogObserver> observers) {
        this.world = world;
        this.id = id;
        this.isLogOnly = isLogOnly;
        this.peerAddresses = peerAddresses;
        this.observers = observers;
        logStorage = new SimulatedStorage(world.createRandom().nextLong());
    }

    public static String formatPeerAddress(String replicaId) {
        return replicaId + ":1";
    }

    public String getId() {
        return id;
    }

    public String getGatewayAddress() {
        return id + ":2";
    }

    public SimulatedProcess getProcess() {
        return process;
    }

    /** Returns the one thread of all workers, which check commands and verify decisions. */
    public PausableExecutor getWorker() {
        return worker;
    }

    public SimulatedStorage getLogStorage() {
        return logStorage;
    }

    public ReplicaService getService() {
        return replica.getService();
    }

    public ReplicatedLog getLog() {
        return log;
    }

    public long countDecisionAttempts() {
        return meterRegistry.get("interlock.sequencer.decision").timer().count();
    }

    public Archive getArchive() {
        return environment.archive();
    }

    /** Replaces the simulated archive from the next start on. The caller closes the archives. */
    public void setArchiveOpener(Supplier<Archive> opener) {
        archiveOpener = opener;
    }

    /** Returns a counter, summed over all processes of this machine. */
    public long getCount(String counterName) {
        return (long) meterRegistry.get(counterName).counter().count();
    }

    /** Sets the time that passes on each read of the wall clock, which the leader reads once for each input. */
    public void setDecisionDurationMs(long durationMs) {
        decisionDurationMs = durationMs;
    }

    public boolean isReady() {
        return process.isAlive()
                && (isLogOnly
                        ? log.getStatus().isReady()
                        : getService().getStatus().ready());
    }

    /** Only a log-only voter reads it. */
    public void setUsableDiskBytes(long byteCount) {
        diskSpace = new LogOnlyVoter.DiskSpace(byteCount, diskSpace.totalBytes());
    }

    /** Starts a process, unless one is running. Its wall clock is wrong by up to a day. */
    public void start() {
        if (process != null && process.isAlive()) {
            return;
        }
        process = world.startProcess(id);
        worker = new PausableExecutor(process);
        Network network = process.createNetwork(new Identity(Identity.Role.REPLICA, id));
        Executor diskExecutor = logStorage.createExecutor(process);
        RandomGenerator random = world.createRandom();
        long wallOffsetMs =
                1_800_000_000_000L + random.nextLong(Duration.ofDays(1).toMillis());
        log = ReplicatedLogs.create(
                new ReplicationSettings(
                        id,
                        formatPeerAddress(id),
                        peerAddresses,
                        ReplicationSettings.DEFAULT_LEADER_TIMEOUT_MS,
                        SNAPSHOT_INTERVAL_ENTRIES,
                        false,
                        isLogOnly),
                new ReplicationEnvironment(
                        process, process, () -> 0, diskExecutor, diskExecutor, network, logStorage, random));
        if (isLogOnly) {
            LogOnlyVoter.start(log, process, random.nextLong(), () -> diskSpace, this::reportFatalError);
            return;
        }
        Archive archive = archiveOpener.get();
        environment = new ReplicaEnvironment(
                process,
                process,
                diskExecutor,
                process,
                diskExecutor,
                diskExecutor,
                diskExecutor,
                List.of(worker, worker, worker),
                network,
                new ObservedLog(process, log, observers),
                archive,
                new History(historyStore, Duration.ofHours(1), Long.MAX_VALUE),
                new ModelCache(archive.getModelStore()::loadModel),
                () -> {
                    process.advanceClock(Duration.ofMillis(decisionDurationMs).toNanos());
                    return Instant.ofEpochMilli(wallOffsetMs).plusNanos(world.getTimeNs());
                },
                random,
                meterRegistry,
                new RequestTracer(meterRegistry, process::getMonotonicTimeNs),
                this::reportFatalError);
        replica = Replica.start(ReplicaSettings.of(id, getGatewayAddress()), environment);
    }

    private void reportFatalError(String message, Throwable cause) {
        world.schedule(0, () -> {
            throw new AssertionError(id + " stopped: " + message, cause);
        });
    }

    /** Starts a process whose warm-up never ends. */
    public void startWarmingUp() {
        start();
        replica.setWarmingUp(true);
    }

    public void startVerifyingArchive(CompletableFuture<Void> verification) {
        start();
        replica.trackArchiveVerification(verification);
    }

    public void cutPower() {
        process.powerOff();
        logStorage.crash();
        archiveStore.discardUnsyncedWrites();
        historyStore.discardUnsyncedWrites();
    }

    public void wipeDisk() {
        logStorage.replaceFiles(Map.of());
        archiveStore = new MemoryStore();
        historyStore = new MemoryStore();
    }

    void bootstrapLog(long incarnation, byte[] snapshot) {
        ReplicatedLogs.bootstrap(logStorage, id, incarnation, peerAddresses, snapshot);
    }

    /** Replaces the disk with the content of {@code backup}, and returns the snapshot in it. */
    public byte[] restoreBackup(long incarnation, byte[] backup) {
        wipeDisk();
        byte[] snapshot = BackupFile.read(new ByteArrayInputStream(backup), new Archive(archiveStore));
        bootstrapLog(incarnation, snapshot);
        return snapshot;
    }
}
