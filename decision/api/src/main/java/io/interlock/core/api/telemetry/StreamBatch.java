package io.interlock.core.api.telemetry;

import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.format.SinceLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one gateway process, which numbers those of all its streams together.
 *
 * @param runId the random id of that process, which may have ended
 * @param marks each is valid once all of {@code records} are applied
 * @param wallTimeMs the gateway's wall clock at the upload, which only relates readings to the time tags of events
 */
@SinceLevel(StreamRecord.FORMAT_LEVEL)
public record StreamBatch(long runId, long firstIndex, List<StreamRecord> records, List<Mark> marks, long wallTimeMs) {
    /** Creates a batch that has not been uploaded. */
    public StreamBatch(long runId, long firstIndex, List<StreamRecord> records) {
        this(runId, firstIndex, records, List.of(), 0);
    }

    /**
     * The watermark of one stream. Without {@code hasReadings} the station is in quarantine, and it only relates the two clocks.
     *
     * @param eventsLogTimeMs from when on the station may still hold events that its replies have overtaken; null without a backlog
     */
    public record Mark(
            String station,
            long streamId,
            Watermark watermark,
            boolean hasReadings,
            @Nullable Long eventsLogTimeMs) {
        public Mark(String station, long streamId, Watermark watermark, boolean hasReadings) {
            this(station, streamId, watermark, hasReadings, null);
        }
    }

    /** Returns the index that follows the last record. */
    public long computeEndIndex() {
        return firstIndex + records.size();
    }
}
