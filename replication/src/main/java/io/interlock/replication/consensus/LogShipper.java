package io.interlock.replication.consensus;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerMessage.AppendAccepted;
import io.interlock.replication.peer.PeerMessage.AppendRejected;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import java.util.LinkedHashMap;
import java.util.Map;

/** Replicates the log of one leadership term to all members, and advances its commit index. */
final class LogShipper {
    private final RaftCore raft;
    private final GroupCommitLog durableLog;
    private final PeerNetwork network;
    private final Quorums quorums;
    private final Map<MemberId, FollowerStream> streams = new LinkedHashMap<>();
    private long queuedIndex;
    private long durableIndex;

    LogShipper(RaftCore raft, GroupCommitLog durableLog, PeerNetwork network, Quorums quorums) {
        this.raft = raft;
        this.durableLog = durableLog;
        this.network = network;
        this.quorums = quorums;
    }

    /** Returns the index up to which {@code member}, which may be the leader, has synced the log in its current session. */
    long getAcceptedIndex(MemberId member) {
        if (member.equals(raft.getSelf())) {
            return durableIndex;
        }
        FollowerStream stream = streams.get(member);
        return stream != null && stream.getPeer().isOpen() ? stream.getAcceptedIndex() : 0;
    }

    void onTick(SnapshotTransfers snapshots) {
        updateStreams();
        streams.values().forEach(stream -> stream.onTick(snapshots));
    }

    void onAccepted(Peer peer, AppendAccepted accepted) {
        FollowerStream stream = streams.get(peer.getMemberId());
        if (stream != null && accepted.term() == raft.getTerm()) {
            stream.onAccepted(accepted.lastIndex());
            if (!peer.getState().isSuspect()) {
                raft.confirmReadRound(peer.getMemberId(), accepted.readRound());
            }
        }
    }

    void onRejected(Peer peer, AppendRejected rejected) {
        FollowerStream stream = streams.get(peer.getMemberId());
        if (stream != null && rejected.term() == raft.getTerm()) {
            stream.onRejected(rejected);
        }
    }

    /** Sends new entries at once: the leader syncs them in parallel with its followers. */
    void flush() {
        long lastIndex = raft.getLog().getLastIndex();
        if (lastIndex > queuedIndex) {
            queuedIndex = lastIndex;
            durableLog.runWhenDurable(() -> durableIndex = lastIndex);
        }
        updateStreams();
        advanceCommitIndex();
        streams.values().forEach(FollowerStream::sendPending);
    }

    /** The acknowledgement of a suspect voter counts only as far as a whole recovery quorum has acknowledged. */
    private void advanceCommitIndex() {
        for (MemberId voter : raft.getMembership().voters()) {
            long index = getAcceptedIndex(voter);
            raft.setMatchIndex(voter, index > 0 && isSuspect(voter) ? Math.min(index, computeRecoveryIndex()) : index);
        }
        raft.advanceCommitIndex();
    }

    private long computeRecoveryIndex() {
        long[] indexes = raft.getMembership().voters().stream()
                .mapToLong(this::getAcceptedIndex)
                .sorted()
                .toArray();
        return indexes[indexes.length - quorums.getRecoverySize()];
    }

    private boolean isSuspect(MemberId voter) {
        FollowerStream stream = streams.get(voter);
        return stream == null
                ? quorums.isSelfSuspect()
                : stream.getPeer().getState().isSuspect();
    }

    private void updateStreams() {
        Membership membership = raft.getMembership();
        streams.values()
                .removeIf(stream -> !stream.getPeer().isOpen()
                        || !membership.contains(stream.getPeer().getMemberId()));
        for (MemberId member : membership.listMembers()) {
            Peer peer = network.findMember(member);
            if (peer != null && !streams.containsKey(member)) {
                streams.put(member, new FollowerStream(peer, raft));
            }
        }
    }
}
