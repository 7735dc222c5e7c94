package io.interlock.gateway.stream;

import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.model.Position;
import io.interlock.protocol.pointlist.ListedPoint;
import io.interlock.protocol.station.StationProtocol;
import io.interlock.protocol.station.SwitchState;
import org.jspecify.annotations.Nullable;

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

    public static int toPosition(boolean isClosed) {
        return isClosed ? SwitchState.SWITCH_STATE_CLOSED_VALUE : SwitchState.SWITCH_STATE_OPEN_VALUE;
    }

    /** {@code state} is 0 for intermediate, 1 for off, 2 for on and 3 for indeterminate, as in IEC 104 and DNP3. */
    public static int decodeDoublePoint(int state, boolean isInverted) {
        return switch (state) {
            case 0 -> SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
            case 1 -> toPosition(isInverted);
            case 2 -> toPosition(!isInverted);
            default -> SwitchState.SWITCH_STATE_FAULTY_VALUE;
        };
    }

    /** Uses the magnitude, so that a transducer with reversed polarity does not make a live conductor look dead. */
    public static int toVolts(double kvPerUnit, double measuredValue) {
        return Double.isFinite(measuredValue)
                ? Math.clamp(Math.round(Math.abs(measuredValue) * kvPerUnit * 1000), 0, Integer.MAX_VALUE)
                : StationProtocol.BAD_QUALITY_VOLTS;
    }

    public static int getBadQuality(ListedPoint point) {
        return point.isPower()
                ? PowerReport.BAD_QUALITY
                : getBadQuality(point.type().isSensor());
    }

    /** Returns volts for a sensor, and kilowatts or {@link PowerReport#BAD_QUALITY} for a power point. */
    public static int scaleMeasurement(ListedPoint point, double measuredValue) {
        return point.isPower()
                ? PowerReport.toKilowatts(point.mwPerUnit() * measuredValue)
                : toVolts(point.kvPerUnit(), measuredValue);
    }

    /** Combines the positions that the two contacts of a pair indicate, as a double point would. */
    public static int combineContacts(int byClosedContact, int byOpenContact) {
        int badQuality = getBadQuality(false);
        if (byClosedContact == byOpenContact) {
            return byClosedContact;
        }
        if (byClosedContact == UNCONFIRMED || byOpenContact == UNCONFIRMED) {
            return UNCONFIRMED;
        }
        if (byClosedContact == badQuality || byOpenContact == badQuality) {
            return badQuality;
        }
        return byClosedContact == SwitchState.SWITCH_STATE_OPEN_VALUE
                ? SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE
                : SwitchState.SWITCH_STATE_FAULTY_VALUE;
    }

    /** Returns the value of a point for two reports that differ. A contact that may be in travel has stricter rules. */
    public static int mergeConflictingValues(boolean isSensor, int rawValue, int otherRawValue) {
        int intermediate = SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
        return !isSensor && (rawValue == intermediate || otherRawValue == intermediate) ? intermediate : UNCONFIRMED;
    }

    /** Returns the value to report for {@code rawValue} if no poll proves it. */
    public static int withholdValue(boolean isSensor, int rawValue) {
        boolean isUnknown =
                rawValue == UNCONFIRMED || (!isSensor && rawValue == SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE);
        return isUnknown ? rawValue : getBadQuality(isSensor);
    }

    /** Returns null unless {@code rawValue} of a switch is an end position. */
    public static @Nullable Position findPosition(int rawValue) {
        return classifySwitch(rawValue).findPosition();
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
