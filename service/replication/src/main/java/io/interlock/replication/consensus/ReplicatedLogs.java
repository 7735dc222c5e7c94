package io.interlock.replication.consensus;

import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Snapshot;
import io.interlock.replication.storage.LogImport;
import io.interlock.replication.storage.LogWriter;
import io.interlock.replication.storage.SnapshotStore;
import io.interlock.replication.storage.Storage;
import io.interlock.replication.storage.StorageTask;
import io.interlock.replication.storage.StoredState;
import io.interlock.replication.storage.WriteBatch;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Creates replicated logs, and performs the administration that needs a stopped replica. */
public final class ReplicatedLogs {
    static final long BOOTSTRAP_INDEX = 1;
    private static final int BOOTSTRAP_TERM = 1;

    private ReplicatedLogs() {}

    /** Returns a log that is not started yet. On empty storage it joins an existing cluster, and never creates one. */
    public static ReplicatedLog create(ReplicationSettings settings, ReplicationEnvironment environment) {
        return new RaftReplicatedLog(settings, environment);
    }

    /**
     * Formats the empty {@code storage} of one of the first members of a cluster. Call it once for each of them, with
     * the same {@code incarnation}, {@code addresses} and {@code initialSnapshot}.
     *
     * @param incarnation positive, and greater than that of any cluster that this one replaces
     * @param addresses {@code host:port} by replica id
     * @param initialSnapshot the application's state at index 1, or null to start empty
     * @throws UncheckedIOException if {@code storage} fails, is in use or already holds a log
     */
    public static void bootstrap(
            Storage storage,
            String replicaId,
            long incarnation,
            Map<String, String> addresses,
            byte @Nullable [] initialSnapshot) {
        addresses.forEach(ReplicationSettings::checkMember);
        checkIncarnation(incarnation, HardState.NO_INCARNATION);
        if (!addresses.containsKey(replicaId)) {
            throw new IllegalArgumentException("replicaId " + replicaId + " is not one of " + addresses.keySet());
        }
        List<MemberId> voters = addresses.keySet().stream()
                .sorted()
                .map(id -> new MemberId(id, MemberId.INITIAL_DISK_ID))
                .toList();
        ClusterState cluster = new ClusterState(new Membership(voters, List.of()), addresses, Map.of());
        HardState hardState =
                new HardState(new MemberId(replicaId, MemberId.INITIAL_DISK_ID), incarnation, BOOTSTRAP_TERM, null);
        runLocked(storage, () -> {
            if (StoredState.readFrom(storage) != null) {
                throw new IOException(storage + " already holds a log");
            }
            new SnapshotStore(storage)
                    .saveSnapshot(new Snapshot(BOOTSTRAP_INDEX, BOOTSTRAP_TERM, cluster, new byte[0], initialSnapshot));
            StoredState.createEmpty(hardState).openWriter(storage).close();
        });
    }

    /**
     * Makes the stopped replica in {@code storage} the only voter of a new incarnation, which commits its whole log.
     * Entries that only other replicas hold are lost. The others rejoin by themselves once started with empty storage.
     *
     * @throws UncheckedIOException if {@code storage} fails, is in use or holds no valid log
     */
    public static void forceRecovery(Storage storage, long newIncarnation) {
        runLocked(storage, () -> {
            StoredState stored = readRecoverableState(storage);
            requireState(storage, stored);
            HardState hardState = stored.getHardState();
            checkIncarnation(newIncarnation, hardState.incarnation());
            int term = hardState.term() + 1;
            long index = stored.getLastPosition().index() + 1;
            WriteBatch batch = new WriteBatch();
            batch.addHardState(hardState.withIncarnation(newIncarnation).withVote(term, hardState.self()));
            batch.addEntry(new Entry(index, term, new Membership(List.of(hardState.self()), List.of())));
            try (LogWriter writer = stored.openWriter(storage)) {
                writer.writeBatch(batch);
            }
        });
    }

    /**
     * Extends the log of the stopped replica in {@code storage} with the later entries of the stopped log-only voter in {@code
     * voterStorage}, before {@link #forceRecovery}. With {@code isDryRun} it only reads them. Returns their size in bytes.
     *
     * @throws UncheckedIOException if a storage fails or is in use, or if the logs do not overlap
     */
    public static long importEntries(Storage storage, Storage voterStorage, boolean isDryRun) {
        long[] byteCount = new long[1];
        runLocked(
                storage,
                () -> runLocked(voterStorage, () -> {
                    StoredState stored = readRecoverableState(storage);
                    LogImport logImport = new LogImport(stored, readRecoverableState(voterStorage), voterStorage);
                    byteCount[0] = logImport.checkEntries();
                    if (!isDryRun && byteCount[0] > 0) {
                        try (LogWriter writer = stored.openWriter(storage)) {
                            logImport.writeEntries(writer);
                        }
                    }
                }));
        return byteCount[0];
    }

    /** Throws if {@code stored} has a state, on which a log-only voter may have relied when it deleted entries. */
    static void requireNoState(Storage storage, StoredState stored) throws IOException {
        if (stored.getSnapshot().index() > BOOTSTRAP_INDEX
                && stored.getSnapshot().applicationState() != null) {
            throw new IOException(
                    storage
                            + " holds the state of a full replica, which logOnly would discard; unset logOnly, or start with an empty data directory");
        }
    }

    /** Throws if {@code stored} is the log of a log-only voter, which lacks the state before its entries. */
    static void requireState(Storage storage, StoredState stored) throws IOException {
        if (stored.getSnapshot().index() > BOOTSTRAP_INDEX
                && stored.getSnapshot().applicationState() == null) {
            throw new IOException(
                    storage
                            + " holds the log of a log-only voter, which has no state; set logOnly, or start with an empty data directory");
        }
    }

    /** Returns what {@link #forceRecovery} would recover, and throws as that does. It changes no data. */
    public static StoredState inspectLog(Storage storage) {
        StoredState[] result = new StoredState[1];
        runLocked(storage, () -> result[0] = readRecoverableState(storage));
        return result[0];
    }

    /** Returns the incarnation of the log in {@code storage}, unless that is empty, corrupt or in use. */
    public static OptionalLong findIncarnation(Storage storage) {
        try {
            return OptionalLong.of(inspectLog(storage).getHardState().incarnation());
        } catch (UncheckedIOException failure) {
            return OptionalLong.empty(); // Opening the log reports it.
        }
    }

    /** Returns the application state of the newest snapshot, or null. It takes no lock, so use the result only as a hint. */
    public static byte @Nullable [] peekSnapshot(Storage storage) {
        try {
            return new SnapshotStore(storage).loadSnapshot().applicationState();
        } catch (IOException | CorruptDataException failure) {
            return null; // Opening the log reports it.
        }
    }

    private static StoredState readRecoverableState(Storage storage) throws IOException {
        StoredState stored = StoredState.readFrom(storage);
        if (stored == null || stored.getSnapshot().index() == 0) {
            throw new IOException(storage + " holds no log to recover from");
        }
        return stored;
    }

    private static void checkIncarnation(long incarnation, long previousIncarnation) {
        if (incarnation <= previousIncarnation) {
            throw new IllegalArgumentException(
                    "incarnation must be greater than " + previousIncarnation + ", but is " + incarnation);
        }
    }

    private static void runLocked(Storage storage, StorageTask task) {
        try (Closeable unused = storage.acquireLock()) {
            task.run();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure.getMessage(), failure);
        } catch (CorruptDataException corruption) {
            throw new UncheckedIOException(
                    "the log in " + storage + " is corrupt: " + corruption.getMessage(), new IOException(corruption));
        }
    }
}
