package io.interlock.gateway.uplink;

import io.interlock.gateway.stream.LogClock;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Messages to and from the current leader, for the components that keep a state of their own in step with it. */
public interface LeaderChannel {
    /** Runs on the channel's event loop. */
    interface Listener {
        /** The leader may lack every message that was sent before. */
        void onNewLeader();

        void onMessage(ReplicaToGateway message);

        /** A replica that may become the leader asks for the open requests of the proxies. */
        default void repeatProxyMessages(Consumer<GatewayToReplica> sender) {}
    }

    EventLoop getLoop();

    /** Drops {@code message} if there is no leader. Call it on the event loop. */
    void sendToLeader(GatewayToReplica message);

    /**
     * Runs {@code task} once a leader has committed all that was reported before. It replaces a waiting task with the same
     * {@code key}. Call it on the event loop.
     */
    void runAfterCommit(String key, Runnable task);

    /** Returns the leader's clock, or null unless the gateway has a leader and its catalog. Call it on the event loop. */
    @Nullable
    LogClock findSynchronizedClock();

    /** Returns false if there is no leader, or its format level lacks {@code type}. Call it on the event loop. */
    boolean canSend(Class<? extends GatewayToReplica> type);

    /** Reports a connection without data transfer as a link to {@code station}. Call it on the event loop. */
    void setStandby(String station, boolean isStandby);

    /** Returns whether no leader has been heard for longer than a failover takes. Thread-safe. */
    boolean isLeaderless();

    /** Returns the time since a leader was last heard. Thread-safe. */
    long getLeaderSilenceNs();
}
