package io.interlock.core.api.telemetry;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that affects decisions in the sequence range {@code (fromSequence, toSequence]} of one station's stream.
 *
 * @param epoch identifies one gap-free stream; compared for equality only
 * @param snapshot the value of every point at {@code fromSequence}, or null if the report continues an earlier one
 * @param changes the changes of position, quality or voltage class in the range, in sequence order
 * @param watermark proof of freshness, valid once the stream is applied without a gap up to {@code toSequence}
 */
public record StationReport(
        String station,
        long epoch,
        long fromSequence,
        long toSequence,
        @Nullable Snapshot snapshot,
        List<PointChange> changes,
        List<CommandReport> commands,
        @Nullable Watermark watermark) {
    /**
     * A complete image of a station. A point that it omits is unknown.
     *
     * @param incarnation the cluster incarnation whose commands the station accepts; it has fenced all older ones
     * @param pendingDevices the devices with an accepted command that has not ended
     * @param maxCommandDelayMs how long after its deadline the station may still accept a command; null if unknown
     */
    public record Snapshot(
            List<PointReading> readings,
            long incarnation,
            List<String> pendingDevices,

            @SinceLevel(value = 2, omittable = true) @Nullable
            Long maxCommandDelayMs) {
        public Snapshot(List<PointReading> readings, long incarnation, List<String> pendingDevices) {
            this(readings, incarnation, pendingDevices, 0L);
        }
    }

    /** The value of a switch or sensor. */
    public record PointReading(String point, PointValue value) {}

    /**
     * A change of a switch or sensor at a sequence number.
     *
     * @param passedPosition a position that the switch reached and left again before a poll could confirm it, as in an
     *     auto-reclose. It counts as a movement, but never as a reading
     * @param backlogPosition the same from an event that may be older than the stream. The leader logs it as {@code
     *     passedPosition} unless the log already has that movement
     */
    public record PointChange(
            long sequence,
            String point,
            PointValue value,

            @SinceLevel(value = 2, omittable = true) @Nullable
            Position passedPosition,

            @SinceLevel(value = 4, omittable = true) @Nullable
            Position backlogPosition) {
        public PointChange(long sequence, String point, PointValue value, @Nullable Position passedPosition) {
            this(sequence, point, value, passedPosition, null);
        }

        public PointChange(long sequence, String point, PointValue value) {
            this(sequence, point, value, null);
        }
    }

    /**
     * Progress of a dispatched command at a sequence number.
     *
     * @param isPending whether the command can still move its device; null from a gateway before format level 4
     * @param explainsMovement whether the command causes the next movement to its target position; null if the order of
     *     the acknowledgement and the changes shows that
     */
    public record CommandReport(
            long sequence,
            String permitId,
            CommandStatus status,
            String detail,

            @SinceLevel(value = 4, omittable = true) @Nullable
            Boolean isPending,

            @SinceLevel(value = 4, omittable = true) @Nullable
            Boolean explainsMovement) {
        public CommandReport(long sequence, String permitId, CommandStatus status, String detail) {
            this(sequence, permitId, status, detail, null, null);
        }
    }

    /**
     * The readings were true at {@code logTimeMs}, a lower bound in the log time of {@code term}.
     *
     * @param stationClockMs the station's monotonic clock when it echoed the probe
     * @param clockSampleLogTimeMs a later log time at which the two clocks still had this difference, apart from drift
     */
    public record Watermark(
            long term,
            long logTimeMs,
            long stationClockMs,

            @SinceLevel(value = 2, omittable = true) @Nullable
            Long clockSampleLogTimeMs) {
        public Watermark(long term, long logTimeMs, long stationClockMs) {
            this(term, logTimeMs, stationClockMs, null);
        }
    }

    /** Returns false if the report only advances the sequence number or the watermark. */
    public boolean hasData() {
        return snapshot != null || !changes.isEmpty() || !commands.isEmpty();
    }

    public StationReport withChanges(List<PointChange> newChanges) {
        return new StationReport(
                station, epoch, fromSequence, toSequence, snapshot, List.copyOf(newChanges), commands, watermark);
    }

    public StationReport withWatermark(@Nullable Watermark newWatermark) {
        return new StationReport(station, epoch, fromSequence, toSequence, snapshot, changes, commands, newWatermark);
    }
}
