package io.interlock.replication.raft;

import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The recent entries, in MicroRaft's ring buffer. This class is also MicroRaft's state machine: it collects committed
 * entries, and compacts the buffer just before MicroRaft would. MicroRaft's own compaction keeps too few entries for a
 * lagging follower, and after a restore it can move the head of the buffer back onto entries that do not exist.
 */
public final class MemoryLog implements StateMachine, InternalCommitAware {
    /** The size of committed entries that triggers a snapshot before the configured entry count does. */
    private static final long SNAPSHOT_INTERVAL_BYTES = 64 << 20;

    /** The most entries that compaction keeps for a follower that is catching up. */
    static final int MAX_RETAINED_ENTRIES = 200_000;

    private static final long MAX_RETAINED_BYTES = 2 * SNAPSHOT_INTERVAL_BYTES;

    private final int snapshotIntervalEntries;
    private final Operation newTermOperation;
    private RaftLog ring = RaftLog.create(1);
    private ClusterState cluster = Snapshot.EMPTY.cluster();
    private List<CommittedEntry> committedEntries = new ArrayList<>();
    private long baseIndex;
    private int baseTerm;
    private long collectedIndex;
    private long bytesSinceCompaction;
    private long retainedIndex = Long.MAX_VALUE;

    MemoryLog(int snapshotIntervalEntries, Operation newTermOperation) {
        this.snapshotIntervalEntries = snapshotIntervalEntries;
        this.newTermOperation = newTermOperation;
    }

    void resetTo(Snapshot snapshot, RaftLog newRing) {
        ring = newRing;
        cluster = snapshot.cluster();
        committedEntries = new ArrayList<>();
        baseIndex = snapshot.index();
        baseTerm = snapshot.term();
        collectedIndex = snapshot.index();
        bytesSinceCompaction = 0;
    }

    /** Returns the index before the first entry in memory. Its term is still known. */
    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return ring.lastLogOrSnapshotIndex();
    }

    public int getLastTerm() {
        return ring.lastLogOrSnapshotTerm();
    }

    public LogPosition getLastPosition() {
        return new LogPosition(getLastTerm(), getLastIndex());
    }

    public int getTermAt(long index) {
        return index == baseIndex ? baseTerm : ring.getLogEntry(index).getTerm();
    }

    public Entry getEntry(long index) {
        return RaftModels.toEntry(ring.getLogEntry(index));
    }

    /** Returns the state after the last committed entry. */
    public ClusterState getCluster() {
        return cluster;
    }

    /**
     * Returns the highest index up to {@code maxIndex} whose term is at most {@code maxTerm} or is no longer known.
     * Leader and follower alternate this search, as in etcd, and so skip a whole term in each round trip.
     */
    public long findPossibleMatch(long maxIndex, int maxTerm) {
        long index = Math.min(maxIndex, getLastIndex());
        while (index > baseIndex && getTermAt(index) > maxTerm) {
            index--;
        }
        return index;
    }

    /** Makes compaction keep the entries after {@code index}, within limits, so that a transfer can overtake it. */
    public void retainEntriesAfter(long index) {
        retainedIndex = index;
    }

    List<CommittedEntry> drainCommittedEntries(long commitIndex) {
        if (collectedIndex != commitIndex) {
            throw new IllegalStateException(
                    "MicroRaft committed index " + commitIndex + ", but applied only " + collectedIndex);
        }
        List<CommittedEntry> entries = committedEntries;
        committedEntries = new ArrayList<>();
        return entries;
    }

    @Override
    public Object runOperation(long index, Object operation) {
        onInternalCommit(index);
        return operation;
    }

    @Override
    public void onInternalCommit(long index) {
        if (index != collectedIndex + 1) {
            return; // MicroRaft swallowed an exception at an earlier index, which drainCommittedEntries reports.
        }
        Entry entry = getEntry(index);
        cluster = cluster.applyOperation(entry.operation());
        bytesSinceCompaction += entry.estimateBytes();
        boolean isSnapshotDue = index % snapshotIntervalEntries == 0 || bytesSinceCompaction >= SNAPSHOT_INTERVAL_BYTES;
        if (isSnapshotDue) {
            compactAt(entry);
        }
        committedEntries.add(new CommittedEntry(entry, cluster, isSnapshotDue));
        collectedIndex = index;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
        throw new IllegalStateException("the log must already be compacted at index " + index);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
        return newTermOperation;
    }

    /** Keeps at least half a snapshot interval of entries before {@code entry}. */
    private void compactAt(Entry entry) {
        long newBaseIndex = Math.min(
                findBaseIndex(entry.index(), entry.index() - snapshotIntervalEntries / 2, SNAPSHOT_INTERVAL_BYTES / 2),
                findBaseIndex(
                        entry.index(),
                        Math.max(retainedIndex, entry.index() - MAX_RETAINED_ENTRIES),
                        MAX_RETAINED_BYTES));
        baseTerm = getTermAt(newBaseIndex);
        baseIndex = newBaseIndex;
        ring.setSnapshot(RaftModels.createSnapshotMarker(entry.index(), entry.term(), cluster.membership()), baseIndex);
        bytesSinceCompaction = 0;
    }

    /** Returns the lowest index, down to {@code minIndex}, whose successors up to {@code lastIndex} fit {@code maxBytes}. */
    private long findBaseIndex(long lastIndex, long minIndex, long maxBytes) {
        long index = lastIndex;
        for (long keptBytes = 0; index > Math.max(baseIndex, minIndex) && keptBytes < maxBytes; index--) {
            keptBytes += getEntry(index).estimateBytes();
        }
        return index;
    }
}
