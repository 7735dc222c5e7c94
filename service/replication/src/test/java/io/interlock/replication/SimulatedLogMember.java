package io.interlock.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.peer.LegacyNetwork;
import io.interlock.replication.storage.SimulatedStorage;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import io.interlock.transport.simulation.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One process of a {@link SimulatedLogCluster}. Its application state is the count and hash of the entries so far. */
final class SimulatedLogMember implements LogListener {
    final String id;
    final SimulatedProcess process;

    /** A log-only member ignores payloads, and never appends. */
    final boolean isLogOnly;

    /** The tasks of the application loop while it hangs, or null. */
    List<Runnable> blockedTasks;

    /** The share of a core that the application loop uses. */
    int applicationCpuPercent;

    final ReplicatedLog log;
    final List<byte[]> messages = new ArrayList<>();
    final List<ElectionCause> electionCauses = new ArrayList<>();
    private final SimulatedLogCluster cluster;

    int entryCount;
    long stateHash;
    byte[] lastPayload;
    /** The term in which this replica may append, or 0. */
    long leaderTerm;

    int installCount;
    boolean isLeaderChecked = true;
    boolean isBackgroundHung;
    String fatalError;
    RuntimeException applyFailure;

    private int nextSequence;
    private boolean isInstalling;
    private boolean isTakingSnapshot;

    SimulatedLogMember(SimulatedLogCluster cluster, ReplicationSettings settings, SimulatedStorage disk) {
        this.cluster = cluster;
        id = settings.replicaId();
        isLogOnly = settings.isLogOnly();
        process = cluster.world.startProcess(id);
        Network network = process.createNetwork(new Identity(Identity.Role.REPLICA, id));
        Executor diskExecutor = disk.createExecutor(process);
        log = ReplicatedLogs.create(
                settings,
                new ReplicationEnvironment(
                        process,
                        this::executeInApplication,
                        () -> cluster.world.getTimeNs() * applicationCpuPercent / 100,
                        diskExecutor,
                        task -> diskExecutor.execute(isBackgroundHung ? () -> {} : task),
                        cluster.legacyIds.contains(id) ? new LegacyNetwork(network) : network,
                        disk,
                        cluster.world.createRandom()));
        log.start(this);
    }

    private void executeInApplication(Runnable task) {
        if (blockedTasks == null) {
            process.execute(task);
        } else {
            blockedTasks.add(task);
        }
    }

    boolean isReady() {
        return process.isAlive() && log.getStatus().isReady();
    }

    boolean isClean() {
        return isReady() && log.getStatus().detail().isEmpty();
    }

    /** Appends a payload of {@code sizeBytes} that names its term and its position in that term. */
    byte[] appendEntry(int sizeBytes) {
        byte[] payload = new byte[sizeBytes];
        new SplittableRandom(nextSequence).nextBytes(payload);
        ByteBuffer.wrap(payload).putLong(leaderTerm).putInt(nextSequence++);
        log.append(leaderTerm, payload);
        return payload;
    }

    @Override
    public void onCommit(long index, long term, byte[] payload) {
        if (applyFailure != null) {
            throw applyFailure;
        }
        if (isLogOnly) {
            return;
        }
        assertThat(isInstalling).isFalse();
        lastPayload = payload;
        stateHash = 31 * stateHash + index + Arrays.hashCode(payload);
        boolean isFirstCommit = entryCount == cluster.history.getEntryCount();
        cluster.history.checkCommit(entryCount++, term, payload, stateHash);
        if (isFirstCommit) {
            cluster.commitListener.run();
        }
    }

    @Override
    public void onLeaderChange(long term, String leaderId) {
        leaderTerm = 0;
    }

    @Override
    public void onElection(ElectionCause cause) {
        electionCauses.add(cause);
    }

    @Override
    public void onLeaderReady(long term) {
        if (isLeaderChecked) {
            cluster.history.checkLeader(term);
        }
        leaderTerm = isLogOnly ? 0 : term;
        nextSequence = 0;
    }

    @Override
    public CompletableFuture<byte[]> takeSnapshot(long index) {
        assertThat(isTakingSnapshot).isFalse();
        isTakingSnapshot = true;
        byte[] state = ByteBuffer.allocate(cluster.snapshotBytes)
                .putInt(entryCount)
                .putLong(stateHash)
                .array();
        return CompletableFuture.supplyAsync(
                () -> {
                    isTakingSnapshot = false;
                    return state;
                },
                task -> process.schedule(cluster.snapshotDurationNs, task));
    }

    @Override
    public CompletableFuture<Void> installSnapshot(long index, byte[] snapshot) {
        isInstalling = true;
        return CompletableFuture.runAsync(
                () -> {
                    ByteBuffer state = ByteBuffer.wrap(snapshot);
                    entryCount = state.getInt();
                    stateHash = state.getLong();
                    installCount++;
                    isInstalling = false;
                },
                task -> process.schedule(cluster.installDurationNs, task));
    }

    @Override
    public void onMessage(String senderId, byte[] payload) {
        messages.add(payload);
    }

    @Override
    public void onFatalError(String message, Throwable cause) {
        if (!cluster.isExpectedFailure.test(message)) {
            throw new AssertionError(id + " stopped: " + message, cause);
        }
        fatalError = message;
        process.kill();
    }
}
