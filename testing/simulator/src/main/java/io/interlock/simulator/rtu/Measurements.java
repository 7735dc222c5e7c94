package io.interlock.simulator.rtu;

import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.protocol.pointlist.ListedPoint;

/** Converts the value of a simulated sensor or power point, in volts or kilowatts, to what an RTU transmits. */
public final class Measurements {
    private Measurements() {}

    /** Also returns true for any value of a switch. */
    public static boolean isValid(ListedPoint row, int value) {
        return row.isPower() ? PowerReport.isPower(value) : value >= 0;
    }

    public static double convertToUnits(ListedPoint row, int value) {
        return isValid(row, value) ? value / 1000.0 / (row.isPower() ? row.mwPerUnit() : row.kvPerUnit()) : 0;
    }
}
