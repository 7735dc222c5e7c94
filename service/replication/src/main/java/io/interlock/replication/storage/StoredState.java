package io.interlock.replication.storage;

import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.EntryRange;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Snapshot;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica finds in its storage when it starts. The caller must hold the lock of the storage. */
public final class StoredState {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredState.class);

    private final HardState hardState;
    private final Snapshot snapshot;
    private final List<Entry> entries;
    private final List<Segment> segments;

    private StoredState(HardState hardState, Snapshot snapshot, List<Entry> entries, List<Segment> segments) {
        // A snapshot is written independently of the log, so it can be durable before its term is.
        this.hardState = hardState.term() < snapshot.term() ? hardState.withVote(snapshot.term(), null) : hardState;
        this.snapshot = snapshot;
        this.entries = entries;
        this.segments = segments;
    }

    public static StoredState createEmpty(HardState hardState) {
        return new StoredState(hardState, Snapshot.EMPTY, List.of(), List.of());
    }

    /**
     * Returns the content of {@code storage}, or null if it holds no log.
     *
     * @throws CorruptDataException if a file is damaged or missing
     */
    public static @Nullable StoredState readFrom(Storage storage) throws IOException {
        Snapshot snapshot = new SnapshotStore(storage).loadSnapshot();
        LogReader reader = new LogReader(snapshot);
        reader.readSegments(storage);
        HardState hardState = reader.getHardState();
        if (hardState == null && snapshot.index() > 0) {
            throw new CorruptDataException("the snapshot at index " + snapshot.index() + " has no log segment");
        }
        return hardState == null
                ? null
                : new StoredState(hardState, snapshot, reader.getEntries(), reader.getSegments());
    }

    /**
     * Returns the content of {@code storage}. If it is empty or corrupt, returns the empty state of {@code newMember};
     * corrupt files are kept under other names.
     */
    public static StoredState recoverFrom(Storage storage, MemberId newMember) throws IOException {
        StoredState stored = null;
        try {
            stored = readFrom(storage);
        } catch (CorruptDataException corruption) {
            String prefix = FileNames.QUARANTINE_PREFIX + Long.toHexString(newMember.diskId()) + "-";
            LOGGER.error(
                    "The log in {} is corrupt: {}. Renaming its files to {}* and rejoining as a new member",
                    storage,
                    corruption.getMessage(),
                    prefix);
            quarantineFiles(storage, prefix);
        }
        if (stored == null) {
            return createEmpty(new HardState(newMember, HardState.NO_INCARNATION, 0, null));
        }
        String ownerId = stored.hardState.self().replicaId();
        if (!ownerId.equals(newMember.replicaId())) {
            throw new IOException("the log belongs to replica " + ownerId + ", not to " + newMember.replicaId());
        }
        return stored;
    }

    public LogWriter openWriter(Storage storage) throws IOException {
        LogWriter writer = new LogWriter(storage, segments, hardState);
        if (entries.isEmpty() && !segments.isEmpty()) {
            // Entries of a replaced history must not become the predecessors of the next ones.
            WriteBatch batch = new WriteBatch();
            batch.addTruncation(0);
            writer.writeBatch(batch);
        }
        return writer;
    }

    public HardState getHardState() {
        return hardState;
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    public LogPosition getLastPosition() {
        return getRange().getLastPosition();
    }

    public EntryRange getRange() {
        return new EntryRange(snapshot.getPosition(), entries);
    }

    /** Returns the consecutive entries that follow the snapshot. */
    public List<Entry> getEntries() {
        return entries;
    }

    /** Renames the segments last: if a crash interrupts this, segments without a snapshot are corrupt again. */
    private static void quarantineFiles(Storage storage, String quarantinePrefix) throws IOException {
        for (String prefix : List.of(FileNames.RETAINED_PREFIX, FileNames.SNAPSHOT_PREFIX, FileNames.SEGMENT_PREFIX)) {
            for (String name : storage.listFiles(prefix)) {
                storage.renameFile(name, quarantinePrefix + name);
            }
        }
    }
}
