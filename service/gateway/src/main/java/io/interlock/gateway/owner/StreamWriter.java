package io.interlock.gateway.owner;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the records of all streams of one gateway process, and keeps them until they are committed. A record is
 * <em>durable</em> once it is committed or synced. Thread-safe.
 */
final class StreamWriter {
    /** About 100 MB. Beyond it, connections close, so that the outstations keep their events. */
    private static final int MAX_UNCOMMITTED_RECORDS = 1_000_000;

    private final long runId;

    private final List<StreamRecord> records = new ArrayList<>();
    private final Map<String, PendingMark> marksByStation = new LinkedHashMap<>();
    private final Set<String> stationsWithUnsentMark = new LinkedHashSet<>();
    private final NavigableMap<Long, List<Runnable>> tasksByRecordCount = new TreeMap<>();

    /** The index of the first of {@link #records}, which is trimmed in large steps. */
    private long firstIndex;

    private volatile long committedCount;
    private volatile long syncedCount;

    /** A watermark on the gateway's clock, which holds once the first {@code recordCount} records are applied. */
    record PendingMark(
            String station,
            long streamId,
            long freshAtNs,
            long stationClockMs,
            boolean hasReadings,
            @Nullable Long eventsCompleteNs,
            long recordCount) {}

    StreamWriter(long runId) {
        this.runId = runId;
    }

    /** Returns the number of records up to and including {@code record}. */
    synchronized long appendRecord(StreamRecord record) {
        records.add(record);

        return getRecordCount();
    }

    synchronized void setMark(
            String station,
            long streamId,
            long freshAtNs,
            long stationClockMs,
            boolean hasReadings,
            @Nullable Long eventsCompleteNs) {
        marksByStation.put(
                station,
                new PendingMark(
                        station, streamId, freshAtNs, stationClockMs, hasReadings, eventsCompleteNs, getRecordCount()));
        stationsWithUnsentMark.add(station);
    }

    synchronized void removeMark(String station) {
        marksByStation.remove(station);
        stationsWithUnsentMark.remove(station);
    }

    synchronized long getRecordCount() {
        return firstIndex + records.size();
    }

    long getRunId() {
        return runId;
    }

    long getCommittedCount() {
        return committedCount;
    }

    long getDurableCount() {
        return Math.max(committedCount, syncedCount);
    }

    boolean isFull() {
        return getRecordCount() - committedCount >= MAX_UNCOMMITTED_RECORDS;
    }

    /** Runs {@code task}, which must not block, on any thread once the first {@code recordCount} records are durable. */
    synchronized void runWhenDurable(long recordCount, Runnable task) {
        tasksByRecordCount
                .computeIfAbsent(recordCount, absent -> new ArrayList<>())
                .add(task);
        runDueTasks();
    }

    /** Returns up to {@code maxCount} records from {@code startIndex}, or from the first uncommitted one if that is later. */
    synchronized StreamBatch readRecords(long startIndex, int maxCount) {
        int start = (int) (Math.max(startIndex, committedCount) - firstIndex);
        return new StreamBatch(
                runId,
                firstIndex + start,
                List.copyOf(records.subList(start, Math.min(records.size(), start + maxCount))));
    }

    /** Returns the unsent marks that hold after the first {@code recordCount} records, and counts them as sent. */
    synchronized List<PendingMark> drainMarks(long recordCount) {
        List<PendingMark> marks = stationsWithUnsentMark.stream()
                .map(station -> requireNonNull(marksByStation.get(station)))
                .filter(mark -> mark.recordCount() <= recordCount)
                .toList();
        marks.forEach(mark -> stationsWithUnsentMark.remove(mark.station()));
        return marks;
    }

    synchronized boolean hasUnsentMark() {
        return !stationsWithUnsentMark.isEmpty();
    }

    synchronized void resendMarks() {
        stationsWithUnsentMark.addAll(marksByStation.keySet());
    }

    synchronized void markCommitted(long recordCount) {
        committedCount = Math.max(committedCount, recordCount);
        if (2 * (committedCount - firstIndex) >= records.size()) {
            records.subList(0, (int) (committedCount - firstIndex)).clear();
            firstIndex = committedCount;
        }
        runDueTasks();
    }

    /** Records that each of the first {@code recordCount} records is synced or committed. */
    synchronized void markSynced(long recordCount) {
        syncedCount = Math.max(syncedCount, recordCount);
        runDueTasks();
    }

    private void runDueTasks() {
        while (!tasksByRecordCount.isEmpty() && tasksByRecordCount.firstKey() <= getDurableCount()) {
            tasksByRecordCount.pollFirstEntry().getValue().forEach(Runnable::run);
        }
    }
}
