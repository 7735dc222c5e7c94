package io.interlock.replication.warmup;

import io.interlock.replication.LogListener;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicatedLogs;
import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.storage.Storage;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/** A temporary cluster of two replicas in memory, which elects a leader, commits entries and stops. */
public final class ConsensusWarmUp {
    private static final Map<String, String> ADDRESSES = Map.of("warm-up-1", "memory:1", "warm-up-2", "memory:2");
    private static final int ENTRY_COUNT = 1_000;
    private static final int ENTRIES_PER_TERM = 20;
    private static final byte[] PAYLOAD = new byte[200];

    private final List<ReplicatedLog> logs = new ArrayList<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    private ConsensusWarmUp() {}

    /** Runs on {@code loop}, which must not be the consensus loop of a running replica. */
    public static CompletableFuture<Void> runOn(EventLoop loop) {
        ConsensusWarmUp warmUp = new ConsensusWarmUp();
        Map<String, Function<EventLoop, ConnectionHandler>> listeners = new HashMap<>();
        // The logging configuration drops the messages of this phase.
        loop.execute(() -> MDC.put("phase", "warm-up"));
        loop.execute(() -> ADDRESSES.forEach((id, address) -> warmUp.startReplica(
                ReplicationSettings.of(id, address, ADDRESSES),
                loop,
                new InMemoryNetwork(new Identity(Identity.Role.REPLICA, id), listeners))));
        return warmUp.completion.whenComplete((result, failure) -> warmUp.logs.forEach(log -> {
            var unused = log.stop();
        }));
    }

    private void startReplica(ReplicationSettings settings, EventLoop loop, Network network) {
        Storage storage = new DiscardingStorage();
        ReplicatedLogs.bootstrap(storage, settings.replicaId(), 1, ADDRESSES, null);
        ReplicatedLog log = ReplicatedLogs.create(
                settings,
                new ReplicationEnvironment(
                        loop, loop, loop, loop, network, storage, new SplittableRandom(logs.size())));
        logs.add(log);
        log.start(new Appender(log));
    }

    /** As leader, alternates appends with reads and leadership transfers. */
    private final class Appender implements LogListener {
        private final ReplicatedLog log;
        private boolean isLeader;

        Appender(ReplicatedLog log) {
            this.log = log;
        }

        @Override
        public void onCommit(long index, long term, byte[] payload) {
            if (index >= ENTRY_COUNT) {
                completion.complete(null);
            } else if (isLeader) {
                CompletableFuture<Void> step =
                        index % ENTRIES_PER_TERM == 0 ? log.transferLeadership() : log.awaitReadBarrier();
                var unused = step.whenComplete((result, failure) -> log.append(term, PAYLOAD));
            }
        }

        @Override
        public void onLeaderChange(long term, @Nullable String leaderId) {
            isLeader = false;
        }

        @Override
        public void onLeaderReady(long term) {
            isLeader = true;
            log.append(term, PAYLOAD);
        }

        @Override
        public CompletableFuture<byte[]> takeSnapshot(long index) {
            return CompletableFuture.completedFuture(PAYLOAD);
        }

        @Override
        public CompletableFuture<Void> installSnapshot(long index, byte[] snapshot) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void onMessage(String senderId, byte[] payload) {}

        @Override
        public void onFatalError(String message, Throwable cause) {
            completion.completeExceptionally(cause);
        }
    }
}
