package io.interlock.gateway.stream;

import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.SwitchState;

/**
 * The {@code int} form of a reading before classification. It is the encoding of the station link (a {@link
 * SwitchState} number, or volts), extended by {@link #UNCONFIRMED}.
 */
public final class RawValue {
    /** A switch or sensor whose reports contradict each other. */
    public static final int UNCONFIRMED = ObjectEvent.UNCONFIRMED_VALUE;

    private RawValue() {}

    public static int getBadQuality(boolean isSensor) {
        return isSensor ? StationProtocol.BAD_QUALITY_VOLTS : SwitchState.SWITCH_STATE_BAD_QUALITY_VALUE;
    }

    static PointValue classifySwitch(int rawValue) {
        return switch (rawValue) {
            case SwitchState.SWITCH_STATE_OPEN_VALUE -> PointValue.OPEN;
            case SwitchState.SWITCH_STATE_CLOSED_VALUE -> PointValue.CLOSED;
            case SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE -> PointValue.INTERMEDIATE;
            case SwitchState.SWITCH_STATE_FAULTY_VALUE -> PointValue.FAULTY;
            case UNCONFIRMED -> PointValue.UNCONFIRMED;
            default -> PointValue.BAD_QUALITY;
        };
    }

    static PointValue classifySensor(int rawValue, int liveThresholdVolts) {
        if (rawValue < 0) {
            return rawValue == UNCONFIRMED ? PointValue.UNCONFIRMED : PointValue.BAD_QUALITY;
        }
        return rawValue >= liveThresholdVolts ? PointValue.LIVE : PointValue.DEAD;
    }
}
