package io.interlock.replication.consensus;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.StartElection;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.interlock.replication.peer.Peer;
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
 * takes two round trips and one sync on each side. A replica that has recently joined a running cluster starts later,
 * because its code is not compiled yet.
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

    private @Nullable Candidate supportedCandidate;
    private boolean isLeaderImpaired;
    private long silentLeaderTicks;
    private long leaderlessTicks;
    private int recentJoinTicks;
    private int candidacyDelayTicks;
    private int remainingDiscoveryTicks;
    private int backoffTicks;
    private int backoffExponent;

    private record Candidate(MemberId member, RequestVote request) {
        boolean hasPriorityOver(Candidate other) {
            if (request.term() != other.request.term()) {
                return false;
            }
            if (request.lastTerm() != other.request.lastTerm()) {
                return request.lastTerm() > other.request.lastTerm();
            }
            if (request.lastIndex() != other.request.lastIndex()) {
                return request.lastIndex() > other.request.lastIndex();
            }
            return member.replicaId().compareTo(other.member.replicaId()) < 0;
        }
    }

    Elections(
            RaftCore raft,
            GroupCommitLog durableLog,
            Quorums quorums,
            RandomGenerator random,
            BooleanSupplier isLeaderTimeoutExtended,
            int discoveryTicks) {
        this.remainingDiscoveryTicks = discoveryTicks;
        this.raft = raft;
        this.durableLog = durableLog;
        this.quorums = quorums;
        this.random = random;
        this.isLeaderTimeoutExtended = isLeaderTimeoutExtended;
    }

    void onTick() {
        remainingDiscoveryTicks = Math.max(0, remainingDiscoveryTicks - 1);
        boolean isJoining = quorums.isSelfSuspect() && quorums.isTrustedMajority(Peer::isResponsive);
        recentJoinTicks = isJoining ? Ticks.RECENT_JOIN_PERIOD : Math.max(0, recentJoinTicks - 1);
        if (raft.isLeader()) {
            onLeaderContact();
        } else if (raft.getLeader() != null) {
            if (++silentLeaderTicks >= getLeaderTimeoutTicks()) {
                onLeaderLost(isLeaderImpaired ? "it hears no quorum" : "it is silent");
            }
        } else if (durableLog.isHardStateDurable()) {
            leaderlessTicks++;
            backoffTicks = Math.max(0, backoffTicks - 1);
            requestPreVotes();
        }
    }

    private int getLeaderTimeoutTicks() {
        if (isLeaderTimeoutExtended.getAsBoolean()) {
            return Ticks.EXTENDED_LEADER_TIMEOUT;
        }
        return isLeaderImpaired ? Ticks.IMPAIRED_LEADER_TIMEOUT : Ticks.LEADER_TIMEOUT;
    }

    /** Records whether the leader has reported that it hears no quorum. */
    void setLeaderImpaired(boolean isImpaired) {
        isLeaderImpaired = isImpaired;
    }

    void onLeaderContact() {
        isLeaderImpaired = false;
        campaign = null;
        silentLeaderTicks = 0;
        leaderlessTicks = 0;
        backoffTicks = 0;
        backoffExponent = 0;
    }

    void onLeaderLost(String reason) {
        MemberId leader = raft.getLeader();
        raft.becomeFollower(raft.getTerm());
        candidacyDelayTicks = Math.ceilDiv(Ticks.RECENT_JOIN_DELAY * recentJoinTicks, Ticks.RECENT_JOIN_PERIOD);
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
        Candidate requester = new Candidate(candidate.getMemberId(), request);
        if (request.kind() == VoteKind.PRE_VOTE && isOutranked(requester)) {
            // The candidate has lost the leader too, so it will now grant a pre-vote that it may have refused before.
            requestPreVotes();
            return;
        }
        int previousTerm = raft.getTerm();
        Vote vote = raft.handleVoteRequest(candidate.getMemberId(), request);
        if (vote.isGranted() && !raft.isCandidate()) {
            campaign = null;
            supportedCandidate = requester;
            startBackoff(request.kind());
        } else if (raft.getTerm() > previousTerm) {
            // The candidate can win without this vote. Its voters know no leader yet, and would grant a pre-vote.
            onLaterTerm(raft.getTerm());
        } else if (candidacyDelayTicks > 0 && raft.getLeader() == null) {
            // The candidate lacks entries, so this replica may be the only one that can win.
            candidacyDelayTicks = 0;
            requestPreVotes();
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
        if (backoffTicks > 0 || leaderlessTicks < candidacyDelayTicks) {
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

    /**
     * A replica that hears no quorum could only disturb the others. A suspect one defers to a trusted majority, but for a
     * limited time: that majority may exist only in a configuration that no other replica has stored.
     */
    private boolean isEligible() {
        boolean isDeferring = quorums.isSelfSuspect()
                && leaderlessTicks < Ticks.SUSPECT_CANDIDACY_DELAY
                && quorums.isTrustedMajority(Peer::isResponsive);
        return raft.isVoter() && quorums.isQuorum(Peer::isResponsive) && !isDeferring && !isRollbackSuspected();
    }

    /**
     * The recovery quorum of one or two voters without a witness may contain no current member but the rolled-back one.
     * They therefore first give replicas of a later configuration the time to connect.
     */
    private boolean isRollbackSuspected() {
        boolean isDiscovering = remainingDiscoveryTicks > 0
                && raft.getLog().getLastIndex() > ReplicatedLogs.BOOTSTRAP_INDEX
                && raft.getMembership().voters().size()
                                + quorums.listWitnesses().size()
                        < 3;
        return quorums.isSelfSuspect()
                && (isDiscovering || quorums.isNonVoterAheadOf(raft.getLog().getLastPosition()));
    }

    /**
     * Returns whether this replica, or one to which it has granted a pre-vote, has priority over {@code other}. Priority
     * ends after one timeout, because its holder may be unable to win where {@code other} can.
     */
    private boolean isOutranked(Candidate other) {
        if (leaderlessTicks >= Ticks.ELECTION_TIMEOUT) {
            return false;
        }
        if (campaign != null && campaign.term() == other.request().term()) {
            return raft.isCandidate() || new Candidate(raft.getSelf(), campaign).hasPriorityOver(other);
        }
        return backoffTicks > 0 && supportedCandidate != null && supportedCandidate.hasPriorityOver(other);
    }

    private void startCandidacy(VoteKind kind) {
        RequestVote request = raft.startVote(kind);
        campaign = request;
        grantingVoters.clear();
        startBackoff(kind);
        durableLog.runWhenDurable(() -> sendRequest(request));
    }

    private void sendRequest(RequestVote request) {
        quorums.listConnectedVotersAndWitnesses().forEach(voter -> voter.sendMessage(request));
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
