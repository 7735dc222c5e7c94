package io.interlock.replication.consensus;

import io.interlock.replication.ElectionCause;
import io.interlock.replication.LogListener;
import io.interlock.replication.model.ChunkedPayload;
import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.CommittedEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls the {@link LogListener} on the application loop. Its methods are thread-safe, and its state belongs to that
 * loop. Entries wait here while the application installs a snapshot, so consensus never waits for the application.
 */
final class ApplicationDriver {
    /**
     * A restart replays the entries after the last snapshot, at about 25 MB/s. Snapshots are therefore taken more often
     * than compaction needs them, as long as they stay small against the entries between them.
     */
    private static final long MIN_SNAPSHOT_INTERVAL_BYTES = 12 << 20;

    private static final long ENTRY_BYTES_PER_SNAPSHOT_BYTE = 8;

    /** A slowly growing log gets a snapshot after fewer bytes, as long as snapshots average at most 200 KB/s. */
    private static final long MIN_EARLY_SNAPSHOT_INTERVAL_BYTES = 2 << 20;

    private static final long EARLY_INTERVAL_NS_PER_SNAPSHOT_BYTE = 5_000;

    /** A long replay yields the loop after this many entries, so that its timers and sockets stay alive. */
    private static final int MAX_ENTRIES_PER_TASK = 64;

    private final Executor loop;
    private final LongSupplier clockNs;
    private final LogListener listener;
    private final FailureHandler failures;
    private final BiConsumer<Snapshot, Runnable> snapshotSaver;
    private final Deque<Runnable> pendingSteps = new ArrayDeque<>();
    private final NavigableMap<Long, List<CompletableFuture<Void>>> readBarriers = new TreeMap<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final AtomicLong stalledTicks = new AtomicLong();
    private ChunkedPayload partialEntry = new ChunkedPayload();
    private int appliedTerm;
    /** The term that this replica leads and has not announced yet, or 0. */
    private int unannouncedLeaderTerm;

    private long bytesSinceSnapshot;
    private long snapshotSizeBytes;
    private long snapshotTimeNs;
    private boolean isYielding;
    private boolean isSnapshotDue;
    private boolean isTakingSnapshot;
    private volatile boolean isInstalling;
    private volatile long appliedIndex;
    private volatile ClusterState appliedCluster = Snapshot.EMPTY.cluster();

