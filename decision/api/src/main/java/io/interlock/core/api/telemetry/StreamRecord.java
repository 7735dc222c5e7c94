package io.interlock.core.api.telemetry;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Position;
import java.util.List;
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
        @JsonSubTypes.Type(value = Ended.class, name = "ended"),
        @JsonSubTypes.Type(value = Handover.class, name = "handover"),
        @JsonSubTypes.Type(value = SwitchEvent.class, name = "event"),
        @JsonSubTypes.Type(value = FullReadings.class, name = "fullReadings"),
        @JsonSubTypes.Type(value = ChangedReading.class, name = "reading"),
        @JsonSubTypes.Type(value = Contradiction.class, name = "contradiction"),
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

    /** The connection has closed, and can carry no command. The readings remain as old as their watermark. */
    public record Ended() implements Content {}

    /**
     * The last record before a planned stop, which grants the station to {@code successor} without a gap. The outstation has answered
     * a poll on this connection after the successor opened the one with {@code connectionEpoch}, and keeps all later events for that.
     */
    public record Handover(String successor, long connectionEpoch, List<RetainedEvent> retainedEvents)
            implements Content {}

    /** An event that replies from a cache may still contradict. {@code rawValue} is encoded as in {@link ObjectEvent}. */
    public record RetainedEvent(String point, int contactIndex, int rawValue) {}

    /**
     * An event has shown an end position. It can be a movement, but is never a reading.
     *
     * @param timeTagMs the station's own time of the event, which only identifies it
     * @param isInBacklog true if the station may have queued it before this stream started
     */
    public record SwitchEvent(
            String device, Position position, @Nullable Long timeTagMs, boolean isInBacklog) implements Content {}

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
     */
    public record Contradiction(
            String point, int contactIndex, @Nullable PointValue value) implements Content {}

    /** Precedes the first frame of a command, which is sent only once this record is durable. */
    public record CommandAccepted(String permitId, String device) implements Content {}

    /** The components are those of a {@link StationReport.CommandReport}. */
    public record CommandResult(
            String permitId, CommandStatus status, String detail, boolean isPending, boolean explainsMovement)
            implements Content {}
}
