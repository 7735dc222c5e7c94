package io.interlock.core.state.ownership;

import static java.util.Objects.requireNonNullElseGet;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.MissedEvents;
import io.interlock.core.api.telemetry.RelayedEvent;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PVector;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/**
 * The status events that wait for a SCADA. Each proxy has one <em>current</em> buffer, which the next owner inherits. The events of any other
 * connection are <em>late</em>: they could revert newer values, so those that its own SCADA does not acknowledge go to the journal.
 */
public final class RelayTable {
    /** Far above the number of stations of the largest grid. The events of further proxies are late. */
    private static final int MAX_CURRENT_BUFFERS = 20_000;

    /** Holds full buffers of time-tagged events for 420 proxies. Beyond it, no buffer grows past an equal share, so a fixed set of proxies stays below twice this. */
    static final long MAX_TOTAL_BYTES = 96L << 20;

    /** A late connection without a record for this long has uploaded all acknowledgements of its SCADA. */
    private static final long LATE_RECORD_TIMEOUT_MS = 5_000;

    private static final int EVENTS_PER_JOURNAL_RECORD = 100;

    /** Bounds the size of an entry in the archive, and exceeds the number of events in a batch. */
    private static final int MAX_JOURNAL_RECORDS_PER_ENTRY = 50;

    private PSortedMap<String, RelayBuffer> currentBuffers = TreePMap.empty();
    private PSortedMap<StreamKey, RelayBuffer> lateBuffers = TreePMap.empty();
    private PVector<MissedEvents> journalQueue = TreePVector.empty();
    private long totalByteCount;

    private record StreamKey(String station, long streamId) implements Comparable<StreamKey> {
        StreamKey(RelayBuffer buffer) {
            this(buffer.station(), buffer.streamId());
        }

        @Override
        public int compareTo(StreamKey other) {
            return streamId == other.streamId
                    ? station.compareTo(other.station)
                    : Long.compare(streamId, other.streamId);
        }
    }

    /** The stored form. */
    public record Snapshot(
            List<RelayBuffer> currentBuffers, List<RelayBuffer> lateBuffers, List<MissedEvents> journalQueue) {}

    RelayTable(@Nullable Snapshot snapshot) {
        if (snapshot != null) {
            snapshot.currentBuffers().forEach(this::storeCurrentBuffer);
            snapshot.lateBuffers().forEach(this::storeBuffer);
            journalQueue = TreePVector.from(snapshot.journalQueue());
        }
    }

    RelayTable copy() {
        RelayTable copy = new RelayTable(null);
        copy.currentBuffers = currentBuffers;
        copy.lateBuffers = lateBuffers;
        copy.journalQueue = journalQueue;
        copy.totalByteCount = totalByteCount;
        return copy;
    }

    /** Returns null while the table is empty. */
    @Nullable
    Snapshot createSnapshot() {
        return currentBuffers.isEmpty() && lateBuffers.isEmpty() && journalQueue.isEmpty()
                ? null
                : new Snapshot(List.copyOf(currentBuffers.values()), List.copyOf(lateBuffers.values()), journalQueue);
    }

    /** Returns the current buffer of {@code station}, or null unless the connection {@code streamId} appends to it. */
    public @Nullable RelayBuffer findCurrentBuffer(String station, long streamId) {
        RelayBuffer buffer = currentBuffers.get(station);
        return buffer != null && buffer.streamId() == streamId ? buffer : null;
    }

    /** The SCADA may have received later events since the backup. */
    void applyRestore() {
        for (RelayBuffer buffer : currentBuffers.values()) {
            queueForJournal(buffer.station(), buffer.events());
            totalByteCount -= buffer.byteCount();
        }
        currentBuffers = TreePMap.empty();
    }

    /** {@code isGranted} is true if {@code start} names the current grant of its gateway. */
    void applyStart(String station, long streamId, StreamRecord.RelayStarted start, boolean isGranted, long nowMs) {
        RelayBuffer current = currentBuffers.get(station);
        if (current == null ? currentBuffers.size() >= MAX_CURRENT_BUFFERS : current.streamId() == streamId) {
            return;
        }
        if (current != null && isGranted && start.inheritsEvents()) {
            storeCurrentBuffer(current.transferTo(streamId));
            return;
        }
        if (current != null && !start.inheritsEvents()) {
            queueForJournal(station, current.events());
            storeCurrentBuffer(current.removeOldestEvents(current.events().size(), nowMs));
        }
        if (isGranted) {
            storeCurrentBuffer(getBuffer(station, streamId, nowMs));
            removeLateBuffer(new StreamKey(station, streamId));
        }
    }

