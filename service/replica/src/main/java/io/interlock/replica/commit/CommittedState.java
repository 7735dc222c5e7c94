package io.interlock.replica.commit;

import io.interlock.archive.ArchiveEntry;
import io.interlock.archive.History;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state after all committed entries, with the archive that belongs to it. Used on the state thread. */
public final class CommittedState {
    /** Keeps the copy of the state out of the backlog that an activation causes. */
    private static final long MODEL_SNAPSHOT_DELAY_MS = 1_000;

    private final ReplicaEnvironment environment;
    private final ModelCache models;
    private final PreloadedState preloaded;
    private final ArchiveWriter archiveWriter;
    private final RecordOverlay unwrittenRecords;
    private final List<CommitListener> listeners = new ArrayList<>();

    private final List<Consumer<EncodedEntry>> entryListeners = new ArrayList<>();
    private final LogTimeLowerBound logTimeBound = new LogTimeLowerBound();
    private InterlockState state;
    private long archivedVersion;
    private long snapshotDueLogTimeMs = Long.MAX_VALUE;
    private List<RestorePoint> restores = new ArrayList<>();
    private volatile UserDirectory publishedUsers;
    private volatile @Nullable GridModel publishedModel;
    private volatile int publishedFormatLevel = FormatLevel.OLDEST;

    public CommittedState(ReplicaEnvironment environment, PreloadedState preloaded) {
        this.preloaded = preloaded;
        this.environment = environment;
        models = environment.models();
        state = new InterlockState(models);
        publishedUsers = state.getUserDirectory();
        archiveWriter = new ArchiveWriter(environment.archive(), environment.history());
        unwrittenRecords = new RecordOverlay(archiveWriter);
    }

    public InterlockState getState() {
        return state;
    }

    /** Returns a lower bound on what the clock of the last committed term now reads, or 0. */
    public long getProvenLogTimeMs() {
        return logTimeBound.getTimeMs(state.getTerm(), environment.stateLoop().getMonotonicTimeNs());
    }

    public ModelCache getModels() {
        return models;
    }

    public ArchiveWriter getArchiveWriter() {
        return archiveWriter;
    }

    /** Returns a lookup that covers every committed entry. */
    public RecordLookup getRecords() {
        return unwrittenRecords;
    }

    /** Adds a {@code listener} for each entry that was applied. It runs before those of {@link #addListener}. */
    public void addEntryListener(Consumer<EncodedEntry> listener) {
        entryListeners.add(listener);
    }

    public void addListener(CommitListener listener) {
        listeners.add(listener);
    }

    /** Returns the committed format level. Thread-safe. */
    public int getPublishedFormatLevel() {
        return publishedFormatLevel;
    }

    /** Returns the committed users. Thread-safe. */
    public UserDirectory getPublishedUsers() {
        return publishedUsers;
    }

    /** Returns the active model, or null before the first snapshot is installed. Thread-safe. */
    public @Nullable GridModel getPublishedModel() {
        return publishedModel;
    }

    /** Applies one payload that was committed with {@code appendTerm}. */
    public void applyBatch(List<EncodedEntry> entries, long appendTerm) {
        for (EncodedEntry encoded : entries) {
            if (encoded.entry().content() instanceof EntryContent.Restore restore) {
                restores.add(
                        new RestorePoint(state.getVersion() + 1, encoded.entry().predecessorVersion() + 1, restore));
                archiveWriter.removeReplacedEntries(restores.getLast());
            }
        }
        for (EncodedEntry encoded : entries) {
            applyEntry(encoded, appendTerm);
        }
    }

    private void applyEntry(EncodedEntry encoded, long appendTerm) {
        Effects effects = state.applyEntry(encoded.entry(), appendTerm);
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
        archiveWriter.enqueueEntry(History.Item.ofEntry(version, encoded.bytes()), archiveEntry);
        unwrittenRecords.removeRecords(archiveWriter.getWrittenVersion());
        if (effects.modelChanged() || encoded.entry().content() instanceof EntryContent.Setups) {
            snapshotDueLogTimeMs = state.getLogTimeMs() + MODEL_SNAPSHOT_DELAY_MS;
        }
        if (effects.proposedModel() != null) {
            environment.backgroundExecutor().execute(state.createModelPreparation());
        }
        publishHandles();
        entryListeners.forEach(listener -> listener.accept(encoded));
        listeners.forEach(listener -> listener.onCommit(version, effects));
    }

    /** Returns true after a change of the model or of station setups, whose replay would delay a restart. */
    public boolean isSnapshotRequested() {
        return state.getLogTimeMs() >= snapshotDueLogTimeMs;
    }

    /** Encodes the state in the background, and makes the archive durable so that the log may be compacted. */
    public CompletableFuture<byte[]> takeSnapshot() {
        snapshotDueLogTimeMs = Long.MAX_VALUE;
        InterlockState copy = state.copy();
        long copyArchivedVersion = archivedVersion;
        List<RestorePoint> copyRestores = List.copyOf(restores);
        return CompletableFuture.supplyAsync(
                () -> {
                    ReplicaSnapshot snapshot = ReplicaSnapshot.captureState(copy, copyArchivedVersion, copyRestores);
                    archiveWriter.writeBacklog();
                    environment.history().offerCheckpoint(copy.getVersion(), copy.getLogTimeMs(), snapshot.state());
                    syncStores();
                    return BinaryCodec.encode(snapshot);
                },
                environment.backgroundExecutor());
    }

    /** Replaces the state, once {@code copier} has completed the archive up to the snapshot. */
    public CompletableFuture<Void> installSnapshot(byte[] bytes, ArchiveCopier copier) {
        ReplicaSnapshot snapshot = BinaryCodec.decode(bytes, ReplicaSnapshot.class);
        snapshot.restores().forEach(archiveWriter::removeReplacedEntries);
        return copier.copyArchive(snapshot.archivedVersion())
                .thenApplyAsync(ignored -> loadSnapshot(snapshot), environment.backgroundExecutor())
                .thenAcceptAsync(
                        restored -> {
                            state = restored;
                            archivedVersion = snapshot.archivedVersion();
                            restores = new ArrayList<>(snapshot.restores());
                            publishHandles();
                            listeners.forEach(listener -> listener.onSnapshotInstalled(restored.getVersion()));
                        },
                        environment.stateLoop());
    }

    private InterlockState loadSnapshot(ReplicaSnapshot snapshot) {
        InterlockState restored = preloaded.takeState(snapshot).orElseGet(() -> snapshot.restoreState(models));
        archiveWriter.writeBacklog();
        environment.history().addCheckpoint(restored.getVersion(), restored.getLogTimeMs(), snapshot.state());
        syncStores();
        return restored;
    }

    private void publishHandles() {
        publishedUsers = state.getUserDirectory();
        publishedModel = state.getModel();
        publishedFormatLevel = state.getFormatLevel();
    }

    private void syncStores() {
        environment.archive().sync();
        environment.history().sync();
    }
}
