package io.interlock.replication.raft;

import io.interlock.replication.storage.GroupCommitLog;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/**
 * A store that only queues its writes, because MicroRaft would wait for each sync on the thread that sends heartbeats.
 * The callers of {@link RaftCore} keep Raft's durability rule instead: they send and count a vote or an acknowledgement
 * only from {@link GroupCommitLog#runWhenDurable}. Identity, members and snapshots are stored outside MicroRaft.
 */
record DeferredRaftStore(GroupCommitLog log) implements RaftStore {
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        log.setHardState(
                log.getHardState().withVote(state.getTerm(), MemberEndpoint.unwrapNullable(state.getVotedFor())));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        entries.forEach(entry -> log.appendEntry(RaftModels.toEntry(entry)));
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        log.truncateEntries(index);
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void flush() {}
}
