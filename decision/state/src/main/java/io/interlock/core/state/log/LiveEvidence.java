package io.interlock.core.state.log;

import java.util.List;

/**
 * The causes of a live section that no known reading has ended since. One that returns after an unknown reading is not new.
 *
 * @param sourceHolds the holds whose section reached a source
 * @param sensorHolds the holds whose section reached a live sensor
 * @param backFedLoads the customers that reached a live sensor, but no source
 */
public record LiveEvidence(List<String> sourceHolds, List<String> sensorHolds, List<String> backFedLoads) {
    public static final LiveEvidence NONE = new LiveEvidence(List.of(), List.of(), List.of());
}
