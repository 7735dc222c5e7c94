package io.interlock.replication.consensus;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.raft.RaftCore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Counts how long each voter has been unresponsive. Followers count too, so a change of leader delays no demotion. */
final class Absences {
    private final RaftCore raft;
    private final PeerNetwork network;
    private final LongSupplier demotionDelayTicks;
    private final Map<MemberId, Long> absentTicksByVoter = new HashMap<>();

    Absences(RaftCore raft, PeerNetwork network, LongSupplier demotionDelayTicks) {
        this.raft = raft;
        this.network = network;
        this.demotionDelayTicks = demotionDelayTicks;
    }

    void onTick() {
        List<MemberId> voters = raft.getMembership().voters();
        absentTicksByVoter.keySet().retainAll(voters);
        for (MemberId voter : voters) {
            Peer peer = network.findMember(voter);
            if (voter.equals(raft.getSelf()) || (peer != null && peer.isResponsive())) {
                absentTicksByVoter.remove(voter);
            } else {
                absentTicksByVoter.merge(voter, 1L, Long::sum);
            }
        }
    }

    /** Returns the voters that have been absent for the demotion delay. */
    List<MemberId> listAbsentVoters() {
        return raft.getMembership().voters().stream()
                .filter(voter -> absentTicksByVoter.getOrDefault(voter, 0L) >= demotionDelayTicks.getAsLong())
                .toList();
    }
}
