package io.interlock.gateway.command;

import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.FieldCommand;
import java.util.List;

/** What a command reads from its station's connection, and reports to its stream. Values are those of {@code RawValue}. */
public interface CommandedStation {
    /** Gets what the stream is about to report of one switch. */
    interface ValueListener {
        void onValue(int rawValue);

        /** The stream reports the event as a movement, although no reply may have confirmed it. */
        void onReportedEvent(int rawValue);

        /** Precedes the report of an event of the open position that may have waited to be read since {@code earliestMs}. */
        void onQueuedOpening(long earliestMs);
    }

    /** Returns the value that the stream reports. */
    int getRawValue(String device);

    /** Returns true if each contact last showed {@code rawValue}, even in an unconfirmed event. */
    boolean hasLatestValue(String device, int rawValue);

    /** Returns true if each contact's latest event has {@code rawValue}, and no later one was lost or queued at the last poll. */
    boolean hasCurrentEvent(String device, int rawValue);

    /** Returns true if a recent poll has shown no backlog of events, so that each further one is new. That can hold in a quarantine. */
    boolean hasOnlyCurrentEvents();

    /** Returns the counts of each contact. */
    List<ReportCounts> listReportCounts(String device);

    boolean isFresh(long stationClockMs);

    /** Replaces the listener of {@code device}. Call it before the first frame of a command. */
    void setValueListener(String device, ValueListener listener);

    void reportStatus(
            FieldCommand command, CommandStatus status, String detail, boolean isPending, boolean explainsMovement);

    /** Has the stream report its pending devices. */
    void requestSnapshot();
}
