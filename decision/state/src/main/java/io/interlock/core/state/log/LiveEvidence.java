package io.interlock.core.state.log;

import java.util.List;

/**
 * The live sensors that no known reading has ended since. One that returns after an unknown reading is no new evidence.
 *
 * @param backFedSubjects the holds and earths whose section reached a live sensor, but no source
 * @param backFedLoads the customers that reached a live sensor, but no source
 */
public record LiveEvidence(List<String> backFedSubjects, List<String> backFedLoads) {
    public static final LiveEvidence NONE = new LiveEvidence(List.of(), List.of());
}
