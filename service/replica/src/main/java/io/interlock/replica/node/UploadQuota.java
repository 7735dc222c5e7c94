package io.interlock.replica.node;

import static java.util.concurrent.TimeUnit.HOURS;

import io.interlock.replica.ServiceException;
import java.util.HashMap;
import java.util.Map;

/** Bounds the chunks that each user leaves in the archive without a committed proposal. Thread-safe. */
final class UploadQuota {
    /** 128 MiB, which is five uploads of 12,600 stations. */
    static final int MAX_UNPROPOSED_CHUNKS = 1_024;

    static final long WINDOW_NS = HOURS.toNanos(1);

    private final Map<String, Usage> usageByUser = new HashMap<>();

    private record Usage(long windowStartNs, int chunkCount) {}

    /** Counts one chunk of {@code user}, or throws {@link ServiceException}. */
    synchronized void acquireChunk(String user, long nowNs) {
        usageByUser.values().removeIf(usage -> nowNs - usage.windowStartNs() >= WINDOW_NS);
        Usage usage = usageByUser.getOrDefault(user, new Usage(nowNs, 0));
        if (usage.chunkCount() >= MAX_UNPROPOSED_CHUNKS) {
            throw ServiceException.createOverloaded(
                    "This user has uploaded 128 MiB of models within an hour, and no proposal was accepted");
        }
        usageByUser.put(user, new Usage(usage.windowStartNs(), usage.chunkCount() + 1));
    }

    /** Returns the {@code chunkCount} chunks of a committed proposal to the quota of {@code user}. */
    synchronized void releaseChunks(String user, int chunkCount) {
        usageByUser.computeIfPresent(
                user, (key, usage) -> new Usage(usage.windowStartNs(), Math.max(0, usage.chunkCount() - chunkCount)));
    }
}
