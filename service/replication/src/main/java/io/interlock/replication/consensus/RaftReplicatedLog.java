package io.interlock.replication.consensus;

import io.interlock.replication.LogListener;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationException;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.ReplicationStatus;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.Hints;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Operation;
import io.interlock.replication.storage.HintFile;
import io.interlock.replication.storage.OpenStorage;
import io.interlock.replication.storage.RetainedEntryStore;
import io.interlock.replication.storage.SnapshotStore;
import io.interlock.replication.storage.Storage;
import io.interlock.replication.storage.StorageTask;
import io.interlock.replication.storage.StoredState;
import io.interlock.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a replica, and the hand-off of the application's calls to its {@link ConsensusNode}. */
public final class RaftReplicatedLog implements ReplicatedLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplicatedLog.class);

    private final ReplicationSettings settings;
    private final ReplicationEnvironment environment;
    private final EventLoop loop;
    private final FailureHandler failures = new FailureHandler(this::onFailure);
    private final CompletableFuture<Void> storageReleased = new CompletableFuture<>();
    /** The incomplete results of requests. Belongs to the application loop. */
    private final Set<CompletableFuture<Void>> pendingResults = new LinkedHashSet<>();

    private volatile @Nullable LogListener listener;
    private volatile @Nullable ConsensusNode node;
    private volatile boolean isLeaderTimeoutExtended;
    private volatile long demotionDelayNs = Long.MAX_VALUE;
    private volatile String inactiveDetail = "reading the stored log";
    private @Nullable OpenStorage storage;
    private boolean isOpeningStorage;

    public RaftReplicatedLog(ReplicationSettings settings, ReplicationEnvironment environment) {
        this.settings = settings;
        this.environment = environment;
        this.loop = environment.consensusLoop();
    }

    @Override
    public void start(LogListener newListener) {
        listener = newListener;
        loop.execute(() -> failures.runGuarded("cannot start the replica", () -> {
            MemberId newMember =
                    new MemberId(settings.replicaId(), environment.random().nextLong(1, Long.MAX_VALUE));
            isOpeningStorage = true;
            StorageTask.submit(
                    environment.logExecutor(), this::onOpenFailure, () -> openStorage(newMember, newListener));
        }));
    }

    @Override
    public void append(long term, byte[] payload) {
        checkPayloadSize(payload);
        List<Operation.Data> fragments = Operation.Data.splitPayload(payload);
        submitToNode(target -> target.appendFragments(term, fragments));
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return submitRequest(ConsensusNode::awaitReadBarrier);
    }

    @Override
    public void sendMessage(String replicaId, byte[] payload) {
        checkPayloadSize(payload);
        submitToNode(target -> target.sendPayload(replicaId, payload));
    }

    @Override
    public long getReceivedChunkCount() {
        ConsensusNode runningNode = node;
        return runningNode == null ? 0 : runningNode.getReceivedChunkCount();
    }

    @Override
    public ReplicationStatus getStatus() {
        ConsensusNode runningNode = node;
        if (runningNode != null && !failures.isStopped()) {
            return runningNode.getStatus();
        }
        ReplicationStatus.Role role =
                failures.isStopped() ? ReplicationStatus.Role.STOPPED : ReplicationStatus.Role.SUSPECT;
        long incarnation = runningNode == null
                ? HardState.NO_INCARNATION
                : runningNode.getStatus().incarnation();
        return new ReplicationStatus(
                settings.replicaId(), incarnation, role, 0, null, false, inactiveDetail, 0, 0, 0, 0, 0, List.of());
    }

    @Override
    public CompletableFuture<Void> addMember(String replicaId, String address) {
        return submitRequest((target, result) -> {
            checkMember(replicaId, address);
            target.changeMember(new Operation.SetAddress(replicaId, address), result);
        });
    }

    @Override
    public CompletableFuture<Void> removeMember(String replicaId) {
        return submitRequest((target, result) -> target.changeMember(new Operation.SetAddress(replicaId, ""), result));
    }

    @Override
    public CompletableFuture<Void> transferLeadershipTo(@Nullable String successorId) {
        return submitRequest((target, result) -> target.transferLeadership(successorId, result));
    }

    @Override
    public CompletableFuture<Void> stop() {
        if (failures.markStopped()) {
            shutDown("the replica has stopped");
        }
        return storageReleased.copy();
    }

    @Override
    public void setLeaderTimeoutExtended(boolean isExtended) {
        isLeaderTimeoutExtended = isExtended;
    }

    @Override
    public void enableDemotion(Duration delay) {
        demotionDelayNs = delay.toNanos();
    }

    @Override
    public void setStorageFull(boolean isFull) {
        submitToNode(target -> target.setStorageFull(isFull));
    }

    private void openStorage(MemberId newMember, LogListener newListener) throws IOException {
        Storage files = environment.storage();
        Closeable lock = files.acquireLock();
        try {
            StoredState stored = StoredState.recoverFrom(files, newMember);
            if (settings.isLogOnly()) {
                ReplicatedLogs.requireNoState(files, stored);
            } else {
                ReplicatedLogs.requireState(files, stored);
            }
            HintFile hintFile = new HintFile(files);
            Hints hints = hintFile.loadHints(stored.getHardState().incarnation());
            OpenStorage opened = new OpenStorage(
                    lock, stored.openWriter(files), new SnapshotStore(files), new RetainedEntryStore(files), hintFile);
            loop.execute(() -> startNode(stored, hints, opened, newListener));
        } catch (IOException | RuntimeException failure) {
            lock.close();
            throw failure;
        }
    }

    private void onOpenFailure(Throwable failure) {
        failures.reportFailure("cannot open the log in " + environment.storage(), failure);
        storageReleased.complete(null);
    }

    private void startNode(StoredState stored, Hints hints, OpenStorage opened, LogListener newListener) {
        storage = opened;
        isOpeningStorage = false;
        if (failures.isStopped()) {
            releaseResources();
        }
        failures.runGuarded("cannot start the replica", () -> {
            ConsensusNode newNode = new ConsensusNode(
                    settings,
                    environment,
                    stored,
                    opened,
                    newListener,
                    failures,
                    () -> isLeaderTimeoutExtended,
                    () -> demotionDelayNs);
            node = newNode;
            newNode.start(stored, hints);
        });
    }

    private void onFailure(String message, Throwable cause) {
        LOGGER.error("Replica {} stops: {}", settings.replicaId(), message, cause);
        shutDown(message);
        environment
                .applicationLoop()
                .execute(() -> Objects.requireNonNull(listener).onFatalError(message, cause));
    }

    private void shutDown(String reason) {
        inactiveDetail = reason;
        loop.execute(this::releaseResources);
        environment
                .applicationLoop()
                .execute(() -> List.copyOf(pendingResults)
                        .forEach(result -> result.completeExceptionally(createInactiveException())));
    }

    private void releaseResources() {
        if (node != null) {
            node.stop();
        }
        OpenStorage opened = storage;
        if (opened != null) {
            StorageTask.submit(environment.logExecutor(), storageReleased::completeExceptionally, () -> {
                opened.close();
                storageReleased.complete(null);
            });
        } else if (!isOpeningStorage) {
            storageReleased.complete(null);
        }
    }

    private void submitToNode(Consumer<ConsensusNode> action) {
        ConsensusNode target = node;
        if (target != null) {
            loop.execute(() -> target.handleEvent(() -> action.accept(target)));
        }
    }

    /** Runs {@code request}, which completes its future on any thread, or throws {@link ReplicationException}. */
    private CompletableFuture<Void> submitRequest(BiConsumer<ConsensusNode, CompletableFuture<Void>> request) {
        if (node == null || failures.isStopped()) {
            return CompletableFuture.failedFuture(createInactiveException());
        }
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        CompletableFuture<Void> result = new CompletableFuture<>();
        pendingResults.add(result);
        var unused = outcome.whenCompleteAsync(
                (value, failure) -> completeResult(result, failure), environment.applicationLoop());
        submitToNode(target -> {
            try {
                request.accept(target, outcome);
            } catch (ReplicationException failure) {
                outcome.completeExceptionally(failure);
            }
        });
        return result;
    }

    @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
    private void completeResult(CompletableFuture<Void> result, @Nullable Throwable failure) {
        pendingResults.remove(result);
        if (failure == null) {
            result.complete(null);
        } else {
            result.completeExceptionally(failure);
        }
    }

    private ReplicationException createInactiveException() {
        return new ReplicationException(ReplicationException.Kind.UNAVAILABLE, inactiveDetail);
    }

    private static void checkMember(String replicaId, String address) {
        try {
            ReplicationSettings.checkMember(replicaId, address);
        } catch (IllegalArgumentException invalid) {
            throw new ReplicationException(
                    ReplicationException.Kind.INVALID_REQUEST, String.valueOf(invalid.getMessage()));
        }
    }

    private static void checkPayloadSize(byte[] payload) {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "payload has " + payload.length + " bytes, but the limit is " + MAX_PAYLOAD_BYTES);
        }
    }
}
