package io.interlock.core.state.log;

import io.interlock.core.format.SinceLevel;
import java.util.List;

/**
 * What the last scan of the grid found at one station. Alarms follow from the difference to the next scan.
 *
 * @param suppliedLoads the customers that were supplied when their state was last known
 * @param deadHolds the holds whose section was dead when its state was last known
 * @param liveEarths the closed earthing switches and portable earths on a live section
 * @param contradictingSensors the sensors for which VOLTAGE_CONTRADICTS_TOPOLOGY was raised
 * @param gateways the gateways that were linked and have no alarm; under {@code Alarm.NO_STATION}, those of any station
 */
public record StationFindings(
        String station,
        List<String> suppliedLoads,
        List<String> deadHolds,
        List<String> liveEarths,
        List<String> contradictingSensors,
        @SinceLevel(3) List<String> gateways) {
    public static StationFindings ofGateways(String station, List<String> gateways) {
        return new StationFindings(station, List.of(), List.of(), List.of(), List.of(), gateways);
    }
}
