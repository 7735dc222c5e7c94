package io.interlock.replication.peer;

import io.interlock.replication.model.Entry;
import io.interlock.replication.model.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A consensus message. Its sender is the authenticated peer of the connection, never a field. */
public sealed interface ConsensusMessage {
    /**
     * The heartbeat between any two replicas. It never waits for the disk.
     *
     * @param hasLeader whether the sender hears from the leader of {@code term}, or is that leader and hears a quorum
     * @param takeover null if the sender runs release 4.0.0
     */
    record PeerState(
            int term,
            boolean isLeader,
            boolean hasLeader,
            boolean isSuspect,
            boolean isReady,
            long commitIndex,
            LogSummary log,
            @Nullable TakeoverState takeover)
            implements ConsensusMessage {
        /** What is assumed of a peer until its first heartbeat. */
        public static final PeerState UNKNOWN = new PeerState(
                0,
                false,
                false,
                true,
                false,
                0,
                new LogSummary(0, LogPosition.ORIGIN, LogPosition.ORIGIN, false),
                null);

        /**
         * Returns whether the sender accepts keepalives and {@link EarlyVote}, and as leader delays each read until it has
         * committed what its followers may have committed before it.
         */
        public boolean supportsFastTakeover() {
            return takeover != null;
        }

        public FitnessReport getFitness() {
            return takeover == null ? FitnessReport.UNKNOWN : takeover.fitness();
        }

        /** Returns whether the sender has entries that a candidate whose log ends at {@code lastPosition} must not lack. */
        public boolean isAheadOf(LogPosition lastPosition) {
            return commitIndex > lastPosition.index()
                    || log.minCandidatePosition().isAfter(lastPosition);
        }

        public boolean hasBeenVoter() {
            return log.hasBeenVoter();
        }
    }

    /**
     * Describes the sender's log to replicas whose configuration may be too old to ask it for a vote.
     *
     * @param commitTerm the term of the entry at the sender's commit index
     * @param minCandidatePosition the lowest last position for which the sender would grant a vote
     * @param hasBeenVoter whether any configuration in the sender's log lists its disk as a voter
     */
    record LogSummary(
            int commitTerm, LogPosition lastPosition, LogPosition minCandidatePosition, boolean hasBeenVoter) {}

    /**
     * What other replicas need in order to suspect the sender early, and to choose a successor.
     *
     * @param isWarmingUp whether the sender neither sends nor expects keepalives
     * @param recentJoinTicks what remains of the sender's {@link Ticks#RECENT_JOIN_PERIOD}
     */
    record TakeoverState(boolean isWarmingUp, int recentJoinTicks, FitnessReport fitness, Timestamps timestamps) {}

    /**
     * How well the sender could lead.
     *
     * @param isStarved whether its application loop has work, but does not get to run
     * @param hasHandedOver whether it was too slow as the leader within {@link Ticks#UNFIT_PERIOD}
     * @param roundTripTicks the time in which it reaches a majority
     */
    record FitnessReport(boolean isStarved, boolean hasHandedOver, int roundTripTicks) {
        public static final int UNREACHABLE = Integer.MAX_VALUE;
        public static final FitnessReport UNKNOWN = new FitnessReport(false, false, UNREACHABLE);

        public boolean isFit() {
            return !isStarved && !hasHandedOver;
        }
    }

    /**
     * Measures round trips, as TCP's timestamp option does.
     *
     * @param sentTick the sender's age of the session
     * @param echoedTick the last {@code sentTick} that it has received
     */
    record Timestamps(long sentTick, long echoedTick) {}

    /** Raft's AppendEntries. {@code readRound} identifies the read barriers that a response confirms. */
    record Append(int term, long previousIndex, int previousTerm, long commitIndex, long readRound, List<Entry> entries)
            implements ConsensusMessage {
        /** Returns the equivalent request that continues from {@code index}, or from as close to it as possible. */
        public Append withoutEntriesUpTo(long index) {
            int skippedCount = Math.clamp(index - previousIndex, 0, entries.size());
            if (skippedCount == 0) {
                return this;
            }
            Entry previous = entries.get(skippedCount - 1);
            return new Append(
                    term,
                    previous.index(),
                    previous.term(),
                    commitIndex,
                    readRound,
                    entries.subList(skippedCount, entries.size()));
        }

        public Append withoutEntries() {
            return new Append(term, previousIndex, previousTerm, commitIndex, readRound, List.of());
        }
    }

    /** The sender's log is durable, and equals that of the leader of {@code term}, up to {@code lastIndex}. */
    record AppendAccepted(int term, long lastIndex, long readRound) implements ConsensusMessage {}

    /** The sender's log cannot match the leader's after {@code hintIndex}, where it has {@code hintTerm}. */
    record AppendRejected(int term, long hintIndex, int hintTerm) implements ConsensusMessage {}

    /** The phase of an election. */
    enum VoteKind {
        PRE_VOTE,
        VOTE,
        /** A vote that the leader initiated, which its followers grant although it is alive. */
        TRANSFER
    }

    /** Raft's RequestVote. */
    record RequestVote(VoteKind kind, int term, long lastIndex, int lastTerm) implements ConsensusMessage {
        public LogPosition getLastPosition() {
            return new LogPosition(lastTerm, lastIndex);
        }
    }

    /** The response to {@link RequestVote}. */
    record Vote(boolean isPreVote, int term, boolean isGranted) implements ConsensusMessage {}

    /**
     * A durable vote in {@code term} that answers a pre-vote request. The candidate's log may have changed since that
     * request, so the candidate itself checks that its log is not behind {@code minCandidatePosition}.
     */
    record EarlyVote(int term, LogPosition minCandidatePosition) implements ConsensusMessage {}

    /** The leader's request that the recipient take over: Raft's TimeoutNow. */
    record StartElection(int term) implements ConsensusMessage {}

    /** Tells a log-only voter that the sender has a complete, durable state at {@code index}. */
    record SnapshotStored(long index) implements ConsensusMessage {}

    /** A follower's request for the leader's confirmed commit index. */
    record ReadIndexRequest(long requestId) implements ConsensusMessage {}

    /** The response to {@link ReadIndexRequest}. */
    record ReadIndexResponse(long requestId, long commitIndex) implements ConsensusMessage {}
}
