package io.interlock.gateway.owner;

import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.gateway.driver.StationConnection;
import org.jspecify.annotations.Nullable;

/** The records and marks of one station on one connection. It discards those that follow its last record. */
final class RecordStream {
    private final String station;
    private final StationConnection connection;
    private final OwnerPath path;
    private final StreamWriter writer;
    private final FrameAcknowledger acknowledger;
    private boolean isGranted;
    private boolean isEnded;

    RecordStream(String station, StationConnection connection, OwnerPath path, FrameAcknowledger acknowledger) {
        this.station = station;
        this.connection = connection;
        this.path = path;
        writer = path.getWriter();
        this.acknowledger = acknowledger;
    }

    StationConnection getConnection() {
        return connection;
    }

    boolean isEnded() {
        return isEnded;
    }

    /** Returns false while the stream has no grant, and so only late records. */
    boolean isGranted() {
        return isGranted;
    }

    void startStream(StreamRecord.Started started) {
        writer.removeMark(station);
        appendRecord(started);
        isGranted = true;
    }

    void appendRecord(StreamRecord.Content content) {
        if (!isEnded) {
            acknowledger.setRecordCount(path.appendRecord(new StreamRecord(station, connection.getEpoch(), content)));
        }
    }

    /** Runs {@code task} once {@code content} is durable, unless the stream has ended by then. */
    void appendDurably(StreamRecord.Content content, Runnable task) {
        appendRecord(content);
        writer.runWhenDurable(
                writer.getRecordCount(),
                () -> connection.executeIfOpen(() -> {
                    if (!isEnded) {
                        task.run();
                        connection.sendDueRequests();
                    }
                }));
    }

    void setMark(long freshAtNs, boolean hasReadings, @Nullable Long eventsCompleteNs) {
        if (isGranted && !isEnded) {
            writer.setMark(
                    station,
                    connection.getEpoch(),
                    freshAtNs,
                    connection.toStationClockMs(freshAtNs),
                    hasReadings,
                    eventsCompleteNs);
        }
    }

    void endStream(StreamRecord.Content lastRecord) {
        writer.removeMark(station);
        appendRecord(lastRecord);
        isEnded = true;
    }
}
