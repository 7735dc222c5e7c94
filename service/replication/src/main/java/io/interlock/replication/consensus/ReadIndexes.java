package io.interlock.replication.consensus;

import io.interlock.replication.ReplicationException;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.ConsensusMessage.ReadIndexRequest;
import io.interlock.replication.peer.ConsensusMessage.ReadIndexResponse;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.RaftCore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Obtains a commit index that a quorum confirmed after the request, from this replica or from its leader. Through
 * {@link FollowerCommit}, a follower may already have answered for any entry that the leader has sent. The leader
 * therefore responds only when it has committed every entry that it had sent before the request.
 */
final class ReadIndexes {
    private static final int MAX_PENDING_REQUESTS = 10_000;

    private record Request(
            long deadlineTick, LongConsumer indexHandler, Consumer<ReplicationException> failureHandler) {}

    private record ConfirmedRead(long minIndex, Runnable response) {}

    private final RaftCore raft;
    private final LongSupplier highestSentIndex;
    private final PeerNetwork network;
    private final NavigableMap<Long, Request> requests = new TreeMap<>();

    /** Requests that reached a new leader before its first commit, when its commit index may still be too low. */
    private final List<Runnable> deferredAnswers = new ArrayList<>();

    /** Requests that a quorum has confirmed, and that wait for a commit. */
    private final Deque<ConfirmedRead> confirmedReads = new ArrayDeque<>();

    private long nextRequestId;
    private long tickCount;

    ReadIndexes(RaftCore raft, PeerNetwork network, LongSupplier highestSentIndex) {
        this.highestSentIndex = highestSentIndex;
        this.raft = raft;
        this.network = network;
    }

    void requestIndex(LongConsumer indexHandler, Consumer<ReplicationException> failureHandler) {
        MemberId leader = raft.getLeader();
        Peer leaderPeer = leader == null ? null : network.findMember(leader);
        if (!raft.isLeader() && leaderPeer == null) {
            throw createUnavailable("no leader is known");
        }
        if (requests.size() >= MAX_PENDING_REQUESTS) {
            throw createUnavailable(MAX_PENDING_REQUESTS + " reads are waiting");
        }
        long requestId = nextRequestId++;
        requests.put(requestId, new Request(tickCount + Ticks.READ_TIMEOUT, indexHandler, failureHandler));
        if (leaderPeer != null) {
            leaderPeer.sendMessage(new ReadIndexRequest(requestId));
        } else {
            answerRequest(requestId, this::onResponse);
        }
    }

    /** A request that cannot be confirmed gets no response: its sender sees the leader change, or times out. */
    void answerRequest(long requestId, Consumer<ReadIndexResponse> responder) {
        if (!raft.isLeader()) {
            return;
        }
        if (raft.hasCommittedInTerm()) {
            long minIndex = highestSentIndex.getAsLong();
            var unused = raft.requestReadIndex().thenAccept(index -> {
                if (confirmedReads.size() < MAX_PENDING_REQUESTS) {
                    ReadIndexResponse response = new ReadIndexResponse(requestId, Math.max(index, minIndex));
                    confirmedReads.add(new ConfirmedRead(minIndex, () -> responder.accept(response)));
                }
            });
        } else if (deferredAnswers.size() < MAX_PENDING_REQUESTS) {
            deferredAnswers.add(() -> answerRequest(requestId, responder));
        }
    }

    void answerDeferredRequests() {
        if (!deferredAnswers.isEmpty() && raft.hasCommittedInTerm()) {
            deferredAnswers.forEach(Runnable::run);
            deferredAnswers.clear();
        }
    }

    void answerConfirmedRequests() {
        while (!confirmedReads.isEmpty() && confirmedReads.getFirst().minIndex() <= raft.getCommitIndex()) {
            confirmedReads.removeFirst().response().run();
        }
    }

    void onResponse(ReadIndexResponse response) {
        Request request = requests.remove(response.requestId());
        if (request != null) {
            request.indexHandler().accept(response.commitIndex());
        }
    }

    void onTick() {
        failRequests(++tickCount, "no quorum confirmed the leader in time");
    }

    void onLeaderChange() {
        confirmedReads.clear();
        deferredAnswers.clear();
        failRequests(Long.MAX_VALUE, "the leader changed");
    }

    private void failRequests(long maxDeadlineTick, String reason) {
        while (!requests.isEmpty() && requests.firstEntry().getValue().deadlineTick() <= maxDeadlineTick) {
            requests.pollFirstEntry().getValue().failureHandler().accept(createUnavailable(reason));
        }
    }

    private static ReplicationException createUnavailable(String reason) {
        return new ReplicationException(ReplicationException.Kind.UNAVAILABLE, "cannot confirm a read: " + reason);
    }
}
