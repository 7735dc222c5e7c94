package io.interlock.gateway.power;

import static io.interlock.core.api.telemetry.PowerReport.BAD_QUALITY;
import static io.interlock.core.api.telemetry.PowerReport.NOT_CONFIGURED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.gateway.stream.LogClock;
import io.interlock.protocol.gateway.ReplicaToGateway.PowerLayout;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the samples of one station to reports, for every driver. A reported value stays the same until the measurement differs from it
 * by more than the point's deadband, or is 0. The leader logs only the values that differ, so that bounds both the error and the noise.
 */
final class StationDeadband {
    /** Bounds the volume if every value changes all the time. It is just below the interval of the probes. */
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(150);

    /** Unchanged values are repeated once their proof has advanced by this much, which is every second probe. */
    private static final long REFRESH_INTERVAL_NS = MILLISECONDS.toNanos(350);

    /** A station whose last report is this old gets no delay. */
    private static final long URGENT_AGE_NS = SECONDS.toNanos(1);

    /** Only the answer to a request shows that the model has given a station its first points. */
    private static final long EMPTY_LAYOUT_INTERVAL_NS = SECONDS.toNanos(5);

    /** An outstation sends events by a deadband of its own, so a reply can differ from the last one by this many of ours. */
    private static final int EVENT_TOLERANCE = 4;

    private static final int NO_INDEX = -1;
    private static final int MAX_NAMED_POINTS = 5;

    private @Nullable PowerLayout layout;

    /** The source to whose points {@link #sourceIndexes} refers. */
    private @Nullable PowerSource matchedSource;

    private int[] sourceIndexes = {};
    private int[] deadbandsKw = {};
    private int[] heldValuesKw = {};
    private boolean hasUnsentChange;
    private @Nullable Long reportedFreshAtNs;

    void setLayout(PowerLayout newLayout) {
        if (!newLayout.equals(layout)) {
            layout = newLayout;
            matchedSource = null;
            deadbandsKw =
                    newLayout.deadbandsKw().stream().mapToInt(Integer::intValue).toArray();
            heldValuesKw = new int[deadbandsKw.length];
            Arrays.fill(heldValuesKw, NOT_CONFIGURED);
            reportedFreshAtNs = null;
        }
    }

    /** Makes the next sample a report. */
    void forgetReport() {
        reportedFreshAtNs = null;
    }

    /** Returns null if {@code sample} needs no report. */
    @Nullable
    PowerReport reduceSample(PowerSample sample, LogClock clock, long nowNs) {
        long advanceNs = reportedFreshAtNs == null ? Long.MAX_VALUE : sample.freshAtNs() - reportedFreshAtNs;
        int layoutHash = 0;
        int[] valuesKw = {};
        if (layout != null && !layout.points().isEmpty() && sample.valuesKw().length > 0) {
            holdValues(layout, sample);
            boolean isUrgent = reportedFreshAtNs != null && nowNs - reportedFreshAtNs >= URGENT_AGE_NS;
            if (advanceNs < (hasUnsentChange || isUrgent ? MIN_INTERVAL_NS : REFRESH_INTERVAL_NS)) {
                return null;
            }
            hasUnsentChange = false;
            layoutHash = layout.hash();
            valuesKw = heldValuesKw.clone();
        } else if (sample.valuesKw().length > 0) {
            if (advanceNs < (layout == null ? REFRESH_INTERVAL_NS : EMPTY_LAYOUT_INTERVAL_NS)) {
                return null;
            }
            // This fits no layout, so the leader answers with the right one.
            valuesKw = new int[] {NOT_CONFIGURED};
        }
        reportedFreshAtNs = sample.freshAtNs();
        return new PowerReport(
                sample.source().getStation(), layoutHash, clock.toLogTimeMs(sample.freshAtNs()), valuesKw);
    }

    private void holdValues(PowerLayout currentLayout, PowerSample sample) {
        if (!sample.source().equals(matchedSource)) {
            matchPoints(currentLayout, sample.source());
        }
        for (int point = 0; point < heldValuesKw.length; point++) {
            int valueKw = readValue(sample, sourceIndexes[point], deadbandsKw[point]);
            // The two codes differ by 1, and from any power by more than a deadband.
            boolean isWithinDeadband = PowerReport.isPower(valueKw)
                    && valueKw != 0
                    && Math.abs((long) valueKw - heldValuesKw[point]) <= deadbandsKw[point];
            if (!isWithinDeadband && valueKw != heldValuesKw[point]) {
                heldValuesKw[point] = valueKw;
                hasUnsentChange = true;
            }
        }
    }

    private static int readValue(PowerSample sample, int index, int deadbandKw) {
        if (index == NO_INDEX) {
            return NOT_CONFIGURED;
        }
        int valueKw = sample.valuesKw()[index];
        long differenceKw = Math.abs((long) valueKw - sample.eventValuesKw()[index]);
        return PowerReport.isPower(valueKw) && differenceKw <= (long) EVENT_TOLERANCE * deadbandKw
                ? valueKw
                : BAD_QUALITY;
    }

    private void matchPoints(PowerLayout currentLayout, PowerSource source) {
        Object2IntMap<String> indexesById = new Object2IntLinkedOpenHashMap<>();
        indexesById.defaultReturnValue(NO_INDEX);
        source.getPointIds().forEach(id -> indexesById.put(id, indexesById.size()));
        sourceIndexes =
                currentLayout.points().stream().mapToInt(indexesById::removeInt).toArray();
        matchedSource = source;
        if (!indexesById.isEmpty()) {
            List<String> ignoredIds =
                    indexesById.keySet().stream().limit(MAX_NAMED_POINTS).toList();
            source.reportProblem("ignoring " + indexesById.size()
                    + " power point(s) that the model does not give this station, starting with " + ignoredIds);
        }
    }
}
