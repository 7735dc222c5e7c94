package io.interlock.replica.commit;

import static java.util.Objects.requireNonNull;

import io.interlock.archive.ArchiveEntry;
import io.interlock.archive.History;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.UserDirectory;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.replica.CommitListener;
import io.interlock.replica.ReplicaEnvironment;
import io.interlock.replica.archiving.ArchiveCopier;
import io.interlock.replica.archiving.ArchiveWriter;
import io.interlock.replica.archiving.RecordLookup;
import io.interlock.replica.archiving.RecordOverlay;
import io.interlock.replica.archiving.RestorePoint;
import io.interlock.replica.clock.LogTimeLowerBound;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The state after all committed entries, with the archive that belongs to it. A follower applies the entries here, and the
 * leader passes the versions that it has already computed. It has its own thread, so that neither that nor a query delays
 * a decision. Entries, listeners and the tasks of {@link #execute} run there, in order. Any thread may call the methods,
 * unless they say otherwise.
 */
public final class CommittedState implements Executor {
    /** Keeps the encoding of the state out of the backlog that an activation causes. */
    private static final long MODEL_SNAPSHOT_DELAY_MS = 1_000;

    private final ReplicaEnvironment environment;
    private final ModelCache models;
    private final PreloadedState preloaded;
    private final ArchiveWriter archiveWriter;
    private final RecordOverlay unwrittenRecords;
    private final List<CommitListener> listeners = new ArrayList<>();

    private final List<ObjIntConsumer<AppliedEntry>> entryListeners = new ArrayList<>();
    private final List<Runnable> payloadListeners = new ArrayList<>();
    private final TaskBacklog backlog;
    private final ActivationPreparer activationPreparer;
    private final AtomicReference<StateSummary> summary;
    private final LogTimeLowerBound logTimeBound = new LogTimeLowerBound();
    private final StateWriter writer;
    private final InterlockState state;
    private long archivedVersion;
    private long snapshotDueLogTimeMs = Long.MAX_VALUE;
    private List<RestorePoint> restores = new ArrayList<>();
    private volatile StateVersion appliedVersion;
    private volatile StateSummary appliedSummary;
    private volatile boolean isSnapshotRequested;

    public CommittedState(ReplicaEnvironment environment, PreloadedState preloaded) {
        this.preloaded = preloaded;
        this.environment = environment;
        models = environment.models();
        state = new InterlockState(models);
        writer = new StateWriter(state);
        appliedVersion = writer.getVersion();
        appliedSummary = StateSummary.of(state);
        summary = new AtomicReference<>(appliedSummary);
        backlog = new TaskBacklog(
                environment.committedExecutor(),
                error -> environment.fatalErrorHandler().accept("cannot apply the committed log", error));
        activationPreparer = new ActivationPreparer(models, environment.modelExecutor());
        archiveWriter = new ArchiveWriter(environment.archive(), environment.history());
        unwrittenRecords = new RecordOverlay(archiveWriter);
    }

    /** Returns the state, which only listeners and the tasks of {@link #execute} may use. */
    public InterlockState getState() {
        return state;
    }

    /** Runs {@code task} on a state with every entry that was added before. It must not throw. */
    @Override
    public void execute(Runnable task) {
        backlog.addTask(task, 0);
    }

    /** Blocks until every entry that was added is applied. */
    public void awaitEntries() {
        backlog.runAndWait(() -> {});
    }

    /** Returns the version after the last applied entry. After {@link #awaitEntries}, it has every entry that was added. */
    public StateVersion getAppliedVersion() {
        return appliedVersion;
    }

    /** Describes the newest committed version that is known. On a leader, it may not be applied yet. */
    public StateSummary getSummary() {
        return requireNonNull(summary.get());
    }

    /** Describes the version up to which {@link #getRecords} is complete. */
    public StateSummary getAppliedSummary() {
        return appliedSummary;
    }

    /** Returns a lower bound on what the clock of the last committed term now reads, or 0. Call {@link #awaitEntries} first. */
    public long getProvenLogTimeMs() {
        return logTimeBound.getTimeMs(
                appliedSummary.term(), environment.stateLoop().getMonotonicTimeNs());
    }

    public ModelCache getModels() {
        return models;
    }

    public ArchiveWriter getArchiveWriter() {
        return archiveWriter;
    }

    /** Returns a lookup that covers every applied entry. */
    public RecordLookup getRecords() {
        return unwrittenRecords;
    }

    /** Adds a {@code listener} for each entry that was applied, and its size in bytes. It runs before those of {@link #addListener}. */
    public void addEntryListener(ObjIntConsumer<AppliedEntry> listener) {
        entryListeners.add(listener);
    }

    public void addListener(CommitListener listener) {
        listeners.add(listener);
    }

    /** Returns the committed format level. */
    public int getPublishedFormatLevel() {
        return getSummary().formatLevel();
    }

    /** Returns the committed users. */
    public UserDirectory getPublishedUsers() {
        return getSummary().users();
    }

    /** Returns the active model, or null before the first snapshot is installed. */
    public @Nullable GridModel getPublishedModel() {
        return getSummary().model();
    }

    /** Adds a {@code listener} that runs after the last entry of each payload. */
    public void addPayloadListener(Runnable listener) {
        payloadListeners.add(listener);
    }

    /** Adds a payload that was committed with {@code appendTerm}. Blocks only if the backlog is too long. */
    public void addPayload(byte[] payload, long appendTerm) {
        backlog.addTask(() -> applyPayload(payload, appendTerm), payload.length);
    }

    /**
     * As {@link #addPayload}, for the leader, which has the {@code results} of its {@code entries}, and publishes the
     * {@code lastSummary} at once.
     */
    public void addOwnEntries(
            List<EncodedEntry> entries, List<AppliedEntry> results, int payloadBytes, StateSummary lastSummary) {
        publishSummary(lastSummary);
        backlog.addTask(() -> commitBatch(entries, index -> adoptResult(results.get(index))), payloadBytes);
    }

    private void applyPayload(byte[] payload, long appendTerm) {
        List<EncodedEntry> entries = EncodedEntry.decodeBatch(payload);
        commitBatch(entries, index -> writer.applyEntry(entries.get(index).entry(), appendTerm));
    }

    /** Only a result that continues the committed state equals what the followers compute. */
    private AppliedEntry adoptResult(AppliedEntry result) {
        if (!result.predecessor().equals(writer.getVersion())) {
            throw new IllegalStateException(
                    "The leader's entry on version " + result.predecessor().getNumber()
                            + " was not applied to the committed state, which has version " + state.getVersion());
        }
        writer.moveToVersion(result.successor());
        return result;
    }

    /** {@code advanceState} takes the index of the next one of {@code entries}. */
    private void commitBatch(List<EncodedEntry> entries, IntFunction<AppliedEntry> advanceState) {
        for (EncodedEntry encoded : entries) {
            if (encoded.entry().content() instanceof EntryContent.Restore restore) {
                restores.add(
                        new RestorePoint(state.getVersion() + 1, encoded.entry().predecessorVersion() + 1, restore));
                archiveWriter.removeReplacedEntries(restores.getLast());
            }
        }
        for (int index = 0; index < entries.size(); index++) {
            publishEntry(entries.get(index), advanceState.apply(index));
        }
        appliedSummary = StateSummary.of(state);
        publishSummary(appliedSummary);
        payloadListeners.forEach(Runnable::run);
    }

    private void publishEntry(EncodedEntry encoded, AppliedEntry applied) {
        Effects effects = applied.effects();
        if (!effects.applied()) {
            return;
        }
        logTimeBound.recordEntry(
                state.getTerm(), state.getLogTimeMs(), environment.stateLoop().getMonotonicTimeNs());
        long version = state.getVersion();
        ArchiveEntry archiveEntry = ArchiveEntry.create(encoded.entry(), effects);
        if (archiveEntry != null) {
            archivedVersion = version;
            unwrittenRecords.addRecords(version, effects);
        }
        archiveWriter.enqueueEntry(
                History.Item.ofEntry(version, encoded.bytes()), encoded.entry().wallTimeMs(), archiveEntry);
        if (effects.proposedModel() != null) {
            // From now on, any thread may load the model's chunks.
            archiveWriter.writeBacklog();
        }
        unwrittenRecords.removeRecords(archiveWriter.getWrittenVersion());
        if (effects.modelChanged() || encoded.entry().content() instanceof EntryContent.Setups) {
            snapshotDueLogTimeMs = state.getLogTimeMs() + MODEL_SNAPSHOT_DELAY_MS;
        }
        if (state.getLogTimeMs() >= snapshotDueLogTimeMs) {
            snapshotDueLogTimeMs = Long.MAX_VALUE;
            isSnapshotRequested = true;
        }
        activationPreparer.handleEntry(applied, state);
        appliedVersion = applied.successor();
        entryListeners.forEach(listener -> listener.accept(applied, encoded.bytes().length));
        listeners.forEach(listener -> listener.onCommit(version, effects));
    }

    /** Returns true after a change of the model or of station setups, whose replay would delay a restart. */
    public boolean isSnapshotRequested() {
        return isSnapshotRequested;
    }

    /** Encodes the state in the background, and makes the archive durable so that the log may be compacted. */
    public CompletableFuture<byte[]> takeSnapshot() {
        isSnapshotRequested = false;
        return CompletableFuture.completedFuture(null).thenComposeAsync(ignored -> captureSnapshot(), this);
    }

    /** As {@link #takeSnapshot}, for a task of {@link #execute}, and of exactly the version that this task sees. */
    public CompletableFuture<byte[]> captureSnapshot() {
        isSnapshotRequested = false;
        snapshotDueLogTimeMs = Long.MAX_VALUE;
        StateVersion version = appliedVersion;
        long capturedArchivedVersion = archivedVersion;
        List<RestorePoint> capturedRestores = List.copyOf(restores);
        return CompletableFuture.supplyAsync(
                () -> {
                    InterlockState captured = version.openState();
                    ReplicaSnapshot snapshot =
                            ReplicaSnapshot.captureState(captured, capturedArchivedVersion, capturedRestores);
                    archiveWriter.writeBacklog();
                    environment
                            .history()
                            .offerCheckpoint(captured.getVersion(), captured.getLogTimeMs(), snapshot.state());
                    syncStores();
                    return BinaryCodec.encode(snapshot);
                },
                environment.backgroundExecutor());
    }

    /** Replaces the state, once {@code copier} has completed the archive up to the snapshot. */
    public CompletableFuture<Void> installSnapshot(byte[] bytes, ArchiveCopier copier) {
        awaitEntries();
        ReplicaSnapshot snapshot = BinaryCodec.decode(bytes, ReplicaSnapshot.class);
        snapshot.restores().forEach(archiveWriter::removeReplacedEntries);
        return copier.copyArchive(snapshot.archivedVersion(), snapshot.restores())
                .thenApplyAsync(ignored -> loadSnapshot(snapshot), environment.backgroundExecutor())
                .thenAcceptAsync(
                        restored -> {
                            appliedVersion = restored.publishVersion();
                            writer.moveToVersion(appliedVersion);
                            archivedVersion = snapshot.archivedVersion();
                            restores = new ArrayList<>(snapshot.restores());
                            appliedSummary = StateSummary.of(restored);
                            summary.set(appliedSummary);
                            listeners.forEach(listener -> listener.onSnapshotInstalled(restored.getVersion()));
                        },
                        this);
    }

    private InterlockState loadSnapshot(ReplicaSnapshot snapshot) {
        InterlockState restored = preloaded.takeState(snapshot).orElseGet(() -> snapshot.restoreState(models));
        archiveWriter.writeBacklog();
        environment.history().addCheckpoint(restored.getVersion(), restored.getLogTimeMs(), snapshot.state());
        syncStores();
        return restored;
    }

    private void publishSummary(StateSummary candidate) {
        summary.accumulateAndGet(candidate, (current, next) -> next.version() > current.version() ? next : current);
    }

    private void syncStores() {
        environment.archive().sync();
        environment.history().sync();
    }
}
