package io.interlock.core.telemetry;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.PointReading;
import io.interlock.core.api.telemetry.StationReport.Snapshot;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.table.StationStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the leader of one term has read from each gateway of one IEC 104 station, as far as a takeover can use it.
 *
 * <p>Until a standby
 * answers a poll that is later than the logged data, its values could revert a reading. They can still confirm the logged ones, in an
 * <em>interim report</em>. That has an epoch of its own, which no gateway continues and no command is bound to.
 */
final class TakeoverEvidence {
    static final int FORMAT_LEVEL = 4;

    private final InterlockState state;
    private final AppliedStation station;
    private final Map<String, ContiguousStream> streamsByGateway = new HashMap<>();

    /** When the data that the latest interim report confirms was logged. */
    private @Nullable Long confirmedDataMs;

    /** The reports of one gateway since its last gap. The times are those of their arrival. */
    private static final class ContiguousStream {
        final long epoch;
        final long startMs;

        long sequence = Long.MIN_VALUE;

        ContiguousStream(long epoch, long startMs) {
            this.epoch = epoch;
            this.startMs = startMs;
        }
    }

    TakeoverEvidence(InterlockState state, String stationId) {
        this.state = state;
        station = new AppliedStation(state, stationId);
    }

    /** Call it for each report, logged or not. */
    void addReport(String gateway, StationReport report, long logTimeMs) {
        ContiguousStream stream = streamsByGateway.get(gateway);
        if (stream == null || stream.epoch != report.epoch() || report.fromSequence() > stream.sequence) {
            stream = new ContiguousStream(report.epoch(), logTimeMs);
            streamsByGateway.put(gateway, stream);
        }
        stream.sequence = Math.max(stream.sequence, report.toSequence());
    }

    /** Returns whether {@code gateway} is a standby that has reported without a gap since the last logged watermark. */
    boolean hasReportedSinceWatermark(String gateway) {
        StationStream applied = station.getAppliedStream();
        StationReport.Watermark watermark = applied.watermark();
        ContiguousStream stream = requireNonNull(streamsByGateway.get(gateway));
        return state.getFormatLevel() >= FORMAT_LEVEL
                && applied.coverage() == StationStream.Coverage.COMPLETE
                && !applied.hasEpoch(stream.epoch)
                && watermark != null
                && stream.startMs <= watermark.logTimeMs();
    }

    /** Returns the log time after which a poll of {@code epoch} must have been sent, so that its values revert no reading. */
    long getLastDataMs(long epoch) {
        StationStream applied = station.getAppliedStream();
        return confirmedDataMs != null && applied.hasEpoch(toInterimEpoch(epoch))
                ? confirmedDataMs
                : applied.lastDataMs();
    }

    /**
     * Returns the interim report for the snapshot of {@code report}, or null if it would change nothing or must not be logged. The
     * caller must log it. {@link #hasReportedSinceWatermark} must hold for the report's gateway.
     *
     * @param watermark that of {@code report}, if it is newer than the logged one
     */
    @Nullable
    StationReport createInterimReport(StationReport report, StationReport.@Nullable Watermark watermark) {
        StationStream applied = station.getAppliedStream();
        Snapshot snapshot = requireNonNull(report.snapshot());
        // Dispatches are refused at an IEC 104 station without an active gateway.
        if (applied.activeGateway() != null
                || !state.getCommissioning(report.station()).isIec104()
                || !report.changes().isEmpty()) {
            return null;
        }
        List<PointReading> readings = new ArrayList<>();
        boolean hasChange = false;
        for (PointReading reading : snapshot.readings()) {
            Reading logged = station.findPoint(reading.point()) == IdIndex.ABSENT
                    ? Reading.NEVER_REPORTED
                    : station.getReported(reading.point());
            if (logged != Reading.NEVER_REPORTED) {
                PointValue value = mergeValues(logged, reading.value());
                hasChange |= !value.name().equals(logged.name());
                readings.add(new PointReading(reading.point(), value));
            }
        }
        long epoch = toInterimEpoch(report.epoch());
        if (watermark == null && !(hasChange && applied.hasEpoch(epoch))) {
            return null;
        }
        confirmedDataMs = getLastDataMs(report.epoch());
        List<String> pendingDevices = Stream.concat(
                        applied.pendingDevices().stream(), snapshot.pendingDevices().stream())
                .toList();
        long sequence = applied.sequence() + 1;
        return new StationReport(
                report.station(),
                epoch,
                sequence,
                sequence,
                new Snapshot(readings, snapshot.incarnation(), pendingDevices, snapshot.maxCommandDelayMs()),
                List.of(),
                List.of(),
                watermark);
    }

    /** A point stays known only if both values agree. A contact that may be in travel is reported as such. */
    private static PointValue mergeValues(Reading logged, PointValue reported) {
        PointValue loggedValue = PointValue.valueOf(logged.name());
        if (reported == loggedValue || reported == PointValue.INTERMEDIATE) {
            return reported;
        }
        if (logged.isUnknown()) {
            return loggedValue;
        }
        return Reading.valueOf(reported.name()).isUnknown() ? reported : PointValue.UNCONFIRMED;
    }

    private static long toInterimEpoch(long epoch) {
        return ~epoch;
    }
}
