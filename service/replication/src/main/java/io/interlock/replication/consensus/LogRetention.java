package io.interlock.replication.consensus;

import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.EntryRange;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.raft.CommittedEntry;
import io.interlock.replication.storage.RetainedEntryStore;
import io.interlock.replication.storage.StorageTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A log-only voter has no state that could replace an entry. It therefore keeps each committed entry until a majority of the
 * configured members, all with a state, has a snapshot that covers it. See journal/log-only-voter.md.
 */
final class LogRetention {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRetention.class);

    private final RetainedEntryStore store;
    private final PeerNetwork network;
    private final Quorums quorums;
    private final Executor consensusLoop;
    private final Consumer<StorageTask> background;
    private final Map<Peer, Long> snapshotIndexByPeer = new HashMap<>();

    /** The committed entries that are only in the segments of the log. */
    private EntryRange unsavedEntries;

    private long releasedIndex;
    private boolean isDeleting;

    LogRetention(
            RetainedEntryStore store,
            LogPosition snapshotPosition,
            PeerNetwork network,
            Quorums quorums,
            Executor consensusLoop,
            Consumer<StorageTask> background) {
        this.store = store;
        this.network = network;
        this.quorums = quorums;
        this.consensusLoop = consensusLoop;
        this.background = background;
        unsavedEntries = new EntryRange(snapshotPosition, new ArrayList<>());
    }

    void onCommit(List<CommittedEntry> entries) {
        entries.forEach(committed -> unsavedEntries.entries().add(committed.entry()));
    }

    /** The entry at {@code position} was committed without this log, so a majority of the others holds all before it. */
    void onSnapshotInstalled(LogPosition position) {
        unsavedEntries = new EntryRange(position, new ArrayList<>());
    }

    /** Makes the entries up to {@code index} outlast a snapshot at that index, then runs {@code callback}. */
    void saveEntriesUpTo(long index, Runnable callback) {
        EntryRange remainder = unsavedEntries.selectAfter(index);
        List<Entry> savedEntries = List.copyOf(unsavedEntries.selectUpTo(index).entries());
        EntryRange saved = new EntryRange(unsavedEntries.previous(), savedEntries);
        unsavedEntries = new EntryRange(remainder.previous(), new ArrayList<>(remainder.entries()));
        background.accept(() -> {
            store.saveEntries(saved);
            consensusLoop.execute(callback);
        });
    }

    /** Passes the first retained entries after {@code index} to {@code consumer}, unless there are none. */
    void loadEntriesAfter(long index, Consumer<EntryRange> consumer) {
        background.accept(() -> {
            try {
                EntryRange range = store.loadEntriesAfter(index);
                if (range != null) {
                    consensusLoop.execute(() -> consumer.accept(range));
                }
            } catch (CorruptDataException corruption) {
                LOGGER.error("Cannot read the retained entries after index {}: {}", index, corruption.getMessage());
            }
        });
    }

    void onSnapshotStored(Peer peer, long index) {
        snapshotIndexByPeer.keySet().removeIf(other -> !other.isOpen());
        snapshotIndexByPeer.put(peer, index);
        long majorityIndex = quorums.findConfiguredMajorityIndex(this::getSnapshotIndex);
        if (majorityIndex > releasedIndex && !isDeleting) {
            releasedIndex = majorityIndex;
            isDeleting = true;
            deleteReleasedFiles(majorityIndex);
        }
    }

    /** Deletes one file in each task, so that a backlog of days neither blocks a save nor looks like a hung disk. */
    private void deleteReleasedFiles(long index) {
        background.accept(() -> {
            boolean wasDeleted = store.deleteOldestFile(index);
            consensusLoop.execute(() -> {
                isDeleting = wasDeleted;
                if (wasDeleted) {
                    deleteReleasedFiles(index);
                }
            });
        });
    }

    private long getSnapshotIndex(MemberId member) {
        Peer peer = network.findMember(member);
        return peer == null ? 0 : snapshotIndexByPeer.getOrDefault(peer, 0L);
    }
}
