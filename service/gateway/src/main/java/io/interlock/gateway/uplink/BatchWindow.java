package io.interlock.gateway.uplink;

import io.interlock.core.api.telemetry.StationReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The batches that were sent and are not yet committed. While the window is full, changes wait in their streams, so a
 * slow or absent leader costs the gateway a bounded amount of memory.
 */
final class BatchWindow {
    private static final int MAX_BATCHES = 64;

    /** Also bounds the work that one gateway can queue ahead of a command on the leader. */
    private static final int MAX_ITEMS = 32_768;

    private final Deque<SentBatch> batches = new ArrayDeque<>();
    private long lastBatchId;
    private long lastCopiedBatchId;
    private int itemCount;

    private record SentBatch(long batchId, List<StationReport> reports, int itemCount) {}

    /** Returns a measure of the size of {@code report} and of the work to apply it. */
    static int countItems(StationReport report) {
        StationReport.Snapshot snapshot = report.snapshot();
        return 1
                + report.changes().size()
                + report.commands().size()
                + (snapshot == null ? 0 : snapshot.readings().size());
    }

    static int countItems(List<StationReport> reports) {
        return reports.stream().mapToInt(BatchWindow::countItems).sum();
    }

    boolean isFull() {
        return batches.size() >= MAX_BATCHES || itemCount >= MAX_ITEMS;
    }

    long getNextBatchId() {
        return lastBatchId + 1;
    }

    int getBatchCount() {
        return batches.size();
    }

    /** Adds a batch and returns its id. */
    long addBatch(List<StationReport> reports) {
        int batchItemCount = countItems(reports);
        batches.add(new SentBatch(++lastBatchId, reports, batchItemCount));
        itemCount += batchItemCount;
        return lastBatchId;
    }

    /** Returns the changes and command results of the batches that were added since the last call. */
    Stream<StationReport> copyNewEvents() {
        long firstBatchId = lastCopiedBatchId + 1;
        lastCopiedBatchId = lastBatchId;
        return batches.stream()
                .filter(batch -> batch.batchId() >= firstBatchId)
                .flatMap(batch -> batch.reports().stream())
                .filter(report -> report.snapshot() == null && report.hasData())
                .map(report -> report.withWatermark(null));
    }

    void removeCommitted(long batchId) {
        while (!batches.isEmpty() && batches.getFirst().batchId() <= batchId) {
            itemCount -= batches.removeFirst().itemCount();
        }
    }

    /**
     * Empties the window, and returns its reports batch by batch.
     * Watermarks are removed, because they hold only in the term for which they were computed.
     */
    List<List<StationReport>> drainForResend() {
        List<List<StationReport>> uncommitted = batches.stream()
                .map(SentBatch::reports)
                .map(reports -> reports.stream()
                        .map(report -> report.withWatermark(null))
                        .toList())
                .toList();
        batches.clear();
        itemCount = 0;
        return uncommitted;
    }
}
