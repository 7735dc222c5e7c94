package io.interlock.core.state.log;

import java.util.List;

/**
 * What the last scan of the grid found at one station. Alarms follow from the difference to the next scan.
 *
 * @param suppliedLoads the customers that were supplied when their state was last known
 * @param deadHolds the holds whose section was not live
 * @param liveEarths the closed earthing switches and portable earths on a live section
 * @param contradictingSensors the sensors for which VOLTAGE_CONTRADICTS_TOPOLOGY was raised
 */
public record StationFindings(
        String station,
        List<String> suppliedLoads,
        List<String> deadHolds,
        List<String> liveEarths,
        List<String> contradictingSensors) {}
