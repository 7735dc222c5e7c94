package io.interlock.replication.peer;

import java.util.concurrent.TimeUnit;

/**
 * Every timeout of consensus, in ticks of the consensus loop. Ticks that a paused or overloaded process misses are not
 * counted, so it never blames a peer for its own pause.
 */
public final class Ticks {
    /** One {@code leaderTimeoutMs}. */
    public static final int LEADER_TIMEOUT = 10;

    /** Exceeds the first collector pauses of a leader, and still leaves a cold successor time to answer. */
    public static final int EXTENDED_LEADER_TIMEOUT = 16;

    public static final int HEARTBEAT_INTERVAL = 2;

    /** One {@code leaderTimeoutMs}, in the ticks of a second timer that sends keepalives and counts silence. */
    public static final int MAX_SILENCE_FAST_TICKS = 25;

    /** Five whole keepalive intervals. Keepalives flow in one direction, so this covers jitter and no round trip. */
    public static final int MIN_SILENCE_FAST_TICKS = 6;

    /** The least silence after which a follower seconds the suspicion of another. It exceeds the heartbeat interval. */
    public static final int MIN_SECONDED_SILENCE_FAST_TICKS = 9;

    /** How long it waits for the leader after the other's pre-vote request. */
    public static final int SECONDING_DELAY_FAST_TICKS = 3;

    /** How long a gap between the keepalives of a peer raises the timeout for its silence. */
    public static final int GAP_WINDOW_FAST_TICKS = 30_000;

    /** How long a new process is observed before that timeout can fall below {@code leaderTimeoutMs}. */
    public static final int GAP_OBSERVATION_FAST_TICKS = 1_000;

    /** How long a leader hears no quorum before it tells its followers, and stops sending entries. */
    public static final int LEADER_RECEIVE_TIMEOUT = 8;

    /** How long a follower waits for such a leader to recover, as it does if the followers were only paused. */
    public static final int IMPAIRED_LEADER_TIMEOUT = 3;

    /** How long a first election may take. It includes round trips and syncs, which a stream of heartbeats does not. */
    public static final int ELECTION_TIMEOUT = 20;

    /** How long after the loss of the leader a pre-vote waits for the answer of a voter that would win a tie. */
    public static final int PREFERRED_VOTER_TIMEOUT = 2;

    /** How long a suspect replica without a leader leaves the election to a majority that is not suspect. */
    public static final int SUSPECT_CANDIDACY_DELAY = 4 * ELECTION_TIMEOUT;

    /** How long a replica that has joined a running cluster leaves elections to others. The delay falls to 0 meanwhile. */
    public static final int RECENT_JOIN_PERIOD = 12_000;

    public static final int RECENT_JOIN_DELAY = 6;

    /** How long such a replica tries to hand over after it has won. It covers the round trips that repair a follower's log. */
    public static final int COLD_HANDOVER_PERIOD = 20;

    /** How long a leader continues while no responsive quorum follows it. No election waits for this. */
    public static final int QUORUM_TIMEOUT = 30;

    /** The silence of a control connection that suggests packet loss, or the start of a failover. */
    public static final int STALL_THRESHOLD = 5;

    /** How long control frames are sent twice after a stall. */
    public static final int COPY_PERIOD = 400;

    /** How long the application loop of a leader may run no task before the leadership is transferred. */
    public static final int APPLICATION_TIMEOUT = 200;

    /** As {@link #APPLICATION_TIMEOUT}, for a loop that does not get to run. One that computes never reaches it. */
    public static final int STARVATION_TIMEOUT = 7;

    /** How long the round trips of a leader may be much longer than those of a follower. It exceeds a retransmission. */
    public static final int SLOW_LINK_TIMEOUT = 20;

    /** How long a replica that has handed over for either reason counts as unfit to lead. */
    public static final int UNFIT_PERIOD = 12_000;

    /** How long an empty replica keeps a session with a leaderless peer from another disk of that id. Covers an election. */
    public static final int SESSION_ROTATION_INTERVAL = 200;

    public static final int TRANSFER_TIMEOUT = 30;
    public static final int READ_TIMEOUT = 100;
    public static final int RECONNECT_INTERVAL = 20;
    public static final int IDLE_CONNECTION_TIMEOUT = 300;

    /** How long a follower has to store a snapshot that was sent completely, before it is sent again. */
    public static final int SNAPSHOT_RETRY_INTERVAL = 400;

    /** As {@link #SNAPSHOT_RETRY_INTERVAL}, for one file of the entries that a log-only voter has retained. */
    public static final int RETAINED_RETRY_INTERVAL = 200;

    /** How long a log-only leader waits for a successor that is fit and not suspect, before it accepts any with the whole log. */
    public static final int PREFERRED_SUCCESSOR_TIMEOUT = 10;

    /** How far the state of a restarted replica can lag behind its last one, until it has a quorum. */
    public static final int COMMIT_HINT_INTERVAL = 100;

    /** How long a write of the log may take before the replica stops. */
    public static final int SYNC_TIMEOUT = 12_000;

    /** Covers the first TLS handshakes of a process, which do not scale with {@code leaderTimeoutMs}. */
    private static final int HANDSHAKE_DURATION_MS = 1_000;

    private Ticks() {}

    /** Returns the ticks after a start within which every running, reachable replica has connected. */
    public static int computeDiscoveryTicks(int leaderTimeoutMs) {
        return RECONNECT_INTERVAL + Math.ceilDiv(HANDSHAKE_DURATION_MS * LEADER_TIMEOUT, leaderTimeoutMs);
    }

    public static long computeFastPeriodNs(int leaderTimeoutMs) {
        return TimeUnit.MILLISECONDS.toNanos(leaderTimeoutMs) / MAX_SILENCE_FAST_TICKS;
    }

    public static long computePeriodNs(int leaderTimeoutMs) {
        return TimeUnit.MILLISECONDS.toNanos(leaderTimeoutMs) / LEADER_TIMEOUT;
    }
}
