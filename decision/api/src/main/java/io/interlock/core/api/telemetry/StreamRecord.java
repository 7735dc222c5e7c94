package io.interlock.core.api.telemetry;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Position;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One step in the stream of a station whose protocol numbers no events. A stream is one started connection of the station's owner.
 *
 * @param streamId the random epoch of that connection
 */
@SinceLevel(StreamRecord.FORMAT_LEVEL)
public record StreamRecord(String station, long streamId, Content content) {
    public static final int FORMAT_LEVEL = 5;

    /** What a record reports. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes({
        @JsonSubTypes.Type(value = Started.class, name = "started"),
        @JsonSubTypes.Type(value = Gap.class, name = "gap"),
        @JsonSubTypes.Type(value = QuarantineStarted.class, name = "quarantineStarted"),
        @JsonSubTypes.Type(value = Ended.class, name = "ended"),
        @JsonSubTypes.Type(value = Handover.class, name = "handover"),
        @JsonSubTypes.Type(value = SwitchEvent.class, name = "event"),
        @JsonSubTypes.Type(value = FullReadings.class, name = "fullReadings"),
        @JsonSubTypes.Type(value = ChangedReading.class, name = "reading"),
        @JsonSubTypes.Type(value = Contradiction.class, name = "contradiction"),
        @JsonSubTypes.Type(value = RelayStarted.class, name = "relayStarted"),
        @JsonSubTypes.Type(value = Relay.class, name = "relay"),
        @JsonSubTypes.Type(value = RelayCursor.class, name = "relayCursor"),
        @JsonSubTypes.Type(value = BroadcastFailure.class, name = "broadcastFailure"),
        @JsonSubTypes.Type(value = OpenCommands.class, name = "openCommands"),
        @JsonSubTypes.Type(value = CommandAccepted.class, name = "commandAccepted"),
        @JsonSubTypes.Type(value = CommandResult.class, name = "commandResult")
    })
    public sealed interface Content {}

    /**
     * The first record. The station is unknown until {@link FullReadings} follow.
     *
     * @param isContinuous true if it follows a {@link Handover} without a loss of events
     */
    public record Started(long incarnation, long ownerEpoch, long maxCommandDelayMs, boolean isContinuous)
            implements Content {}

    /** Events may be lost, so the station is unknown until the next {@link FullReadings}. */
    public record Gap() implements Content {}

    /**
     * Follows a {@link Started} or {@link Gap}, and tells operators when readings will follow. It affects no reading.
     *
     * @param fenceMs for how long an earlier connection can still take events of a shared queue
     * @param cacheAgeMs for how much longer the station's cache can be older than that
     */
    public record QuarantineStarted(GapCause cause, long fenceMs, long cacheAgeMs) implements Content {}

    /** Why events may be lost. */
    public enum GapCause {
        NEW_CONNECTION,
        OVERFLOW,
        RESTART,
        /** A reply fits no request, so earlier ones may have counted for later polls. */
        UNMATCHED_REPLY
    }

    /** The connection has closed, and can carry no command. The readings remain as old as their watermark. */
    public record Ended() implements Content {}

    /**
     * The last record before a planned stop, which grants the station to {@code successor} without a gap. The outstation has answered
     * a poll on this connection after the successor opened the one with {@code connectionEpoch}, and keeps all later events for that.
     *
     * @param logTimeMs precedes that poll
     */
    public record Handover(String successor, long connectionEpoch, long logTimeMs, List<RetainedEvent> retainedEvents)
            implements Content {}

    /** An event that replies from a cache may still contradict. {@code rawValue} is encoded as in {@link ObjectEvent}. */
    public record RetainedEvent(String point, int contactIndex, int rawValue) {}

    /**
     * An event has shown an end position. It can be a movement, but is never a reading.
     *
     * @param timeTagMs the station's own time of the event, which never affects a reading
     * @param isCommanded true if the station states that a remote command has caused it
     * @param isInBacklog true if the station may have queued it before this stream started or had a gap
     */
    public record SwitchEvent(
            String device, Position position, @Nullable Long timeTagMs, boolean isCommanded, boolean isInBacklog)
            implements Content {
        public SwitchEvent(String device, Position position, @Nullable Long timeTagMs, boolean isInBacklog) {
            this(device, position, timeTagMs, false, isInBacklog);
        }
    }

    /**
     * The value of every point.
     *
     * @param catalogId the catalog by which the voltages are classified
     * @param pendingDevices those with a command of this stream that has not ended
     */
    public record FullReadings(String catalogId, List<PointReading> readings, List<String> pendingDevices)
            implements Content {}

    /** A difference from the earlier readings. */
    public record ChangedReading(String point, PointValue value) implements Content {}

    /**
     * Replies show {@code value} for a contact against its latest event. No stream may believe that value until this ends.
     *
     * @param value null to end it
     * @param isEventInTravel true if that event shows travel, which has stricter rules than any other unknown reading
     */
    public record Contradiction(
            String point, int contactIndex, @Nullable PointValue value, boolean isEventInTravel) implements Content {
        public Contradiction(String point, int contactIndex, @Nullable PointValue value) {
            this(point, contactIndex, value, false);
        }
    }

    /** Precedes the first frame of a command, which is sent only once this record is durable. */
    public record CommandAccepted(String permitId, String device) implements Content {}

    /**
     * The commands from before {@code incarnation} that can still move a switch. Every gateway sends it for each station when it meets an
     * incarnation, and it belongs to no stream.
     *
     * @param uptimeMs for how long the process has known its commands
     * @param synchronizedDevices the switches that have a synchronize address
     */
    public record OpenCommands(
            long incarnation, long uptimeMs, Map<String, Long> remainingMsByDevice, List<String> synchronizedDevices)
            implements Content {}

    /** The components are those of a {@link StationReport.CommandReport}. */
    public record CommandResult(
            String permitId, CommandStatus status, String detail, boolean isPending, boolean explainsMovement)
            implements Content {}

    /**
     * The connection starts to serve the proxy that the record's station names. Under a current grant, it becomes the writer of that buffer.
     *
     * @param grant null if the connection was started without a leader
     * @param inheritsEvents true if it sends the buffered events first. Otherwise newer values pass them
     */
    public record RelayStarted(@Nullable GrantId grant, boolean inheritsEvents) implements Content {}

    /** Identifies the grant of one station. */
    public record GrantId(String station, long incarnation, long ownerEpoch) {}

    /** Appends to the events that wait for the SCADA. */
    public record Relay(RelayedEvent event) implements Content {}

    /**
     * Only the last {@code pendingCount} relayed events, inherited ones included, still wait for the SCADA.
     *
     * @param isDelivered true if the SCADA has acknowledged the others, and false if it will never get them
     */
    public record RelayCursor(int pendingCount, boolean isDelivered) implements Content {}

    /** The connection has ended with an unanswered broadcast request of the SCADA, which the next one must not repeat. */
    public record BroadcastFailure() implements Content {}
}
