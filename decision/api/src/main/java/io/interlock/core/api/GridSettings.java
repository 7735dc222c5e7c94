package io.interlock.core.api;

import io.interlock.core.Ranges;

/**
 * The replicated settings, other than rule modes.
 *
 * @param liveVoltagePercent the share of nominal voltage from which a sensor is live
 */
public record GridSettings(double liveVoltagePercent) {
    public GridSettings {
        Ranges.checkNumber("liveVoltagePercent", liveVoltagePercent, 1, 80);
    }
}
