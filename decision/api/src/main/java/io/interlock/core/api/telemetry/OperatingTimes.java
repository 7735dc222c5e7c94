package io.interlock.core.api.telemetry;

import io.interlock.core.model.SwitchKind;

/** The longest time from a station's acceptance of a command to the end of the movement. */
public final class OperatingTimes {
    /** The time after a dispatch within which a station may accept the command. */
    public static final long DELIVERY_WINDOW_MS = 2_000;

    private static final long BREAKER_OPERATING_TIME_MS = 10_000;
    private static final long MOTOR_DRIVE_OPERATING_TIME_MS = 30_000;
    private static final long SYNCHRONIZER_WAIT_MS = 600_000;

    private OperatingTimes() {}

    public static long computeOperatingTimeMs(SwitchKind kind, boolean synchronize) {
        return (kind == SwitchKind.BREAKER ? BREAKER_OPERATING_TIME_MS : MOTOR_DRIVE_OPERATING_TIME_MS)
                + (synchronize ? SYNCHRONIZER_WAIT_MS : 0);
    }
}
