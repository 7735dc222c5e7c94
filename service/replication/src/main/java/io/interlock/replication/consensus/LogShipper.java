package io.interlock.replication.consensus;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.peer.ConsensusMessage.AppendAccepted;
import io.interlock.replication.peer.ConsensusMessage.AppendRejected;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Replicates the log of one leadership term to all members, and advances its commit index. */
final class LogShipper {
    private final RaftCore raft;
    private final GroupCommitLog durableLog;
    private final PeerNetwork network;
    private final Quorums quorums;
    private final Map<MemberId, FollowerStream> streams = new LinkedHashMap<>();
    private final Map<MemberId, CommitLag> commitLags = new HashMap<>();
    private long queuedIndex;
    private long durableIndex;
    private long highestSentIndex;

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

    long getSentIndex(MemberId member) {
        FollowerStream stream = streams.get(member);
        return stream == null ? 0 : stream.getSentIndex();
    }

    /** Returns whether {@code voter} is not suspect, responds and makes durable progress. Heartbeats never wait for a disk. */
    boolean isWorking(MemberId voter) {
        Peer peer = network.findMember(voter);
        CommitLag lag = commitLags.get(voter);
        return (voter.equals(raft.getSelf())
                        || (peer != null
                                && peer.isResponsive()
                                && !peer.getState().isSuspect()))
                && (lag == null || lag.getLagTicks() < Ticks.TRANSFER_TIMEOUT);
    }

    /** Returns the highest index that a follower can have received in this term, and so can have committed by itself. */
    long getHighestSentIndex() {
        return highestSentIndex;
    }

    void onTick(SnapshotTransfers snapshots) {
        commitLags.keySet().retainAll(raft.getMembership().voters());
        for (MemberId voter : raft.getMembership().voters()) {
            commitLags
                    .computeIfAbsent(voter, key -> new CommitLag())
                    .onTick(getAcceptedIndex(voter), raft.getCommitIndex());
        }
        updateStreams();
        streams.values().forEach(stream -> stream.onTick(snapshots));
        raft.getLog()
                .retainEntriesAfter(streams.values().stream()
                        .mapToLong(FollowerStream::getAcceptedIndex)
                        .min()
                        .orElse(Long.MAX_VALUE));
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
        for (FollowerStream stream : streams.values()) {
            stream.sendPending();
            highestSentIndex = Math.max(highestSentIndex, stream.getSentIndex());
        }
    }

    /** Reports no match index above that of a majority: MicroRaft would commit on half of an even number of voters. */
    private void advanceCommitIndex() {
        if (raft.getCommitIndex() == raft.getLog().getLastIndex()) {
            return;
        }
        List<MemberId> voters = raft.getMembership().voters();
        long majorityIndex = Math.min(
                Quorums.findSharedIndex(voters, Quorums.computeMajoritySize(voters.size()), this::computeCountedIndex),
                quorums.findConfiguredMajorityIndex(this::getAcceptedIndex));
        for (MemberId voter : voters) {
            raft.setMatchIndex(voter, Math.min(computeCountedIndex(voter), majorityIndex));
        }
        raft.advanceCommitIndex();
    }

    /**
     * An acknowledgement counts only if it includes the configuration, so a replica that is a learner according to its own
     * log has contributed to no commit. That of a suspect voter counts only as far as a recovery quorum has acknowledged.
     */
    private long computeCountedIndex(MemberId voter) {
        long index = getAcceptedIndex(voter);
        if (index > 0 && isSuspect(voter)) {
            List<MemberId> voters = raft.getMembership().voters();
            index = Math.min(index, Quorums.findSharedIndex(voters, quorums.getRecoverySize(), this::getAcceptedIndex));
            for (MemberId witness : quorums.listWitnesses()) {
                index = Math.min(index, getAcceptedIndex(witness));
            }
        }
        return index < raft.getMembershipIndex() ? 0 : index;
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
