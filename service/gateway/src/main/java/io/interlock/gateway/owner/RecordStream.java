package io.interlock.gateway.owner;

import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.gateway.driver.StationConnection;

/** The records and marks of one station on one connection. */
record RecordStream(String station, StationConnection connection, StreamWriter writer, FrameAcknowledger acknowledger) {
    /** Returns the writer's number of records up to and including this one. */
    long appendRecord(StreamRecord.Content content) {
        long recordCount = writer.appendRecord(new StreamRecord(station, connection.getEpoch(), content));
        acknowledger.setRecordCount(recordCount);
        return recordCount;
    }

    /** Runs {@code task} once {@code content} is durable, unless the connection has closed by then. */
    void appendDurably(StreamRecord.Content content, Runnable task) {
        writer.runWhenDurable(
                appendRecord(content),
                () -> connection.executeIfOpen(() -> {
                    task.run();
                    connection.sendDueRequests();
                }));
    }

    void setMark(long freshAtNs, boolean hasReadings) {
        writer.setMark(station, connection.getEpoch(), freshAtNs, connection.toStationClockMs(freshAtNs), hasReadings);
    }

    void endStream() {
        writer.removeMark(station);
        appendRecord(new StreamRecord.Ended());
    }
}
