package io.interlock.replica.archiving;

import io.interlock.archive.Archive;
import io.interlock.archive.ArchiveEntry;
import io.interlock.archive.History;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes committed entries to the archive and the history in batches. The writes need no sync, because a restart
 * replays the log, until the log is compacted. Its lookups see only what has been written. Thread-safe.
 */
public final class ArchiveWriter implements RecordLookup {
    private static final long MAX_BACKLOG_BYTES = 32 << 20;
    private static final int MAX_BATCH_ENTRIES = 1_024;

    private final Archive archive;
    private final History history;
    private final LinkedBlockingQueue<AppliedEntry> backlog = new LinkedBlockingQueue<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
    private volatile long writtenVersion;

    /** The first entry after a start counts as a step of the clock, because the time of its predecessor is unknown. */
    private long writtenWallTimeMs = Long.MAX_VALUE;

    private record AppliedEntry(
            History.Item historyItem,
            long wallTimeMs,
            @Nullable ArchiveEntry archiveEntry) {}

    public ArchiveWriter(Archive archive, History history) {
        this.archive = archive;
        this.history = history;
    }

    /** Queues an entry. If the disk has fallen too far behind, the caller writes the backlog itself. */
    public void enqueueEntry(History.Item historyItem, long wallTimeMs, @Nullable ArchiveEntry archiveEntry) {
        backlog.add(new AppliedEntry(historyItem, wallTimeMs, archiveEntry));
        if (backlogBytes.addAndGet(historyItem.bytes().length) > MAX_BACKLOG_BYTES) {
            writeBacklog();
        }
    }

    public void scheduleWrite(Executor executor) {
        if (!backlog.isEmpty() && isWriteScheduled.compareAndSet(false, true)) {
            executor.execute(() -> {
                writeBacklog();
                isWriteScheduled.set(false);
            });
        }
    }

    /** Writes every entry that was queued before the call. Blocks. */
    public synchronized void writeBacklog() {
        for (int remainingCount = backlog.size(); remainingCount > 0; remainingCount -= MAX_BATCH_ENTRIES) {
            // Entries leave the backlog only once written, so a failed write cannot leave a gap in the archive.
            List<AppliedEntry> batch = backlog.stream()
                    .limit(Math.min(remainingCount, MAX_BATCH_ENTRIES))
                    .toList();
            archive.append(batch.stream()
                    .map(AppliedEntry::archiveEntry)
                    .filter(Objects::nonNull)
                    .toList());
            for (AppliedEntry entry : batch) {
                if (entry.wallTimeMs() < writtenWallTimeMs) {
                    history.addClockStep(entry.historyItem().networkVersion());
                }
                writtenWallTimeMs = entry.wallTimeMs();
            }
            history.append(batch.stream().map(AppliedEntry::historyItem).toList());
            batch.forEach(entry ->
                    backlogBytes.addAndGet(-backlog.remove().historyItem().bytes().length));
            writtenVersion = batch.getLast().historyItem().networkVersion();
        }
    }

    /**
     * Removes what the previous incarnation stored beyond {@code restore}. An archive can be ahead
     * of the recovered log, and would otherwise skip the new entries that reuse those versions. Blocks.
     */
    public void removeReplacedEntries(RestorePoint restore) {
        if (restore.replacesEntriesOf(archive)) {
            history.removeItemsFrom(restore.firstVersion());
            history.sync();
            archive.removeEntriesFrom(restore.firstVersion());
            archive.sync();
        }
    }

    public long getWrittenVersion() {
        return writtenVersion;
    }

    public long getBacklogBytes() {
        return backlogBytes.get();
    }

    @Override
    public @Nullable Receipt findReceipt(ReceiptKey key) {
        return archive.findReceipt(key.user(), key.requestId());
    }

    @Override
    public @Nullable Decision findDecision(String decisionId) {
        return archive.findDecision(decisionId);
    }

    @Override
    public @Nullable Permit findEndedPermit(String permitId) {
        return archive.findEndedPermit(permitId);
    }
}
