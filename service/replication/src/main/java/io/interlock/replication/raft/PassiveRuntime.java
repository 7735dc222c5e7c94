package io.interlock.replication.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The executor, transport and clock that make MicroRaft a passive state machine. Calls run inline, timers never fire,
 * the last message is captured instead of sent, and the clock advances only on request. MicroRaft's own timers have a
 * resolution of one second and a fixed jitter; see journal/consensus.md.
 */
final class PassiveRuntime implements RaftNodeExecutor, Transport, InstantSource {
    private Instant now = Instant.EPOCH;
    private @Nullable RaftMessage lastMessage;

    /** Makes MicroRaft consider the last leader silent, which it requires before it grants a vote. */
    void expireLeaderTimeout() {
        now = now.plusSeconds(RaftConfig.DEFAULT_LEADER_HEARTBEAT_TIMEOUT_SECS);
    }

    /** Returns the response of {@code node} to {@code request}. */
    RaftMessage exchangeMessage(RaftNode node, RaftMessage request) {
        lastMessage = null;
        node.handle(request);
        return takeResponse();
    }

    private RaftMessage takeResponse() {
        if (lastMessage == null) {
            // MicroRaft logs and swallows the exceptions of its handlers.
            throw new IllegalStateException("MicroRaft failed to handle a request; its error is logged above");
        }
        return lastMessage;
    }

    @Override
    public Instant instant() {
        return now;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** Drops MicroRaft's flush task, which would count the leader's queued writes as durable. */
    @Override
    public void submit(Runnable task) {}

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {}

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        if (!(message instanceof AppendEntriesRequest)) {
            lastMessage = message;
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return false;
    }
}
