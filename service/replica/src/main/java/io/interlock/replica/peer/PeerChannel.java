package io.interlock.replica.peer;

/** Sends a message to another replica, at most once. */
@FunctionalInterface
public interface PeerChannel {
    void sendMessage(String replicaId, PeerMessage message);
}
