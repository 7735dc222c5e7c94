package io.interlock.core.telemetry;

import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ownership.RestoreWindow;
import io.interlock.core.state.ownership.StationOwner;
import io.interlock.core.state.table.StationStream;
import java.util.List;

/** Reduces a gateway's batch of records to what the leader may log, and finds what that gateway must do afterwards. */
public final class StreamFilter {
    private StreamFilter() {}

    /**
     * Returns {@code batch} without the records that {@code state} has applied, and without invalid or outdated watermarks. Full
     * readings of another catalog than {@code catalogId} become a gap.
     */
    public static StreamBatch filterBatch(InterlockState state, StreamBatch batch, String catalogId, long logTimeMs) {
        int appliedCount = Math.clamp(
                state.getOwnership().getRecordCount(batch.runId()) - batch.firstIndex(),
                0,
                batch.records().size());
        List<StreamRecord> records = batch.records().stream()
                .skip(appliedCount)
                .map(record -> record.content() instanceof StreamRecord.FullReadings full
                                && !full.catalogId().equals(catalogId)
                        ? new StreamRecord(record.station(), record.streamId(), new StreamRecord.Gap())
                        : record)
                .toList();
        List<StreamBatch.Mark> marks = batch.marks().stream()
                .filter(mark -> isMarkUsable(state, mark, logTimeMs))
                .toList();
        return new StreamBatch(batch.runId(), batch.firstIndex() + appliedCount, records, marks, batch.wallTimeMs());
    }

    /** Returns the marks of {@code batch}, which {@code state} has applied, whose stream can never change a reading. */
    public static List<StreamBatch.Mark> listReplacedStreams(InterlockState state, String gateway, StreamBatch batch) {
        return batch.marks().stream()
                .filter(mark -> state.getModel().getStations().findIndex(mark.station()) != IdIndex.ABSENT
                        && !isCurrent(state, gateway, batch, mark))
                .toList();
    }

    /** Returns the stations of {@code batch}, which {@code state} has applied, that need full readings. */
    public static List<String> listIncompleteStations(InterlockState state, String gateway, StreamBatch batch) {
        return batch.marks().stream()
                .filter(mark -> mark.hasReadings()
                        && isCurrent(state, gateway, batch, mark)
                        && needsFullReadings(state, mark.station()))
                .map(StreamBatch.Mark::station)
                .toList();
    }

    private static boolean needsFullReadings(InterlockState state, String station) {
        RestoreWindow window = state.getOwnership().findRestoreWindow();
        return getStream(state, station).coverage() != StationStream.Coverage.COMPLETE
                || (window != null
                        && window.hasEndedCommand(
                                station,
                                state.getSupervision()
                                        .getEvidence(station)
                                        .setups()
                                        .keySet(),
                                state.getTables()));
    }

    /** Returns the stations to which {@code batch}, which {@code state} has applied, may have given another owner or other contradictions. */
    public static List<String> listChangedGrants(InterlockState state, String gateway, StreamBatch batch) {
        return batch.records().stream()
                .filter(record -> {
                    StationOwner owner = state.getOwnership().findOwner(record.station());
                    return owner != null
                            && (record.content() instanceof StreamRecord.Handover
                                    || ((record.content() instanceof StreamRecord.SwitchEvent
                                                    || record.content() instanceof StreamRecord.ChangedReading
                                                    || record.content() instanceof StreamRecord.Contradiction)
                                            && !owner.hasStream(gateway, batch.runId(), record.streamId())));
                })
                .map(StreamRecord::station)
                .distinct()
                .toList();
    }

    private static boolean isCurrent(InterlockState state, String gateway, StreamBatch batch, StreamBatch.Mark mark) {
        StationOwner owner = state.getOwnership().findOwner(mark.station());
        return owner != null && owner.hasStream(gateway, batch.runId(), mark.streamId());
    }

    private static boolean isMarkUsable(InterlockState state, StreamBatch.Mark mark, long logTimeMs) {
        Watermark watermark = mark.watermark();
        if (state.getOwnership().findOwner(mark.station()) == null
                || watermark.term() != state.getTerm()
                || watermark.logTimeMs() > logTimeMs) {
            return false;
        }
        StationStream stream = getStream(state, mark.station());
        return stream.epoch() != mark.streamId() || TelemetryFilter.isNewerWatermark(stream, watermark, logTimeMs);
    }

    private static StationStream getStream(InterlockState state, String station) {
        return state.getTables()
                .stations()
                .getStream(state.getModel().getStations().requireIndex(station));
    }
}
