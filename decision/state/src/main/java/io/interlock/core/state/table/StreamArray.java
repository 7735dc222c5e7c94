package io.interlock.core.state.table;

import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.state.table.StationStream.Coverage;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StationStream} of each station. The fields that change with every report are stored as numbers. As objects, those
 * of all stations would survive each young collection, in each copy of the state.
 */
final class StreamArray {
    private static final int SEQUENCE = 0;
    private static final int LAST_DATA_MS = 1;
    private static final int TERM = 2;
    private static final int LOG_TIME_MS = 3;
    private static final int STATION_CLOCK_MS = 4;
    private static final int CLOCK_SAMPLE_MS = 5;
    private static final int CLOCK_ERROR_MS = 6;
    private static final int EPOCH = 7;
    private static final int FIELD_COUNT = 8;
    private static final int SHARED_TEMPLATE_COUNT = 256;

    private final Template[] templates;
    private final long[] numbers;
    /** Has the bit {@code 1 << field} for each optional field that is present. {@link #TERM} stands for the watermark. */
    private final int[] presentFields;
    /** A direct-mapped cache, through which stations share equal templates. Those then stay in the processor's cache. */
    private final @Nullable Template[] sharedTemplates = new Template[SHARED_TEMPLATE_COUNT];

    /** The fields that rarely change, and that most stations have in common. */
    private record Template(
            Coverage coverage,
            List<String> gateways,
            List<String> pendingDevices,
            @Nullable String activeGateway,
            long maxCommandDelayMs,
            Map<String, String> problems) {
        static Template of(StationStream stream) {
            return new Template(
                    stream.coverage(),
                    stream.gateways(),
                    stream.pendingDevices(),
                    stream.activeGateway(),
                    stream.maxCommandDelayMs(),
                    stream.problems());
        }
    }

    StreamArray(List<StationStream> streams) {
        templates = new Template[streams.size()];
        numbers = new long[FIELD_COUNT * templates.length];
        presentFields = new int[templates.length];
        Arrays.fill(templates, Template.of(StationStream.INITIAL));
        for (int station = 0; station < templates.length; station++) {
            setStream(station, streams.get(station));
        }
    }

    StreamArray(StreamArray original) {
        templates = original.templates.clone();
        numbers = original.numbers.clone();
        presentFields = original.presentFields.clone();
    }

    int size() {
        return templates.length;
    }

    StationStream getStream(int station) {
        Template template = templates[station];
        int offset = FIELD_COUNT * station;
        return new StationStream(
                template.coverage(),
                numbers[offset + EPOCH],
                numbers[offset + SEQUENCE],
                numbers[offset + LAST_DATA_MS],
                findWatermark(station),
                template.gateways(),
                template.pendingDevices(),
                template.activeGateway(),
                hasField(station, CLOCK_ERROR_MS) ? numbers[offset + CLOCK_ERROR_MS] : null,
                template.maxCommandDelayMs(),
                template.problems());
    }

    @Nullable
    Watermark findWatermark(int station) {
        int offset = FIELD_COUNT * station;
        return hasField(station, TERM)
                ? new Watermark(
                        numbers[offset + TERM],
                        numbers[offset + LOG_TIME_MS],
                        numbers[offset + STATION_CLOCK_MS],
                        hasField(station, CLOCK_SAMPLE_MS) ? numbers[offset + CLOCK_SAMPLE_MS] : null)
                : null;
    }

    /** As {@link StationStream#getAgeMs}. */
    long getAgeMs(int station, long logTimeMs) {
        int offset = FIELD_COUNT * station;
        return hasField(station, TERM) ? logTimeMs - numbers[offset + LOG_TIME_MS] : -1;
    }

    List<String> getPendingDevices(int station) {
        return templates[station].pendingDevices();
    }

    /** Returns whether {@code stream} has the gateways and problems of the stored one. */
    boolean hasSameLinks(int station, StationStream stream) {
        Template template = templates[station];
        return Objects.equals(stream.gateways(), template.gateways())
                && Objects.equals(stream.problems(), template.problems())
                && Objects.equals(stream.activeGateway(), template.activeGateway());
    }

    void setStream(int station, StationStream stream) {
        Template template = templates[station];
        if (stream.coverage() != template.coverage()
                || stream.maxCommandDelayMs() != template.maxCommandDelayMs()
                || !Objects.equals(stream.pendingDevices(), template.pendingDevices())
                || !hasSameLinks(station, stream)) {
            templates[station] = shareTemplate(Template.of(stream));
        }
        int offset = FIELD_COUNT * station;
        numbers[offset + EPOCH] = stream.epoch();
        numbers[offset + SEQUENCE] = stream.sequence();
        numbers[offset + LAST_DATA_MS] = stream.lastDataMs();
        presentFields[station] = 0;
        setOptionalField(station, CLOCK_ERROR_MS, stream.clockErrorMs());
        Watermark watermark = stream.watermark();
        if (watermark != null) {
            setOptionalField(station, TERM, watermark.term());
            numbers[offset + LOG_TIME_MS] = watermark.logTimeMs();
            numbers[offset + STATION_CLOCK_MS] = watermark.stationClockMs();
            setOptionalField(station, CLOCK_SAMPLE_MS, watermark.clockSampleLogTimeMs());
        }
    }

    void replaceAll(UnaryOperator<StationStream> operator) {
        for (int station = 0; station < templates.length; station++) {
            setStream(station, operator.apply(getStream(station)));
        }
    }

    private Template shareTemplate(Template template) {
        int index = HashCommon.mix(template.hashCode()) & (SHARED_TEMPLATE_COUNT - 1);
        Template shared = sharedTemplates[index];
        if (shared != null && shared.equals(template)) {
            return shared;
        }
        sharedTemplates[index] = template;
        return template;
    }

    private boolean hasField(int station, int field) {
        return (presentFields[station] & (1 << field)) != 0;
    }

    private void setOptionalField(int station, int field, @Nullable Long value) {
        if (value != null) {
            numbers[FIELD_COUNT * station + field] = value;
            presentFields[station] |= 1 << field;
        }
    }
}
