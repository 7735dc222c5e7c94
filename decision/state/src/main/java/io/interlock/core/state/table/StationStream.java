package io.interlock.core.state.table;

import io.interlock.core.api.Quarantine;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.StationLink.Status;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How far one station's stream is applied, and how fresh that makes its readings.
 *
 * @param lastDataMs the log time at which a snapshot, change or command status was last applied
 * @param watermark the newest watermark of {@code epoch}
 * @param pendingDevices the devices that the station is moving without an outstanding permit
 * @param clockErrorMs how far the station's clock, extrapolated from {@code watermark}, can be ahead, apart from drift
 * @param maxCommandDelayMs how long after its deadline the station may still accept a command
 */
public record StationStream(
        Coverage coverage,
        long epoch,
        long sequence,
        long lastDataMs,
        @Nullable Watermark watermark,
        List<String> gateways,
        List<String> pendingDevices,
        @SinceLevel(2) @Nullable String activeGateway,
        @SinceLevel(2) @Nullable Long clockErrorMs,
        @SinceLevel(2) long maxCommandDelayMs,
        @SinceLevel(2) Map<String, String> problems,
        @SinceLevel(value = 5, omittable = true) @Nullable Quarantine quarantine) {
    private static final long ASSUMED_COMMAND_DELAY_MS = 10_000;

    static final StationStream INITIAL =
            new StationStream(Coverage.NONE, 0, 0, 0, null, List.of(), List.of(), null, null, 0, Map.of(), null);

    /** What the applied reports cover. Only a snapshot leads to {@link #COMPLETE}. */
    public enum Coverage {
        NONE,
        /** All links were lost after the last snapshot. */
        INTERRUPTED,
        /** The stream is contiguous, but the model gained points or the threshold changed after the last snapshot. */
        PARTIAL,
        COMPLETE
    }

    public boolean isContiguous() {
        return coverage == Coverage.PARTIAL || coverage == Coverage.COMPLETE;
    }

    public boolean hasEpoch(long otherEpoch) {
        return coverage != Coverage.NONE && epoch == otherEpoch;
    }

    public Status getStatus(long logTimeMs) {
        if (coverage == Coverage.NONE) {
            return Status.NEVER_REPORTED;
        }
        if (coverage == Coverage.INTERRUPTED || gateways.isEmpty()) {
            return Status.UNREACHABLE;
        }
        return logTimeMs < getStaleTimeMs() ? Status.FRESH : Status.STALE;
    }

    /** Returns the age of the readings, or -1 without a watermark. */
    public long getAgeMs(long logTimeMs) {
        return watermark == null ? -1 : logTimeMs - watermark.logTimeMs();
    }

    /** Returns how much later than intended a deadline that is extrapolated at {@code logTimeMs} can take effect. */
    public long getDeadlineErrorMs(long logTimeMs) {
        long ageMs = getAgeMs(logTimeMs);
        return maxCommandDelayMs
                + (clockErrorMs == null
                        ? ageMs
                        : Math.min(ageMs, clockErrorMs + ageMs / TrackedPermit.CLOCK_RATE_DIVISOR));
    }

    /** Returns the first log time at which the readings are too old. */
    long getStaleTimeMs() {
        return watermark == null ? Long.MIN_VALUE : watermark.logTimeMs() + StationLink.MAX_AGE_MS + 1;
    }

    StationStream withCoverage(Coverage newCoverage) {
        return new StationStream(
                newCoverage,
                epoch,
                sequence,
                lastDataMs,
                watermark,
                gateways,
                pendingDevices,
                activeGateway,
                clockErrorMs,
                maxCommandDelayMs,
                problems,
                quarantine);
    }

    /** Format level 1 does not report the command delay, so this assumes one and asks for a snapshot. */
    StationStream applyUpgrade() {
        return new StationStream(
                isContiguous() ? Coverage.PARTIAL : coverage,
                epoch,
                sequence,
                lastDataMs,
                watermark,
                gateways,
                pendingDevices,
                activeGateway,
                clockErrorMs,
                ASSUMED_COMMAND_DELAY_MS,
                problems,
                quarantine);
    }

    StationStream withWatermark(Watermark newWatermark) {
        return new StationStream(
                coverage,
                epoch,
                sequence,
                lastDataMs,
                newWatermark,
                gateways,
                pendingDevices,
                activeGateway,
                clockErrorMs,
                maxCommandDelayMs,
                problems,
                quarantine);
    }

    StationStream withActiveGateway(@Nullable String gateway) {
        return new StationStream(
                coverage,
                epoch,
                sequence,
                lastDataMs,
                watermark,
                gateways,
                pendingDevices,
                gateway,
                clockErrorMs,
                maxCommandDelayMs,
                problems,
                quarantine);
    }

    StationStream withQuarantine(@Nullable Quarantine newQuarantine) {
        return new StationStream(
                coverage,
                epoch,
                sequence,
                lastDataMs,
                watermark,
                gateways,
                pendingDevices,
                activeGateway,
                clockErrorMs,
                maxCommandDelayMs,
                problems,
                newQuarantine);
    }

    /** Says why a station with a standard protocol is not fresh, or returns null if its gateways know no reason. */
    public @Nullable String describeOutage(long logTimeMs) {
        String problem = activeGateway == null
                ? new TreeMap<>(problems).values().stream().findFirst().orElse(null)
                : problems.get(activeGateway);
        return quarantine != null && (problem == null || logTimeMs < quarantine.endLogTimeMs())
                ? quarantine.describeWait(logTimeMs)
                : problem;
    }

    StationStream withLink(String gateway, boolean isUp) {
        Set<String> linked = new TreeSet<>(gateways);
        if (isUp) {
            linked.add(gateway);
        } else {
            linked.remove(gateway);
        }
        Coverage newCoverage = linked.isEmpty() && isContiguous() ? Coverage.INTERRUPTED : coverage;
        return new StationStream(
                newCoverage,
                epoch,
                sequence,
                lastDataMs,
                watermark,
                List.copyOf(linked),
                pendingDevices,
                isUp || !gateway.equals(activeGateway) ? activeGateway : null,
                clockErrorMs,
                maxCommandDelayMs,
                problems,
                isUp || !gateway.equals(activeGateway) ? quarantine : null);
    }

    /** An empty {@code problem} removes that of {@code gateway}. */
    StationStream withProblem(String gateway, String problem) {
        Map<String, String> newProblems = new TreeMap<>(problems);
        newProblems.compute(gateway, (key, previous) -> problem.isEmpty() ? null : problem);
        return new StationStream(
                coverage,
                epoch,
                sequence,
                lastDataMs,
                watermark,
                gateways,
                pendingDevices,
                activeGateway,
                clockErrorMs,
                maxCommandDelayMs,
                newProblems,
                quarantine);
    }

    /** Returns false for a station with a standard protocol, which has an active gateway or a command delay. */
    boolean isStationLink() {
        return activeGateway == null && maxCommandDelayMs == 0;
    }
}
