package io.interlock.replication.consensus;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.ConsensusMessage.TakeoverState;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.Ticks;
import org.jspecify.annotations.Nullable;

/** Makes a replica that has recently joined a running cluster campaign later, because its code is not compiled yet. */
final class JoinDelay {
    /** For this long after it has joined, a replica is much slower than one that has run for this much longer. */
    private static final int COLD_TICKS = Ticks.RECENT_JOIN_PERIOD / 4;

    private final Quorums quorums;
    private int recentJoinTicks;

    JoinDelay(Quorums quorums) {
        this.quorums = quorums;
    }

    void onTick() {
        boolean isJoining = quorums.isSelfSuspect() && quorums.isTrustedMajority(Peer::isResponsive);
        recentJoinTicks = isJoining ? Ticks.RECENT_JOIN_PERIOD : Math.max(0, recentJoinTicks - 1);
    }

    int getRecentJoinTicks() {
        return recentJoinTicks;
    }

    boolean isColderThan(Peer voter) {
        TakeoverState takeover = voter.getState().takeover();
        return recentJoinTicks > Ticks.RECENT_JOIN_PERIOD - COLD_TICKS
                && takeover != null
                && !takeover.isWarmingUp()
                && recentJoinTicks - takeover.recentJoinTicks() >= COLD_TICKS;
    }

    /** The delay is relative to the survivor that has run longest, so that one of them has none. */
    int computeDelayTicks(@Nullable MemberId lostLeader) {
        int minJoinTicks = recentJoinTicks;
        for (Peer voter : quorums.listConnectedVoters()) {
            TakeoverState takeover = voter.getState().takeover();
            if (!voter.getMemberId().equals(lostLeader) && voter.hasRecentInput() && !voter.isLogOnly()) {
                minJoinTicks = Math.min(minJoinTicks, takeover == null ? 0 : takeover.recentJoinTicks());
            }
        }
        return Math.ceilDiv(Ticks.RECENT_JOIN_DELAY * (recentJoinTicks - minJoinTicks), Ticks.RECENT_JOIN_PERIOD);
    }
}
