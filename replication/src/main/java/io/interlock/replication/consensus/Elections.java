package io.interlock.replication.consensus;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerMessage.RequestVote;
import io.interlock.replication.peer.PeerMessage.StartElection;
import io.interlock.replication.peer.PeerMessage.Vote;
import io.interlock.replication.peer.PeerMessage.VoteKind;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the loss of the leader and runs campaigns. Every eligible replica starts a pre-vote as soon as it loses the
 * leader. Instead of random delays, a tie between equal logs goes to the lowest replica id, so that the usual election
 * takes two round trips and one sync on each side.
 */
final class Elections {
    private static final Logger LOGGER = LoggerFactory.getLogger(Elections.class);
    private static final int MAX_BACKOFF_EXPONENT = 4;

    private final RaftCore raft;
    private final GroupCommitLog durableLog;
    private final Quorums quorums;
    private final RandomGenerator random;
    private final BooleanSupplier isLeaderTimeoutExtended;
    private final Set<Peer> grantingVoters = new LinkedHashSet<>();
    /** The request of the campaign in progress. */
    private @Nullable RequestVote campaign;

    private long silentLeaderTicks;
    private long leaderlessTicks;
    private int backoffTicks;
    private int backoffExponent;

    Elections(
            RaftCore raft,
            GroupCommitLog durableLog,
            Quorums quorums,
            RandomGenerator random,
            BooleanSupplier isLeaderTimeoutExtended) {
        this.raft = raft;
        this.durableLog = durableLog;
        this.quorums = quorums;
        this.random = random;
        this.isLeaderTimeoutExtended = isLeaderTimeoutExtended;
    }

    void onTick() {
        if (raft.isLeader()) {
            onLeaderContact();
        } else if (raft.getLeader() != null) {
            int timeoutTicks =
                    isLeaderTimeoutExtended.getAsBoolean() ? Ticks.EXTENDED_LEADER_TIMEOUT : Ticks.LEADER_TIMEOUT;
            if (++silentLeaderTicks >= timeoutTicks) {
                onLeaderLost("it is silent");
            }
        } else if (durableLog.isHardStateDurable()) {
            leaderlessTicks++;
            backoffTicks = Math.max(0, backoffTicks - 1);
            requestPreVotes();
        }
    }

    void onLeaderContact() {
        campaign = null;
        silentLeaderTicks = 0;
        leaderlessTicks = 0;
        backoffTicks = 0;
        backoffExponent = 0;
    }

    void onLeaderLost(String reason) {
        MemberId leader = raft.getLeader();
        raft.becomeFollower(raft.getTerm());
        requestPreVotes();
        LOGGER.info("{} lost the leader {}: {}", raft.getSelf(), leader, reason);
    }

    /** Another replica has started an election, or has won one. */
    void onLaterTerm(int term) {
        raft.becomeFollower(term);
        campaign = null;
        startBackoff(VoteKind.PRE_VOTE);
    }

    void onVoteRequest(Peer candidate, RequestVote request) {
        if (request.kind() == VoteKind.PRE_VOTE && hasPriorityOver(candidate, request)) {
            // The candidate has lost the leader too, so it will now grant a pre-vote that it may have refused before.
            requestPreVotes();
            return;
        }
        Vote vote = raft.handleVoteRequest(candidate.getMemberId(), request);
        if (vote.isGranted() && !raft.isCandidate()) {
            campaign = null;
            startBackoff(request.kind());
        }
        if (vote.isPreVote()) {
            candidate.sendMessage(vote);
        } else {
            durableLog.runWhenDurable(() -> candidate.sendMessage(vote));
        }
    }

    void onVote(Peer voter, Vote vote) {
        RequestVote request = campaign;
        if (request != null
                && vote.isGranted()
                && vote.term() == request.term()
                && vote.isPreVote() == (request.kind() == VoteKind.PRE_VOTE)) {
            grantingVoters.add(voter);
            advanceCampaign(request);
        }
    }

    void onStartElection(Peer sender, StartElection request) {
        if (request.term() == raft.getTerm() && sender.getMemberId().equals(raft.getLeader()) && raft.isVoter()) {
            startCandidacy(VoteKind.TRANSFER);
        }
    }

    private void requestPreVotes() {
        if (backoffTicks > 0) {
            return;
        }
        if (!isEligible()) {
            campaign = null;
            return;
        }
        RequestVote request = raft.startVote(VoteKind.PRE_VOTE);
        if (!request.equals(campaign) || leaderlessTicks % Ticks.ELECTION_TIMEOUT == 0) {
            grantingVoters.clear();
        }
        campaign = request;
        sendRequest(request);
    }

    /** A replica that hears no quorum could only disturb the others. A suspect one leads only if nobody else can. */
    private boolean isEligible() {
        return raft.isVoter()
                && quorums.isQuorum(Peer::isResponsive)
                && !(quorums.isSelfSuspect() && quorums.isTrustedMajority(Peer::isResponsive));
    }

    /** Priority ends after one timeout, because this replica may be unable to win where {@code candidate} can. */
    private boolean hasPriorityOver(Peer candidate, RequestVote request) {
        if (campaign == null || campaign.term() != request.term() || leaderlessTicks >= Ticks.ELECTION_TIMEOUT) {
            return false;
        }
        if (raft.isCandidate()) {
            return true;
        }
        if (campaign.lastTerm() != request.lastTerm()) {
            return campaign.lastTerm() > request.lastTerm();
        }
        if (campaign.lastIndex() != request.lastIndex()) {
            return campaign.lastIndex() > request.lastIndex();
        }
        return raft.getSelf().replicaId().compareTo(candidate.getMemberId().replicaId()) < 0;
    }

    private void startCandidacy(VoteKind kind) {
        RequestVote request = raft.startVote(kind);
        campaign = request;
        grantingVoters.clear();
        startBackoff(kind);
        durableLog.runWhenDurable(() -> sendRequest(request));
    }

    private void sendRequest(RequestVote request) {
        quorums.listConnectedVoters().forEach(voter -> voter.sendMessage(request));
        advanceCampaign(request);
    }

    private void advanceCampaign(RequestVote request) {
        if (!request.equals(campaign) || !quorums.isQuorum(grantingVoters::contains)) {
            return;
        }
        if (request.kind() == VoteKind.PRE_VOTE) {
            if (request.term() == raft.getTerm() + 1 && raft.isVoter()) {
                startCandidacy(VoteKind.VOTE);
            }
        } else if (request.term() == raft.getTerm() && raft.isCandidate()) {
            raft.countVotes(grantingVoters.stream().map(Peer::getMemberId).toList());
            campaign = null;
        }
    }

    /** Gives an election time to finish. The time doubles with each failed one, which adapts to slow disks. */
    private void startBackoff(VoteKind kind) {
        int maxTicks = Ticks.ELECTION_TIMEOUT << backoffExponent;
        backoffTicks = random.nextInt(maxTicks / 2, maxTicks + 1);
        if (kind != VoteKind.PRE_VOTE) {
            backoffExponent = Math.min(MAX_BACKOFF_EXPONENT, backoffExponent + 1);
        }
    }
}
