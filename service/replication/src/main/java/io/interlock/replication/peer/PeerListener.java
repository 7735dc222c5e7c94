package io.interlock.replication.peer;

import io.interlock.replication.model.ChunkedPayload;

/** Receives the events of {@link PeerNetwork} on the consensus loop. */
public interface PeerListener {
    void onPeerOpen(Peer peer);

    void onPeerClose(Peer peer);

    void onMessage(Peer peer, ConsensusMessage message);

    void onPayload(Peer peer, PayloadKind kind, ChunkedPayload payload);

    /** Reports that {@code replicaId} belongs to a later {@code incarnation} than this replica, which may have none. */
    void onLaterIncarnation(String replicaId, long incarnation);
}
