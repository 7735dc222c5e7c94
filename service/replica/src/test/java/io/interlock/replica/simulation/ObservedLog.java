package io.interlock.replica.simulation;

import io.interlock.core.state.log.LogEntry;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.replica.commit.EncodedEntry;
import io.interlock.replica.peer.PeerMessage;
import io.interlock.replication.LogListener;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationStatus;
import io.interlock.transport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Reports the traffic of a log to observers. An observer may kill the process, which then sees nothing further. */
final class ObservedLog implements ReplicatedLog, LogListener {
    private final SimulatedProcess process;
    private final ReplicatedLog log;
    private final List<LogObserver> observers;
    private LogListener listener;

    ObservedLog(SimulatedProcess process, ReplicatedLog log, List<LogObserver> observers) {
        this.process = process;
        this.log = log;
        this.observers = observers;
    }

    @Override
    public void start(LogListener newListener) {
        listener = newListener;
        log.start(this);
    }

    @Override
    public void append(long term, byte[] payload) {
        notifyObservers(payload, (observer, entry) -> observer.onAppend(process.getHost(), entry));
        if (process.isAlive() && observers.stream().noneMatch(observer -> observer.dropsAppends(process.getHost()))) {
            log.append(term, payload);
        }
    }

    @Override
    public void onCommit(long index, long term, byte[] payload) {
        notifyObservers(payload, (observer, entry) -> observer.onCommit(process.getHost(), entry));
        if (process.isAlive()) {
            listener.onCommit(index, term, payload);
        }
    }

    private void notifyObservers(byte[] payload, BiConsumer<LogObserver, LogEntry> notification) {
        for (EncodedEntry encoded : EncodedEntry.decodeBatch(payload)) {
            List.copyOf(observers).forEach(observer -> notification.accept(observer, encoded.entry()));
        }
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
        return log.awaitReadBarrier();
    }

    @Override
    public void sendMessage(String replicaId, byte[] payload) {
        if (observers.stream()
                .noneMatch(observer ->
                        observer.dropsMessage(replicaId, () -> BinaryCodec.decode(payload, PeerMessage.class)))) {
            log.sendMessage(replicaId, payload);
        }
    }

    @Override
    public long getReceivedChunkCount() {
        return log.getReceivedChunkCount();
    }

    @Override
    public ReplicationStatus getStatus() {
        return log.getStatus();
    }

    @Override
    public CompletableFuture<Void> addMember(String replicaId, String address) {
        return log.addMember(replicaId, address);
    }

    @Override
    public CompletableFuture<Void> removeMember(String replicaId) {
        return log.removeMember(replicaId);
    }

    @Override
    public CompletableFuture<Void> transferLeadershipTo(String replicaId) {
        return log.transferLeadershipTo(replicaId);
    }

    @Override
    public void setLeaderTimeoutExtended(boolean isExtended) {
        log.setLeaderTimeoutExtended(isExtended);
    }

    @Override
    public void enableDemotion(Duration delay) {
        log.enableDemotion(delay);
    }

    @Override
    public CompletableFuture<Void> stop() {
        return log.stop();
    }

    @Override
    public void onLeaderChange(long term, String leaderId) {
        listener.onLeaderChange(term, leaderId);
    }

    @Override
    public void onLeaderReady(long term) {
        listener.onLeaderReady(term);
    }

    @Override
    public boolean isSnapshotRequested() {
        return listener.isSnapshotRequested();
    }

    @Override
    public CompletableFuture<byte[]> takeSnapshot(long index) {
        return listener.takeSnapshot(index);
    }

    @Override
    public CompletableFuture<Void> installSnapshot(long index, byte[] snapshot) {
        return listener.installSnapshot(index, snapshot);
    }

    @Override
    public void onMessage(String senderId, byte[] payload) {
        listener.onMessage(senderId, payload);
    }

    @Override
    public void onFatalError(String message, Throwable cause) {
        listener.onFatalError(message, cause);
    }

    @Override
    public void setStorageFull(boolean isFull) {
        log.setStorageFull(isFull);
    }
}
