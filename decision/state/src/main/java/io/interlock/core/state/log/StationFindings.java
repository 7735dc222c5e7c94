package io.interlock.core.state.log;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the last scan of the grid found at one station. Alarms follow from the difference to the next scan.
 *
 * @param suppliedLoads the customers that were supplied when their state was last known
 * @param deadHolds the holds whose section was dead when its state was last known
 * @param liveEarths the closed earthing switches and portable earths on a live section
 * @param contradictingSensors the sensors for which VOLTAGE_CONTRADICTS_TOPOLOGY was raised
 * @param gateways the gateways that were linked and have no alarm; under {@code Alarm.NO_STATION}, those of any station
 * @param lostIds the station if LINK_LOST was raised since it was last fresh; under {@code Alarm.NO_STATION}, likewise the replicas
 * @param liveEvidence null if there is none
 */
public record StationFindings(
        String station,
        List<String> suppliedLoads,
        List<String> deadHolds,
        List<String> liveEarths,
        List<String> contradictingSensors,
        @SinceLevel(3) List<String> gateways,
        @SinceLevel(value = 4, omittable = true) List<String> lostIds,
        @SinceLevel(value = 4, omittable = true) @Nullable LiveEvidence liveEvidence) {
    /** The first format level that stores {@code lostIds} and {@code liveEvidence}, and stores the baseline of a new hold at once. */
    public static final int BASELINE_LEVEL = 4;

    public static StationFindings ofGateways(String station, List<String> gateways) {
        return new StationFindings(station, List.of(), List.of(), List.of(), List.of(), gateways, List.of(), null);
    }

    public LiveEvidence getLiveEvidenceOrNone() {
        return liveEvidence == null ? LiveEvidence.NONE : liveEvidence;
    }

    public StationFindings withAddedBaselines(List<String> addedDeadHolds, List<String> addedDeadSourceSubjects) {
        return new StationFindings(
                station,
                suppliedLoads,
                Stream.concat(deadHolds.stream(), addedDeadHolds.stream())
                        .distinct()
                        .toList(),
                liveEarths,
                contradictingSensors,
                gateways,
                lostIds,
                addedDeadSourceSubjects.isEmpty()
                        ? liveEvidence
                        : getLiveEvidenceOrNone().withAddedDeadSourceSubjects(addedDeadSourceSubjects));
    }

    public StationFindings withLostIds(List<String> ids) {
        return new StationFindings(
                station, suppliedLoads, deadHolds, liveEarths, contradictingSensors, gateways, ids, liveEvidence);
    }
}
