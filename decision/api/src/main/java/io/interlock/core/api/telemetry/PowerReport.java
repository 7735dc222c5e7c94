package io.interlock.core.api.telemetry;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.PowerPoints;

/**
 * All power values of one station, with their own proof of freshness. It depends on no other report, so any may be lost or repeated.
 *
 * @param layoutHash the {@link PowerPoints#getLayoutHash} by which {@code valuesKw} are ordered and reduced
 * @param logTimeMs at or after this time, the station measured a value within the deadband of each of {@code valuesKw}
 * @param valuesKw a power or one of the codes for each point of the station; empty if the station measures none
 */
@SinceLevel(PowerReport.FORMAT_LEVEL)
@SuppressWarnings("ArrayRecordComponent") // Reports are never compared, and a list would box 300,000 values a second.
public record PowerReport(String station, int layoutHash, long logTimeMs, int[] valuesKw) {
    public static final int FORMAT_LEVEL = 5;

    /** The code of a point that its station does not measure. */
    public static final int NOT_CONFIGURED = Integer.MIN_VALUE;

    /** The code of an invalid, missing or contradicted value. */
    public static final int BAD_QUALITY = Integer.MIN_VALUE + 1;

    private static final int MAX_POWER_KW = ModelDefinition.MAX_POWER_MW * 1000;

    /** Returns false for a code, and for a number that no equipment can carry. */
    public static boolean isPower(long valueKw) {
        return valueKw >= -MAX_POWER_KW && valueKw <= MAX_POWER_KW;
    }

    /** Returns {@link #BAD_QUALITY} unless {@code powerMw} is a possible power. */
    public static int toKilowatts(double powerMw) {
        long powerKw = Math.round(powerMw * 1000);
        return !Double.isNaN(powerMw) && isPower(powerKw) ? (int) powerKw : BAD_QUALITY;
    }
}
