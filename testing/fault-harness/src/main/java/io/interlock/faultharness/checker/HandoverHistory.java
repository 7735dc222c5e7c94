package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.RecordedObservation.LinkSample;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Judges whether the record shows a cause for a new connection to a station. Only evidence from before the first poll of
 * that connection counts, because a needless handover also interrupts the readings.
 */
record HandoverHistory(FieldHistory field, ServiceHistory service) {
    private static final long RECOVERY_NS = (long) (AvailabilityCheck.MAX_RECOVERY_SECONDS * 1e9);

    /** Returns whether a connection to {@code station} replaced a lost or stale one between the two times. */
    boolean hasNecessaryHandover(String station, long startNs, long endNs) {
        return field.listFirstPollTimesNs(station, startNs, endNs).stream()
                .anyMatch(firstPollNs -> wasLostOrStale(station, firstPollNs));
    }

    /** Returns whether the connection that {@code station} had before {@code firstPollNs} was lost or stale. */
    boolean wasLostOrStale(String station, long firstPollNs) {
        boolean hasPollGap = field.findLastProcessedPollTimeNs(station, firstPollNs)
                .filter(pollNs -> firstPollNs - pollNs > FieldHistory.MAX_READING_AGE_NS)
                .isPresent();
        Optional<LinkSample> sample = service.findLastSample(firstPollNs);
        // A new leader starts without any gateway. It can get its first status request after the handover.
        return hasPollGap
                || sample.filter(last -> showsExpiry(last, station, firstPollNs)
                                || service.hasNewLeader(last.receiveNs(), firstPollNs, firstPollNs + RECOVERY_NS))
                        .isPresent();
    }

    /** Returns whether {@code sample} found {@code station} stale, or late with readings that expire before {@code timeNs}. */
    private static boolean showsExpiry(LinkSample sample, String station, long timeNs) {
        Long ageMs = sample.lateAgesMs().get(station);
        return sample.staleStations().contains(station)
                || (ageMs != null
                        && TimeUnit.MILLISECONDS.toNanos(ageMs) + timeNs - sample.sendNs()
                                > FieldHistory.MAX_READING_AGE_NS);
    }
}
