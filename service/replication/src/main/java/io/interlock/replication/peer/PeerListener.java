package io.interlock.replication.peer;

import io.interlock.replication.model.ChunkedPayload;

/** Receives the events of {@link PeerNetwork} on the consensus loop. */
public interface PeerListener {
    void onPeerOpen(Peer peer);

    void onPeerClose(Peer peer);

    void onMessage(Peer peer, ConsensusMessage message);

    void onPayload(Peer peer, PayloadKind kind, ChunkedPayload payload);

    /** Reports that the {@code incarnation} of {@code replicaId} replaces that of this replica, which may have none. */
    void onIncarnationReplaced(String replicaId, long incarnation);

    /** Returns whether this replica knows a leader, or is the only voter. */
    boolean isIncarnationActive();
}
