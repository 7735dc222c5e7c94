package io.interlock.replica.archiving;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.archive.Archive;
import io.interlock.replica.peer.PeerChannel;
import io.interlock.replica.peer.PeerMessage.ArchiveRequest;
import io.interlock.replica.peer.PeerMessage.ArchiveResponse;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies from peers the archive entries that an installed snapshot skipped, and serves such requests of peers. */
public final class ArchiveCopier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCopier.class);
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long MIN_RESPONSE_TIMEOUT_NS = MILLISECONDS.toNanos(500);
    private static final long MAX_RESPONSE_TIMEOUT_NS = MILLISECONDS.toNanos(60_000);

    private final EventLoop loop;
    private final Executor backgroundExecutor;
    private final Archive archive;
    private final PeerChannel peers;
    private final Supplier<List<String>> peerIds;

    private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
    private @Nullable Cancellable responseTimeout;
    private long targetVersion;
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
            Supplier<List<String>> peerIds) {
        this.loop = loop;
        this.backgroundExecutor = backgroundExecutor;
        this.archive = archive;
        this.peers = peers;
        this.peerIds = peerIds;
    }

    /** Returns a future that completes on the loop once the archive reaches {@code networkVersion}. */
    public CompletableFuture<Void> copyArchive(long networkVersion) {
        if (archive.getLastVersion() < networkVersion) {
            LOGGER.info(
                    "Copying the archive from version {} to {} from peers", archive.getLastVersion(), networkVersion);
        }
        targetVersion = networkVersion;
        completion = new CompletableFuture<>();
        responseTimeoutNs = MIN_RESPONSE_TIMEOUT_NS;
        lastResponseNs = loop.getMonotonicTimeNs();
        lastIntervalNs = 0;
        requestChunk();
        return completion;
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
                loop.execute(this::requestChunk);
            });
        }
    }

    private void requestChunk() {
        if (archive.getLastVersion() >= targetVersion) {
            responseTimeout = null;
            completion.complete(null);
            return;
        }
        responseTimeout = loop.schedule(responseTimeoutNs, () -> {
            sourceIndex++;
            requestChunk();
        });
        List<String> sources = peerIds.get();
        if (!sources.isEmpty()) {
            peers.sendMessage(
                    sources.get(Math.floorMod(sourceIndex, sources.size())),
                    new ArchiveRequest(archive.getLastVersion(), targetVersion));
        }
    }
}
