package io.interlock.replica.archiving;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.archive.Archive;
import io.interlock.archive.StoredEntry;
import io.interlock.replica.peer.PeerChannel;
import io.interlock.replica.peer.PeerMessage.ArchiveRequest;
import io.interlock.replica.peer.PeerMessage.ArchiveResponse;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies from renamed archives and from peers the archive entries that an installed snapshot skipped, and serves such requests of peers. */
public final class ArchiveCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCopier.class);
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long MIN_RESPONSE_TIMEOUT_NS = MILLISECONDS.toNanos(500);
    private static final long MAX_RESPONSE_TIMEOUT_NS = MILLISECONDS.toNanos(60_000);

    /** How long a response that has begun to arrive may stall. It covers the next 64 KiB at 150 kbit/s. */
    private static final long STALL_TIMEOUT_NS = MILLISECONDS.toNanos(4_000);

    private final EventLoop loop;
    private final Executor backgroundExecutor;
    private final Archive archive;
    private final PeerChannel peers;
    private final Supplier<List<String>> peerIds;
    private final LongSupplier receivedChunkCount;

    private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
    private @Nullable Cancellable responseTimeout;
    private ArchiveSalvager salvager = new ArchiveSalvager(List.of(), List.of(), 0);
    private int sourceIndex;
    private long lastResponseNs;
    private long lastIntervalNs;

    /** Follows the speed of the link, because each timeout queues a duplicate chunk ahead of the next one. */
    private long responseTimeoutNs;

    public ArchiveCopier(
            EventLoop loop,
            Executor backgroundExecutor,
            Archive archive,
            PeerChannel peers,
            Supplier<List<String>> peerIds,
            LongSupplier receivedChunkCount) {
        this.loop = loop;
        this.backgroundExecutor = backgroundExecutor;
        this.archive = archive;
        this.peers = peers;
        this.peerIds = peerIds;
        this.receivedChunkCount = receivedChunkCount;
    }

    /** Returns a future that completes on the loop once the archive reaches {@code networkVersion}. */
    public CompletableFuture<Void> copyArchive(long networkVersion, List<RestorePoint> restores) {
        if (archive.getLastVersion() < networkVersion) {
            LOGGER.info(
                    "Copying the archive from version {} to {} from peers", archive.getLastVersion(), networkVersion);
        }
        salvager = new ArchiveSalvager(archive.getCorruptCopies(), restores, networkVersion);
        completion = new CompletableFuture<>();
        responseTimeoutNs = MIN_RESPONSE_TIMEOUT_NS;
        lastResponseNs = loop.getMonotonicTimeNs();
        lastIntervalNs = 0;
        if (isComplete() || salvager.copies().isEmpty()) {
            requestChunk();
        } else {
            backgroundExecutor.execute(this::salvageAndRequestChunk);
        }
        return completion;
    }

    /** During a copy, the archive has only entries of the snapshot's history, which a peer may need for its own copy. */
    public boolean isCopying() {
        return !completion.isDone();
    }

    public void handleRequest(String senderId, ArchiveRequest request) {
        backgroundExecutor.execute(() -> {
            List<byte[]> entries = archive.readEncoded(request.afterVersion(), request.lastVersion(), CHUNK_BYTES);
            if (!entries.isEmpty()) {
                loop.execute(() -> peers.sendMessage(senderId, new ArchiveResponse(request.afterVersion(), entries)));
            }
        });
    }

    public void handleResponse(ArchiveResponse response) {
        long nowNs = loop.getMonotonicTimeNs();
        long intervalNs = nowNs - lastResponseNs;
        // One long interval may be an outage. A slow link delays the next response too, even if that is a duplicate.
        responseTimeoutNs =
                Math.clamp(4 * Math.min(intervalNs, lastIntervalNs), MIN_RESPONSE_TIMEOUT_NS, MAX_RESPONSE_TIMEOUT_NS);
        lastResponseNs = nowNs;
        lastIntervalNs = intervalNs;
        if (responseTimeout != null && response.afterVersion() == archive.getLastVersion()) {
            responseTimeout.cancel();
            responseTimeout = null;
            backgroundExecutor.execute(() -> {
                archive.appendEncoded(response.entries());
                salvageAndRequestChunk();
            });
        }
    }

    private void salvageAndRequestChunk() {
        salvager.readSuccessors(
                archive.getLastEntry(),
                entries -> archive.appendEncoded(
                        entries.stream().map(StoredEntry::payload).toList()));
        loop.execute(this::requestChunk);
    }

    private boolean isComplete() {
        return archive.getLastVersion() >= salvager.targetVersion();
    }

    private void requestChunk() {
        if (isComplete()) {
            responseTimeout = null;
            completion.complete(null);
            return;
        }
        scheduleRetry(responseTimeoutNs);
        List<String> sources = peerIds.get();
        if (!sources.isEmpty()) {
            peers.sendMessage(
                    sources.get(Math.floorMod(sourceIndex, sources.size())),
                    new ArchiveRequest(archive.getLastVersion(), salvager.targetVersion()));
        }
    }

    /** A retry while a response is arriving would only take its bandwidth. */
    private void scheduleRetry(long delayNs) {
        long initialChunkCount = receivedChunkCount.getAsLong();
        responseTimeout = loop.schedule(delayNs, () -> {
            if (receivedChunkCount.getAsLong() == initialChunkCount) {
                sourceIndex++;
                requestChunk();
            } else {
                scheduleRetry(STALL_TIMEOUT_NS);
            }
        });
    }
}
