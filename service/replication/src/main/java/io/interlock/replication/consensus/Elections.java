package io.interlock.replication.consensus;

import io.interlock.replication.ElectionCause;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.ConsensusMessage.EarlyVote;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.StartElection;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.RaftCore;
import io.interlock.replication.storage.GroupCommitLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the loss of the leader and runs campaigns. Every eligible replica starts a pre-vote as soon as it loses the
 * leader. Instead of random delays, a tie between equal logs goes to the lowest replica id that is no log-only voter.
 *
 * <p>An election takes at most two round trips. The pre-vote request of an outranked replica counts as its grant, which
 * saves half of one. Among three voters, that replica also votes without being asked, which saves another half.
 */
final class Elections {
    private static final Logger LOGGER = LoggerFactory.getLogger(Elections.class);
    private static final int MAX_BACKOFF_EXPONENT = 4;

    private final RaftCore raft;
    private final GroupCommitLog durableLog;
    private final Quorums quorums;
    private final EarlyVoter earlyVoter;
    private final JoinDelay joinDelay;
    private final RandomGenerator random;
    private final long fastPeriodNs;
    private final BooleanSupplier isLeaderTimeoutExtended;
    private final Set<Peer> grantingVoters = new LinkedHashSet<>();
    private final Set<Peer> refusingVoters = new LinkedHashSet<>();

    /** The latest pre-vote request of each peer since the last contact with a leader. */
    private final Map<Peer, RequestVote> preVoteByPeer = new LinkedHashMap<>();
    /** The peers that have asked for a pre-vote, and have not answered one of this replica since. */
    private final Set<Peer> rivals = new HashSet<>();

    /** The peers that have refused a pre-vote since the loss of the leader, and have not asked for one since. */
    private final Set<Peer> dissentingVoters = new HashSet<>();

    /** The request of the campaign in progress. */
    private @Nullable RequestVote campaign;

    private @Nullable Candidate supportedCandidate;

    /** By peer, the term of its latest request for a real vote. */
    private final Map<MemberId, Integer> candidacyTermByPeer = new HashMap<>();

    /** Whether so many voters lost the leader before this one that one of them may be a candidate already. */
    private boolean isLate;

    /** Why this replica campaigns, or null if the leader has asked it to. */
    private @Nullable ElectionCause cause = ElectionCause.NO_LEADER;

    private @Nullable MemberId lostLeader;
    private int lostLeaderTerm;
    private int lastOwnTerm = Integer.MIN_VALUE;
    private boolean isLeaderImpaired;
    private long silentLeaderTicks;
    private long leaderlessTicks;
    private int candidacyDelayTicks;
    private int remainingDiscoveryTicks;
    private int backoffTicks;
    private int backoffExponent;

    private record Candidate(MemberId member, boolean isLogOnly, RequestVote request) {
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
            if (isLogOnly != other.isLogOnly) {
                return other.isLogOnly;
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
            int leaderTimeoutMs) {
        remainingDiscoveryTicks = Ticks.computeDiscoveryTicks(leaderTimeoutMs);
        fastPeriodNs = Ticks.computeFastPeriodNs(leaderTimeoutMs);
        this.raft = raft;
        this.durableLog = durableLog;
        this.quorums = quorums;
        this.earlyVoter = new EarlyVoter(raft, durableLog, quorums);
        this.joinDelay = new JoinDelay(quorums);
        this.random = random;
        this.isLeaderTimeoutExtended = isLeaderTimeoutExtended;
    }

