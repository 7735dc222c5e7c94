package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.RecordedObservation;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The echoes and interrogation replies of each station, which are the only proofs that its readings are recent. */
final class FreshnessProofs {
    private final List<RecordedObservation.TelemetryDelay> delays;
    /** For each station, maps the time that an echo proves to the earliest time at which a replica could have it. */
    private final Map<String, NavigableMap<Long, Long>> arrivalTimesNs = new HashMap<>();

    FreshnessProofs(List<RecordedObservation.TelemetryDelay> delays) {
        this.delays = delays;
    }

    void addEcho(String station, long provenNs, long sendNs) {
        long arrivalNs = sendNs;
        for (RecordedObservation.TelemetryDelay delay : delays) {
            if (delay.startNs() <= provenNs
                    && provenNs < delay.endNs()
                    && (delay.station() == null || delay.station().equals(station))) {
                arrivalNs = Math.max(
                        arrivalNs, Math.min(delay.endNs(), provenNs + TimeUnit.MILLISECONDS.toNanos(delay.delayMs())));
            }
        }
        arrivalTimesNs.computeIfAbsent(station, key -> new TreeMap<>()).merge(provenNs, arrivalNs, Math::min);
    }

    /** Returns whether no proof younger than 2 s can have reached a replica, whenever the decision was made. */
    boolean isStale(String station, TimedDecision timed) {
        return arrivalTimesNs
                .getOrDefault(station, Collections.emptyNavigableMap())
                .tailMap(timed.earliestNs() - FieldHistory.MAX_READING_AGE_NS, true)
                .headMap(Math.max(timed.earliestNs(), timed.latestNs()))
                .values()
                .stream()
                .noneMatch(arrivalNs -> arrivalNs <= timed.latestNs());
    }
}
