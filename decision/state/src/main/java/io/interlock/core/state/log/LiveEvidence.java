package io.interlock.core.state.log;

import java.util.List;
import java.util.stream.Stream;

/**
 * The live sensors that no known reading has ended since. One that returns after an unknown reading is no new evidence.
 *
 * @param backFedSubjects the holds and earths whose section reached a live sensor, but no source
 * @param backFedLoads the customers that reached a live sensor, but no source
 * @param deadSourceSubjects the holds and earths whose section read dead although it reached a source, as a switched-off tie line does,
 *     and the earths that have reached no live sensor since a source raised their alarm
 */
public record LiveEvidence(
        List<BackFeed> backFedSubjects, List<BackFeed> backFedLoads, List<String> deadSourceSubjects) {
    public static final LiveEvidence NONE = new LiveEvidence(List.of(), List.of(), List.of());

    /** {@code sensor} is the last one that showed the back-feed of the hold, earth or load {@code id}. */
    public record BackFeed(String id, String sensor) {}

    public LiveEvidence withAddedDeadSourceSubjects(List<String> added) {
        return new LiveEvidence(
                backFedSubjects,
                backFedLoads,
                Stream.concat(deadSourceSubjects.stream(), added.stream())
                        .distinct()
                        .toList());
    }

    public boolean isBackFedSubject(String id) {
        return backFedSubjects.stream().anyMatch(backFeed -> backFeed.id().equals(id));
    }

    public boolean isBackFedLoad(String id) {
        return backFedLoads.stream().anyMatch(backFeed -> backFeed.id().equals(id));
    }
}
