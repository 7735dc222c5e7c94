package io.interlock.core.state.table;

import io.interlock.core.api.Quarantine;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.kernel.storage.PagedByteArray;
import io.interlock.core.kernel.storage.PagedLongArray;
import io.interlock.core.kernel.storage.PagedObjectArray;
import io.interlock.core.state.table.StationStream.Coverage;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StationStream} of each station. The fields that change with every report are stored as numbers. As objects, those
 * of all stations would survive each young collection.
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

    private final int stationCount;
    private final PagedObjectArray<Template> templates;
    private final PagedLongArray numbers;

    /** Has the bit {@code 1 << field} for each optional field that is present. {@link #TERM} stands for the watermark. */
    private final PagedByteArray presentFields;
    /**
     * A direct-mapped cache, through which stations share equal templates. Those then stay in the processor's cache. All
     * copies use it without a lock, because a template is immutable.
     */
    private final @Nullable Template[] sharedTemplates;

    /** The fields that rarely change, and that most stations have in common. */
    private record Template(
            Coverage coverage,
            List<String> gateways,
            List<String> pendingDevices,
            @Nullable String activeGateway,
            long maxCommandDelayMs,
            Map<String, String> problems,
            @Nullable Quarantine quarantine) {
        static Template of(StationStream stream) {
            return new Template(
                    stream.coverage(),
                    stream.gateways(),
                    stream.pendingDevices(),
                    stream.activeGateway(),
                    stream.maxCommandDelayMs(),
                    stream.problems(),
                    stream.quarantine());
        }
    }

    StreamArray(List<StationStream> streams) {
        stationCount = streams.size();
        templates = new PagedObjectArray<>(stationCount);
        numbers = new PagedLongArray(FIELD_COUNT * stationCount);
        presentFields = new PagedByteArray(stationCount);
        sharedTemplates = new Template[SHARED_TEMPLATE_COUNT];
        Template initial = Template.of(StationStream.INITIAL);
        for (int station = 0; station < stationCount; station++) {
            templates.set(station, initial);
            setStream(station, streams.get(station));
        }
    }

    StreamArray(StreamArray original) {
        stationCount = original.stationCount;
        templates = original.templates.copy();
        numbers = original.numbers.copy();
        presentFields = original.presentFields.copy();
        sharedTemplates = original.sharedTemplates;
    }

    int size() {
        return stationCount;
    }

    StationStream getStream(int station) {
        Template template = getTemplate(station);
        int offset = FIELD_COUNT * station;
        return new StationStream(
                template.coverage(),
                numbers.get(offset + EPOCH),
                numbers.get(offset + SEQUENCE),
                numbers.get(offset + LAST_DATA_MS),
                findWatermark(station),
                template.gateways(),
                template.pendingDevices(),
                template.activeGateway(),
                hasField(station, CLOCK_ERROR_MS) ? numbers.get(offset + CLOCK_ERROR_MS) : null,
                template.maxCommandDelayMs(),
                template.problems(),
                template.quarantine());
    }

    @Nullable
    Watermark findWatermark(int station) {
        int offset = FIELD_COUNT * station;
        return hasField(station, TERM)
                ? new Watermark(
                        numbers.get(offset + TERM),
                        numbers.get(offset + LOG_TIME_MS),
                        numbers.get(offset + STATION_CLOCK_MS),
                        hasField(station, CLOCK_SAMPLE_MS) ? numbers.get(offset + CLOCK_SAMPLE_MS) : null)
                : null;
    }

    /** As {@link StationStream#getAgeMs}. */
    long getAgeMs(int station, long logTimeMs) {
        int offset = FIELD_COUNT * station;
        return hasField(station, TERM) ? logTimeMs - numbers.get(offset + LOG_TIME_MS) : -1;
    }

    List<String> getPendingDevices(int station) {
        return getTemplate(station).pendingDevices();
    }

    /** Returns whether {@code stream} has the gateways, problems and quarantine of the stored one. */
    boolean hasSameLinks(int station, StationStream stream) {
        Template template = getTemplate(station);
        return Objects.equals(stream.gateways(), template.gateways())
                && Objects.equals(stream.problems(), template.problems())
                && Objects.equals(stream.quarantine(), template.quarantine())
                && Objects.equals(stream.activeGateway(), template.activeGateway());
    }

    void setStream(int station, StationStream stream) {
        Template template = getTemplate(station);
        if (stream.coverage() != template.coverage()
                || stream.maxCommandDelayMs() != template.maxCommandDelayMs()
                || !Objects.equals(stream.pendingDevices(), template.pendingDevices())
                || !hasSameLinks(station, stream)) {
            templates.set(station, shareTemplate(Template.of(stream)));
        }
        int offset = FIELD_COUNT * station;
        numbers.set(offset + EPOCH, stream.epoch());
        numbers.set(offset + SEQUENCE, stream.sequence());
        numbers.set(offset + LAST_DATA_MS, stream.lastDataMs());
        int fields = setOptionalField(station, CLOCK_ERROR_MS, stream.clockErrorMs());
        Watermark watermark = stream.watermark();
        if (watermark != null) {
            fields |= setOptionalField(station, TERM, watermark.term());
            numbers.set(offset + LOG_TIME_MS, watermark.logTimeMs());
            numbers.set(offset + STATION_CLOCK_MS, watermark.stationClockMs());
            fields |= setOptionalField(station, CLOCK_SAMPLE_MS, watermark.clockSampleLogTimeMs());
        }
        presentFields.set(station, (byte) fields);
    }

    /** Adds {@code errorMs} to each {@link StationStream#clockErrorMs} that is present. */
    void addClockError(long errorMs) {
        for (int station = 0; station < stationCount; station++) {
            if (hasField(station, CLOCK_ERROR_MS)) {
                int index = FIELD_COUNT * station + CLOCK_ERROR_MS;
                numbers.set(index, numbers.get(index) + errorMs);
            }
        }
    }

    void replaceAll(UnaryOperator<StationStream> operator) {
        for (int station = 0; station < stationCount; station++) {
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
        return (presentFields.get(station) & (1 << field)) != 0;
    }

    /** Returns the bit of {@code field} if {@code value} is present, and else 0. */
    private int setOptionalField(int station, int field, @Nullable Long value) {
        if (value == null) {
            return 0;
        }
        numbers.set(FIELD_COUNT * station + field, value);
        return 1 << field;
    }

    private Template getTemplate(int station) {
        return Objects.requireNonNull(templates.get(station));
    }
}
