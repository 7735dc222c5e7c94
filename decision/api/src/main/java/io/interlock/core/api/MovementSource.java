package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import org.jspecify.annotations.Nullable;

/**
 * The evidence of a {@link Movement} at a station that has an owning gateway.
 *
 * @param timeTagMs the station's own wall time of the event, if that had a valid time tag
 */
@SinceLevel(5)
public record MovementSource(Certainty certainty, @Nullable Long timeTagMs) {
    /** What has shown the movement. */
    public enum Certainty {
        EVENT,
        /** Only a reading. */
        INFERRED,
        /** An event that may repeat a recorded movement. */
        POSSIBLE
    }
}