    /** Creates a driver. {@code snapshotSaver} stores a snapshot and then runs the callback, on any thread. */
    ApplicationDriver(
            Executor loop,
            LongSupplier clockNs,
            LogListener listener,
            FailureHandler failures,
            BiConsumer<Snapshot, Runnable> snapshotSaver) {
        this.loop = task -> loop.execute(() -> failures.runGuarded("the application failed", task));
        this.clockNs = clockNs;
        this.listener = listener;
        this.failures = failures;
        this.snapshotSaver = snapshotSaver;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    ClusterState getAppliedCluster() {
        return appliedCluster;
    }

    boolean isInstalling() {
        return isInstalling;
    }

    /** Counts a tick, and submits a task that resets the count, unless one is pending. Returns whether one is. */
    boolean probeLoop() {
        boolean isPending = stalledTicks.getAndIncrement() > 0;
        if (!isPending) {
            loop.execute(() -> stalledTicks.set(0));
        }
        return isPending;
    }

    boolean isStalled() {
        return stalledTicks.get() >= Ticks.APPLICATION_TIMEOUT;
    }

    /** Returns the size of the committed entries that the application has not processed. */
    long getBacklogBytes() {
        return backlogBytes.get();
    }

    void deliverEntries(List<CommittedEntry> entries) {
        backlogBytes.addAndGet(sumBytes(entries));
        enqueueStep(() -> applyEntries(entries));
    }

    void deliverSnapshot(Snapshot snapshot) {
        enqueueStep(() -> {
            byte[] state = snapshot.applicationState();
            isInstalling = true;
            snapshotTimeNs = clockNs.getAsLong();
            bytesSinceSnapshot = 0;
            snapshotSizeBytes = state == null ? 0 : state.length;
            CompletableFuture<Void> installation = state == null
                    ? CompletableFuture.completedFuture(null)
                    : listener.installSnapshot(snapshot.index(), state);
            runAfter(
                    installation,
                    "cannot install the snapshot at index " + snapshot.index(),
                    ignored -> completeInstallation(snapshot));
        });
    }

    void deliverLeaderChange(int term, @Nullable String leaderId, boolean isLeader) {
        loop.execute(() -> {
            unannouncedLeaderTerm = isLeader ? term : 0;
            listener.onLeaderChange(term, leaderId);
        });
    }

    void deliverElection(ElectionCause cause) {
        loop.execute(() -> listener.onElection(cause));
    }

    /** Reports that every entry before the first one of {@code term}, which this replica leads, has been delivered. */
    void deliverCompleteLog(int term) {
        enqueueStep(() -> announceLeadership(term));
    }

    void deliverMessage(String senderId, ChunkedPayload payload) {
        backlogBytes.addAndGet(payload.getSizeBytes());
        loop.execute(() -> {
            backlogBytes.addAndGet(-payload.getSizeBytes());
            listener.onMessage(senderId, payload.joinChunks());
        });
    }

    /** Completes {@code barrier} once the application has processed {@code index}. */
    void completeWhenApplied(long index, CompletableFuture<Void> barrier) {
        loop.execute(() -> {
            readBarriers.computeIfAbsent(index, key -> new ArrayList<>()).add(barrier);
            completeReadBarriers();
        });
    }

    private void enqueueStep(Runnable step) {
        loop.execute(() -> {
            pendingSteps.add(step);
            runPendingSteps();
        });
    }

    private void runPendingSteps() {
        while (!isInstalling && !isYielding && !pendingSteps.isEmpty()) {
            pendingSteps.remove().run();
        }
        completeReadBarriers();
    }

    private void applyEntries(List<CommittedEntry> entries) {
        List<CommittedEntry> slice = entries.subList(0, Math.min(entries.size(), MAX_ENTRIES_PER_TASK));
        slice.forEach(this::applyEntry);
        backlogBytes.addAndGet(-sumBytes(slice));
        if (slice.size() < entries.size()) {
            pendingSteps.addFirst(() -> applyEntries(entries.subList(slice.size(), entries.size())));
            isYielding = true;
            loop.execute(() -> {
                isYielding = false;
                runPendingSteps();
            });
        }
    }

    private void applyEntry(CommittedEntry committed) {
        Entry entry = committed.entry();
        if (entry.term() != appliedTerm) {
            partialEntry = new ChunkedPayload(); // The previous leader did not commit the remaining fragments.
        }
        if (entry.operation() instanceof Operation.Data data) {
            applyFragment(entry, data);
        }
        setApplied(entry.index(), entry.term(), committed.cluster());
        bytesSinceSnapshot += entry.estimateBytes();
        isSnapshotDue |= committed.isSnapshotDue() || listener.isSnapshotRequested() || hasSnapshotIntervalEnded();
        takeSnapshotIfDue();
        announceLeadership(entry.term());
    }

    private void announceLeadership(int term) {
        if (term == unannouncedLeaderTerm) {
            unannouncedLeaderTerm = 0;
            listener.onLeaderReady(term);
        }
    }

    private boolean hasSnapshotIntervalEnded() {
        return bytesSinceSnapshot
                        >= Math.max(MIN_SNAPSHOT_INTERVAL_BYTES, ENTRY_BYTES_PER_SNAPSHOT_BYTE * snapshotSizeBytes)
                || (bytesSinceSnapshot >= MIN_EARLY_SNAPSHOT_INTERVAL_BYTES
                        && clockNs.getAsLong() - snapshotTimeNs
                                >= EARLY_INTERVAL_NS_PER_SNAPSHOT_BYTE * snapshotSizeBytes);
    }

    private void applyFragment(Entry entry, Operation.Data data) {

        partialEntry.addChunk(data.bytes());
        if (data.isLastFragment()) {
            byte[] payload = partialEntry.joinChunks();
            partialEntry = new ChunkedPayload();
            listener.onCommit(entry.index(), entry.term(), payload);
        }
    }

    private void completeInstallation(Snapshot snapshot) {
        partialEntry = new ChunkedPayload();
        partialEntry.addChunk(snapshot.partialEntry());
        setApplied(snapshot.index(), snapshot.term(), snapshot.cluster());
        isSnapshotDue = false;
        isInstalling = false;
        runPendingSteps();
    }

    private void setApplied(long index, int term, ClusterState cluster) {
        appliedIndex = index;
        appliedTerm = term;
        appliedCluster = cluster;
    }

    private void takeSnapshotIfDue() {
        if (!isSnapshotDue || isTakingSnapshot || isInstalling) {
            return;
        }
        isSnapshotDue = false;
        isTakingSnapshot = true;
        snapshotTimeNs = clockNs.getAsLong();
        bytesSinceSnapshot = 0;
        Snapshot header = new Snapshot(appliedIndex, appliedTerm, appliedCluster, partialEntry.joinChunks(), null);
        runAfter(listener.takeSnapshot(header.index()), "cannot take a snapshot at index " + header.index(), state -> {
            snapshotSizeBytes = state.length;
            snapshotSaver.accept(header.withApplicationState(state), () -> loop.execute(this::onSnapshotSaved));
        });
    }

    private void onSnapshotSaved() {
        isTakingSnapshot = false;
        takeSnapshotIfDue();
    }

    private void completeReadBarriers() {
        while (!isInstalling && !readBarriers.isEmpty() && readBarriers.firstKey() <= appliedIndex) {
            readBarriers.pollFirstEntry().getValue().forEach(barrier -> barrier.complete(null));
        }
    }

    private <T> void runAfter(CompletableFuture<T> future, String failureMessage, Consumer<T> continuation) {
        var unused = future.whenComplete((value, failure) -> {
            if (failure == null) {
                loop.execute(() -> continuation.accept(value));
            } else {
                failures.reportFailure(failureMessage, failure);
            }
        });
    }

    private static long sumBytes(List<CommittedEntry> entries) {
        long byteCount = 0;
        for (CommittedEntry committed : entries) {
            byteCount += committed.entry().estimateBytes();
        }
        return byteCount;
    }
}
