package io.interlock.replication;

import io.interlock.replication.model.ChunkedPayload;
import io.interlock.replication.model.HardState;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.peer.ConsensusMessage;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import io.interlock.replication.peer.PayloadKind;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.PeerListener;
import io.interlock.replication.peer.PeerNetwork;
import io.interlock.replication.peer.Ticks;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.util.List;
import java.util.Map;

/** Requests votes from one voter, with the heartbeat of releases up to 3.1.0. */
final class LegacyCandidate implements PeerListener {
    private final SimulatedLogCluster cluster;
    private final PeerNetwork network;
    private final String voterId;
    private int term = 100;
    private boolean isGranted;

    LegacyCandidate(SimulatedLogCluster cluster, String id, String voterId) {
        this.cluster = cluster;
        this.voterId = voterId;
        SimulatedProcess process = cluster.world.startProcess(id);
        network = new PeerNetwork(
                ReplicationSettings.of(id, SimulatedLogCluster.formatAddress(id), Map.of()),
                new ReplicationEnvironment(
                        process,
                        process,
                        process,
                        process,
                        process.createNetwork(new Identity(Identity.Role.REPLICA, id)),
                        cluster.getDisk(id),
                        cluster.world.createRandom()),
                () -> new HardState(new MemberId(id, MemberId.INITIAL_DISK_ID), 1, 1, null),
                () -> LogPosition.ORIGIN,
                1,
                this);
        network.start();
        process.schedulePeriodically(Ticks.computePeriodNs(cluster.leaderTimeoutMs), network::onTick);
    }

    /** Returns whether the voter grants its vote in a new term for a log that ends at {@code lastPosition}. */
    boolean requestVote(LogPosition lastPosition) {
        cluster.runForMs(1_000);
        isGranted = false;
        term++;
        for (VoteKind kind : List.of(VoteKind.PRE_VOTE, VoteKind.VOTE)) {
            network.findReplica(voterId)
                    .sendMessage(new RequestVote(kind, term, lastPosition.index(), lastPosition.term()));
            cluster.runForMs(100);
        }
        return isGranted;
    }

    @Override
    public void onPeerOpen(Peer peer) {
        peer.sendMessage(PeerState.UNKNOWN);
    }

    @Override
    public void onMessage(Peer peer, ConsensusMessage message) {
        isGranted |= message instanceof Vote vote && vote.isGranted() && !vote.isPreVote();
    }

    @Override
    public void onPeerClose(Peer peer) {}

    @Override
    public void onPayload(Peer peer, PayloadKind kind, ChunkedPayload payload) {}

    @Override
    public void onLaterIncarnation(String replicaId, long incarnation) {}
}
