package io.interlock.replica.simulation;

import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.peer.PeerMessage;
import java.util.function.Supplier;

/** Observes the entries that pass between simulated replicas and their logs. */
public interface LogObserver {
    /** Runs when a leader appends {@code entry}, before its log has sent or stored it. */
    default void onAppend(String replicaId, LogEntry entry) {}

    /** Runs on each replica that learns the commit of {@code entry}, before it applies the entry. */
    default void onCommit(String replicaId, LogEntry entry) {}

    /** Returns whether the appends of {@code replicaId} are lost before they reach its log. */
    default boolean dropsAppends(String replicaId) {
        return false;
    }

    default boolean dropsMessage(String receiverId, Supplier<PeerMessage> message) {
        return false;
    }
}
