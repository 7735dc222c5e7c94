package io.interlock.core.api.telemetry;

import io.interlock.core.format.SinceLevel;

/**
 * An event of the IEC 104 information object at {@code address}.
 *
 * @param rawValue encoded as on the station link: a {@code SwitchState} number, or volts
 * @param mayBeOutdated true if it waited in a backlog or during a pause, so that another gateway may have a later one
 */
public record ObjectEvent(
        String point,
        int address,
        int rawValue,
        @SinceLevel(value = 4, omittable = true) boolean mayBeOutdated) {
    /** The {@code rawValue} for reports that contradict each other. No reply agrees with it. */
    public static final int UNCONFIRMED_VALUE = Integer.MIN_VALUE;

    public static final int OPEN_VALUE = 1;
    public static final int CLOSED_VALUE = 2;
    public static final int INTERMEDIATE_VALUE = 3;

    public ObjectEvent(String point, int address, int rawValue) {
        this(point, address, rawValue, false);
    }
}