    void onTick() {
        remainingDiscoveryTicks = Math.max(0, remainingDiscoveryTicks - 1);
        joinDelay.onTick();
        if (raft.isLeader()) {
            lastOwnTerm = raft.getTerm();
            onLeaderContact();
        } else if (raft.getLeader() != null) {
            if (++silentLeaderTicks >= getLeaderTimeoutTicks()) {
                onLeaderLost(isLeaderImpaired ? ElectionCause.LOST_QUORUM : ElectionCause.SILENCE);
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

    int getRecentJoinTicks() {
        return joinDelay.getRecentJoinTicks();
    }

    int getAnnouncedTerm() {
        return earlyVoter.getAnnouncedTerm();
    }

    /**
     * Returns whether to ignore the lost {@code leader} of {@code term} although it has resumed. One that runs only briefly would
     * end each election that takes longer than its pauses, or give the voters entries that the candidate lacks.
     */
    boolean isFenced(Peer leader, int term) {
        return term == raft.getTerm()
                && term == lostLeaderTerm
                && raft.getLeader() == null
                && leaderlessTicks < Ticks.ELECTION_TIMEOUT
                && leader.isMostlySilent()
                && quorums.isTrustedMajority(
                        voter -> !voter.equals(leader) && voter.hasRecentInput() && !dissentingVoters.contains(voter));
    }

    void onLeaderContact() {
        preVoteByPeer.clear();
        candidacyTermByPeer.clear();
        rivals.clear();
        isLeaderImpaired = false;
        campaign = null;
        silentLeaderTicks = 0;
        leaderlessTicks = 0;
        backoffTicks = 0;
        backoffExponent = 0;
    }

    /** Returns why this replica has campaigned, or null if the previous leader has handed over. */
    @Nullable
    ElectionCause getCause() {
        return cause;
    }

    /** Call it when the leader of a new term is known. */
    void resetCause() {
        cause = raft.isLeader() ? ElectionCause.STEP_DOWN : ElectionCause.NO_LEADER;
        lostLeader = null;
    }

    /** Returns a test for the voters that should lead instead of this replica, which has just won, because it is cold. */
    Predicate<Peer> createWarmerVoterFilter() {
        MemberId excludedLeader = lostLeader;
        boolean isChosenSuccessor = cause == null;
        return voter -> !isChosenSuccessor
                && joinDelay.isColderThan(voter)
                && !voter.getMemberId().equals(excludedLeader)
                && !voter.isLogOnly()
                && voter.hasRecentInput()
                && !voter.getState().isSuspect()
                && voter.getState().getFitness().isFit();
    }

    void onLeaderLost(ElectionCause newCause) {
        MemberId leader = raft.getLeader();
        cause = newCause;
        lostLeader = leader;
        raft.becomeFollower(raft.getTerm());
        lostLeaderTerm = raft.getTerm();
        dissentingVoters.clear();
        candidacyDelayTicks = joinDelay.computeDelayTicks(leader);
        // These count as no grants, because their senders may support another candidate by now.
        Map<Peer, RequestVote> earlierRequests = new LinkedHashMap<>(preVoteByPeer);
        preVoteByPeer.clear();
        isLate = earlierRequests.size() > 1;
        requestPreVotes();
        // This replica refused them only because it still had a leader.
        earlierRequests.forEach((peer, request) -> {
            if (!isOutranked(createCandidate(peer.getMemberId(), request))) {
                onVoteRequest(peer, request);
            }
        });
        Peer leaderPeer = findVoter(leader);
        LOGGER.info(
                "{} lost the leader {}: {}{}",
                raft.getSelf(),
                leader,
                newCause.getDescription(),
                leaderPeer == null
                        ? ""
                        : "; its last input is " + leaderPeer.getIdleFastTicks() * fastPeriodNs / 1_000_000
                                + " ms old");
    }

    private @Nullable Peer findVoter(@Nullable MemberId member) {
        return quorums.listConnectedVoters().stream()
                .filter(voter -> voter.getMemberId().equals(member))
                .findFirst()
                .orElse(null);
    }

    /** Another replica has started an election, or has won one. */
    void onLaterTerm(int term) {
        raft.becomeFollower(term);
        campaign = null;
        startBackoff(VoteKind.PRE_VOTE);
    }

    void onVoteRequest(Peer candidate, RequestVote request) {
        Candidate requester = createCandidate(candidate.getMemberId(), request);
        int previousTerm = raft.getTerm();
        if (request.kind() == VoteKind.PRE_VOTE) {
            recordPreVoteRequest(candidate, request);
        } else {
            candidacyTermByPeer.put(candidate.getMemberId(), request.term());
            if (request.term() > previousTerm && raft.getMembership().contains(candidate.getMemberId())) {
                // The candidate's heartbeats end this term anyway, so a refusal for a leader that has resumed gains
                // nothing.
                raft.becomeFollower(request.term());
            }
        }
        if (request.kind() == VoteKind.PRE_VOTE && isOutranked(requester)) {
            // The candidate has lost the leader too, so it will now grant a pre-vote that it may have refused before.
            requestPreVotes();
            return;
        }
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
            if (vote.isGranted() && raft.getTerm() == lostLeaderTerm && leaderlessTicks < Ticks.ELECTION_TIMEOUT) {
                earlyVoter.voteIfAllowed(candidate, request);
            }
        } else {
            durableLog.runWhenDurable(() -> candidate.sendMessage(vote));
        }
    }

    private void recordPreVoteRequest(Peer candidate, RequestVote request) {
        preVoteByPeer.keySet().removeIf(peer -> !peer.isOpen());
        preVoteByPeer.put(candidate, request);
        rivals.removeIf(peer -> !peer.isOpen());
        rivals.add(candidate);
        dissentingVoters.remove(candidate);
        Peer leader = findVoter(raft.getLeader());
        if (leader != null
                && request.term() == raft.getTerm() + 1
                && raft.getMembership().contains(candidate.getMemberId())) {
            leader.recordSuspicion();
        }
        // A deposed leader keeps its backoff. It has the longest log, and would win again although it is slow.
        if (request.term() > raft.getTerm()
                && lastOwnTerm < raft.getTerm() - 1
                && raft.getLeader() == null
                && !raft.isCandidate()
                && candidacyTermByPeer.remove(candidate.getMemberId(), raft.getTerm())) {
            restartCampaign();
        }
    }

    /** Ends the backoff for an election that has failed. After the first one, priorities apply again. */
    private void restartCampaign() {
        if (raft.getTerm() == lostLeaderTerm + 1) {
            leaderlessTicks = 0;
            isLate = false;
        }
        backoffTicks = 0;
        requestPreVotes();
    }

    /** The voter has left this term, so the candidacy starts even if this replica hears its leader again. */
    void onEarlyVote(Peer voter, EarlyVote vote) {
        if (vote.term() == raft.getTerm() + 1 && raft.isVoter() && !raft.isLeader()) {
            startCandidacy(VoteKind.VOTE);
        }
        RequestVote request = campaign;
        if (request != null
                && request.kind() != VoteKind.PRE_VOTE
                && request.term() == vote.term()
                && !vote.minCandidatePosition().isAfter(request.getLastPosition())) {
            grantingVoters.add(voter);
            // This replica's own vote must be durable before it leads.
            durableLog.runWhenDurable(() -> advanceCampaign(request));
        }
    }

    void onVote(Peer voter, Vote vote) {
        if (vote.isPreVote()) {
            rivals.remove(voter);
            dissentingVoters.removeIf(peer -> !peer.isOpen() || peer.equals(voter));
            if (!vote.isGranted()) {
                dissentingVoters.add(voter);
            }
        }
        RequestVote request = campaign;
        if (request == null
                || vote.term() != request.term()
                || vote.isPreVote() != (request.kind() == VoteKind.PRE_VOTE)) {
            return;
        }
        if (vote.isGranted()) {
            grantingVoters.add(voter);
            advanceCampaign(request);
        } else if (!vote.isPreVote()) {
            refusingVoters.add(voter);
        }
        if (!vote.isPreVote() && raft.isCandidate() && hasElectionFailed(request.term())) {
            restartCampaign();
        }
    }

    /**
     * Returns whether no candidate of {@code term} can win: the votes are split, or the voters have accepted more entries from
     * a leader that resumed. The next pre-vote request of this candidate tells them to campaign without their backoff.
     */
    private boolean hasElectionFailed(int term) {
        long rivalVoteLimit = quorums.listConnectedVoters().stream()
                .filter(voter -> voter.hasRecentInput() && !grantingVoters.contains(voter))
                .count();
        boolean canRivalWin = candidacyTermByPeer.containsValue(term)
                && rivalVoteLimit
                        >= Quorums.computeMajoritySize(
                                raft.getMembership().voters().size());
        return !refusingVoters.isEmpty()
                && !canRivalWin
                && !quorums.isQuorum(voter -> voter.hasRecentInput() && !refusingVoters.contains(voter));
    }

    void onStartElection(Peer sender, StartElection request) {
        if (request.term() == raft.getTerm() && sender.getMemberId().equals(raft.getLeader()) && raft.isVoter()) {
            cause = null;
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
        return raft.isVoter()
                && quorums.isQuorum(Peer::isResponsive)
                && quorums.canReachConfiguredMajority()
                && !isDeferring
                && !isRollbackSuspected();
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
            return raft.isCandidate()
                    || createCandidate(raft.getSelf(), campaign).hasPriorityOver(other);
        }
        return backoffTicks > 0 && supportedCandidate != null && supportedCandidate.hasPriorityOver(other);
    }

    private void startCandidacy(VoteKind kind) {
        RequestVote request = raft.startVote(kind);
        campaign = request;
        grantingVoters.clear();
        refusingVoters.clear();
        startBackoff(kind);
        durableLog.runWhenDurable(() -> sendRequest(request));
    }

    private void sendRequest(RequestVote request) {
        quorums.listConnectedVotersAndWitnesses().forEach(voter -> voter.sendMessage(request));
        advanceCampaign(request);
    }

    private void advanceCampaign(RequestVote request) {
        if (!request.equals(campaign) || !(hasGrantQuorum(request) || outranksAllVoters(request))) {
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

    /** A rival that has not answered may have become a candidate, on earlier grants of the same voters. */
    private boolean hasGrantQuorum(RequestVote request) {
        boolean awaitsRival = request.kind() == VoteKind.PRE_VOTE
                && leaderlessTicks < Ticks.ELECTION_TIMEOUT
                && rivals.stream().anyMatch(rival -> rival.hasRecentInput() && !grantingVoters.contains(rival));
        return !awaitsRival && !awaitsPreferredVoter(request) && quorums.isQuorum(grantingVoters::contains);
    }

    /**
     * The voters that have granted {@code request} would also grant that of a voter with priority, which may be on its way.
     * Both would become candidates, and four voters could split evenly.
     */
    private boolean awaitsPreferredVoter(RequestVote request) {
        Candidate self = createCandidate(raft.getSelf(), request);
        return request.kind() == VoteKind.PRE_VOTE
                && leaderlessTicks < Ticks.PREFERRED_VOTER_TIMEOUT
                && quorums.listConnectedVoters().stream()
                        .anyMatch(voter -> voter.hasRecentInput()
                                && !voter.getState().isLeader()
                                && !grantingVoters.contains(voter)
                                && !dissentingVoters.contains(voter)
                                && createCandidate(voter.getMemberId(), request).hasPriorityOver(self));
    }

    /** Returns whether every voter that can campaign, and a majority, has lost the leader and would grant {@code request}. */
    private boolean outranksAllVoters(RequestVote request) {
        if (request.kind() != VoteKind.PRE_VOTE || isLate || leaderlessTicks >= Ticks.ELECTION_TIMEOUT) {
            return false;
        }
        Candidate self = createCandidate(raft.getSelf(), request);
        Predicate<Peer> wouldGrant = voter -> {
            RequestVote other = preVoteByPeer.get(voter);
            return grantingVoters.contains(voter)
                    || (other != null && self.hasPriorityOver(createCandidate(voter.getMemberId(), other)));
        };
        return quorums.isTrustedMajority(wouldGrant)
                && quorums.listConnectedVoters().stream()
                        .filter(voter ->
                                voter.hasRecentInput() && !voter.getState().isLeader())
                        .allMatch(wouldGrant);
    }

    /** Gives an election time to finish. The time doubles with each failed one, which adapts to slow disks. */
    private void startBackoff(VoteKind kind) {
        int maxTicks = Ticks.ELECTION_TIMEOUT << backoffExponent;
        // A real vote that needs one retransmission between sites arrives after half of the time.
        int minTicks = kind == VoteKind.PRE_VOTE ? maxTicks / 2 : maxTicks * 3 / 4;
        backoffTicks = random.nextInt(minTicks, maxTicks + 1);
        if (kind != VoteKind.PRE_VOTE) {
            backoffExponent = Math.min(MAX_BACKOFF_EXPONENT, backoffExponent + 1);
        }
    }

    private Candidate createCandidate(MemberId member, RequestVote request) {
        return new Candidate(member, quorums.isLogOnly(member), request);
    }
}
