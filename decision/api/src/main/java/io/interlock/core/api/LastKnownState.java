package io.interlock.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica last knew to be committed. Other replicas may have continued, so any part can be outdated.
 *
 * @param ageMs an upper bound on the time since this version was current, or null if the replica has had no quorum since its start
 * @param hasQuorum whether the replica has one, so that the ordinary requests work
 * @param permits the outstanding ones at this version; an issued one may have expired since
 * @param switches those of the requested station, or none
 */
public record LastKnownState(
        String replicaId,
        long incarnation,
        long networkVersion,
        @Nullable Long ageMs,
        boolean hasQuorum,
        List<Tag> tags,
        List<Permit> permits,
        List<SwitchPosition> switches) {
    /** {@code reading} is always STALE. {@code lastKnown} is null if the position was never known. */
    public record SwitchPosition(
            String device, Reading reading, @Nullable LastKnownValue lastKnown) {}

    /** Returns whether this state follows {@code other} in the cluster's history. */
    public boolean isAfter(LastKnownState other) {
        return incarnation == other.incarnation
                ? networkVersion > other.networkVersion
                : incarnation > other.incarnation;
    }
}
