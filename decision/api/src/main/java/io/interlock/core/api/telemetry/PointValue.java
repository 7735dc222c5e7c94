package io.interlock.core.api.telemetry;

import io.interlock.core.model.Position;
import org.jspecify.annotations.Nullable;

/** A reported position of a switch or voltage class of a sensor. {@link #BAD_QUALITY} applies to both. */
public enum PointValue {
    OPEN,
    CLOSED,
    INTERMEDIATE,
    FAULTY,
    BAD_QUALITY,
    LIVE,
    DEAD,
    /** An event contradicts the last interrogation of a switch or sensor, and the next one has yet to settle it. */
    UNCONFIRMED;

    /** Returns whether a switch, or else a sensor, can have this value. */
    public boolean isValidFor(boolean isSwitch) {
        return switch (this) {
            case OPEN, CLOSED, INTERMEDIATE -> isSwitch;
            case LIVE, DEAD -> !isSwitch;
            case FAULTY, BAD_QUALITY, UNCONFIRMED -> true;
        };
    }

    /** Returns null unless this is an end position of a switch. */
    public @Nullable Position findPosition() {
        return switch (this) {
            case OPEN -> Position.OPEN;
            case CLOSED -> Position.CLOSED;
            default -> null;
        };
    }
}
