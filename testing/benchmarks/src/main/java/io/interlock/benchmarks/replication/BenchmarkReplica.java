package io.interlock.benchmarks.replication;

import io.interlock.deployment.CertificateIssuer;
import io.interlock.replication.LogListener;
import io.interlock.replication.ReplicatedLog;
import io.interlock.replication.ReplicationEnvironment;
import io.interlock.replication.ReplicationSettings;
import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.storage.FileStorage;
import io.interlock.transport.Identity;
import io.interlock.transport.NettyEventLoop;
import io.interlock.transport.NettyNetwork;
import io.interlock.transport.TlsFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** A replica with real threads, TLS and files, whose application only records the latency of each commit. */
final class BenchmarkReplica implements LogListener {
    private static final ThreadFactory THREAD_FACTORY =
            Thread.ofPlatform().daemon().factory();

    final Recorder latenciesNs = new Recorder(3);
    final ReplicatedLog log;
    volatile long leaderTerm;
    volatile int snapshotBytes;

    private final NettyEventLoop applicationLoop = new NettyEventLoop("application");
    private final Executor backgroundExecutor = Executors.newFixedThreadPool(2, THREAD_FACTORY);

    BenchmarkReplica(String id, Map<String, String> addresses, Path directory, CertificateIssuer issuer)
            throws IOException {
        Identity identity = new Identity(Identity.Role.REPLICA, id);
        TlsFiles tlsFiles = TlsFiles.locate(directory, identity);
        issuer.writeTlsFiles(directory, List.of(identity), List.of());
        FileStorage storage = new FileStorage(directory.resolve(id));
        ReplicatedLogs.bootstrap(storage, id, 1, addresses, null);
        log = ReplicatedLogs.create(
                ReplicationSettings.of(id, Objects.requireNonNull(addresses.get(id)), addresses),
                new ReplicationEnvironment(
                        new NettyEventLoop("consensus"),
                        applicationLoop,
                        applicationLoop::getCpuTimeNs,
                        Executors.newSingleThreadExecutor(THREAD_FACTORY),
                        backgroundExecutor,
                        NettyNetwork.createWithTls(tlsFiles),
                        storage,
                        new SecureRandom()));
    }

    void appendEntry(long scheduledNs, int sizeBytes) {
        byte[] payload = ByteBuffer.allocate(sizeBytes).putLong(scheduledNs).array();
        applicationLoop.execute(() -> log.append(leaderTerm, payload));
    }

    @Override
    public void onCommit(long index, long term, byte[] payload) {
        latenciesNs.recordValue(System.nanoTime() - ByteBuffer.wrap(payload).getLong());
    }

    @Override
    public void onLeaderChange(long term, @Nullable String leaderId) {
        leaderTerm = 0;
    }

    @Override
    public void onLeaderReady(long term) {
        leaderTerm = term;
    }

    @Override
    public CompletableFuture<byte[]> takeSnapshot(long index) {
        return CompletableFuture.supplyAsync(() -> new byte[snapshotBytes], backgroundExecutor);
    }

    @Override
    public CompletableFuture<Void> installSnapshot(long index, byte[] snapshot) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void onMessage(String senderId, byte[] payload) {}

    @Override
    public void onFatalError(String message, Throwable cause) {
        throw new IllegalStateException(message, cause);
    }
}