    /** The first connection that reports an event of {@code station} creates its current buffer. */
    void applyEvent(String station, long streamId, RelayedEvent event, GridModel model, Transaction transaction) {
        long nowMs = transaction.getLogTimeMs();
        if (!currentBuffers.containsKey(station) && currentBuffers.size() < MAX_CURRENT_BUFFERS) {
            storeCurrentBuffer(RelayBuffer.createEmpty(station, streamId, nowMs));
        }
        RelayBuffer buffer = getBuffer(station, streamId, nowMs).appendEvent(event, nowMs);
        int excessCount = buffer.countExcessEvents(
                totalByteCount < MAX_TOTAL_BYTES
                        ? Long.MAX_VALUE
                        : MAX_TOTAL_BYTES / (currentBuffers.size() + lateBuffers.size()));
        if (excessCount > 0) {
            raiseAlarm(
                    station,
                    "The buffer of status events for the SCADA is full, so the oldest are dropped. Connect the SCADA, and let it interrogate the station.",
                    model,
                    transaction);
            buffer = buffer.removeOldestEvents(excessCount, nowMs);
        }
        storeBuffer(buffer);
    }

    void applyCursor(String station, long streamId, StreamRecord.RelayCursor cursor, long nowMs) {
        RelayBuffer buffer = getBuffer(station, streamId, nowMs);
        int count = Math.max(0, buffer.events().size() - cursor.pendingCount());
        if (!cursor.isDelivered()) {
            queueForJournal(station, buffer.listOldestEvents(count));
        }
        storeBuffer(buffer.removeOldestEvents(count, nowMs));
    }

    void applyBroadcastFailure(String station, long streamId) {
        RelayBuffer buffer = findCurrentBuffer(station, streamId);
        if (buffer != null) {
            storeCurrentBuffer(buffer.withBroadcastFailure());
        }
    }

    /** Call it after each batch. Gateways send several a second. */
    void reportMissedEvents(GridModel model, Transaction transaction) {
        for (RelayBuffer buffer : lateBuffers.values()) {
            if (transaction.getLogTimeMs() - buffer.logTimeMs() > LATE_RECORD_TIMEOUT_MS) {
                queueForJournal(buffer.station(), buffer.events());
                removeLateBuffer(new StreamKey(buffer));
            }
        }
        for (int count = 0; count < MAX_JOURNAL_RECORDS_PER_ENTRY && !journalQueue.isEmpty(); count++) {
            MissedEvents missed = journalQueue.getFirst();
            journalQueue = journalQueue.minus(0);
            transaction.emitEvent(missed);
            raiseAlarm(
                    missed.station(),
                    "The SCADA may have missed status events during a change of gateway. They are not sent, because they could"
                            + " revert newer values. The journal lists them. Let the SCADA interrogate the station.",
                    model,
                    transaction);
        }
    }

    private static void raiseAlarm(String station, String message, GridModel model, Transaction transaction) {
        transaction.raiseAlarm(
                AlarmCode.SCADA_EVENTS_MISSED,
                model.getStations().findIndex(station) == IdIndex.ABSENT ? Alarm.NO_STATION : station,
                List.of(),
                List.of(),
                message);
    }

    private void queueForJournal(String station, List<RelayedEvent> events) {
        List<String> frames = events.stream().map(RelayedEvent::toString).toList();
        for (int start = 0; start < frames.size(); start += EVENTS_PER_JOURNAL_RECORD) {
            journalQueue = journalQueue.plus(new MissedEvents(
                    station,
                    List.copyOf(frames.subList(start, Math.min(frames.size(), start + EVENTS_PER_JOURNAL_RECORD)))));
        }
    }

    private RelayBuffer getBuffer(String station, long streamId, long nowMs) {
        RelayBuffer current = findCurrentBuffer(station, streamId);
        return current != null
                ? current
                : requireNonNullElseGet(
                        lateBuffers.get(new StreamKey(station, streamId)),
                        () -> RelayBuffer.createEmpty(station, streamId, nowMs));
    }

    private void storeBuffer(RelayBuffer buffer) {
        if (findCurrentBuffer(buffer.station(), buffer.streamId()) != null) {
            storeCurrentBuffer(buffer);
            return;
        }
        removeLateBuffer(new StreamKey(buffer));
        if (!buffer.events().isEmpty()) {
            lateBuffers = lateBuffers.plus(new StreamKey(buffer), buffer);
            totalByteCount += buffer.byteCount();
        }
    }

    private void removeLateBuffer(StreamKey key) {
        totalByteCount -= getByteCount(lateBuffers.get(key));
        lateBuffers = lateBuffers.minus(key);
    }

    private void storeCurrentBuffer(RelayBuffer buffer) {
        totalByteCount += buffer.byteCount() - getByteCount(currentBuffers.get(buffer.station()));
        currentBuffers = currentBuffers.plus(buffer.station(), buffer);
    }

    private static int getByteCount(@Nullable RelayBuffer buffer) {
        return buffer == null ? 0 : buffer.byteCount();
    }
}
