package io.interlock.simulator.iec104;

import static io.interlock.iec104.asdu.InformationObject.INVALID;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_FAULTY_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;

import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList.PointAddress;

/** Converts the value of a simulated point, a {@code SwitchState} number or volts, to an information object. */
final class ValueEncoder {
    private ValueEncoder() {}

    static InformationObject encodeValue(PointAddress point, int value, long timeTag) {
        double units = point.type().isSensor() ? value / 1000.0 / point.kvPerUnit() : 0;
        int element = switch (point.type()) {
            case DOUBLE -> encodeDoublePoint(value);
            case SINGLE -> encodeSinglePoint(value, SWITCH_STATE_CLOSED_VALUE);
            case SINGLE_INVERTED -> encodeSinglePoint(value, SWITCH_STATE_OPEN_VALUE);
            case FLOAT -> Float.floatToIntBits((float) units);
            case SCALED -> Math.clamp(Math.round(units), 0, Short.MAX_VALUE);
            case NORMALIZED -> Math.clamp(Math.round(units * InformationObject.NORMALIZED_RANGE), 0, Short.MAX_VALUE);
            default -> throw new IllegalArgumentException("point '" + point.point() + "' is not a switch or sensor");
        };
        return new InformationObject(point.address(), element, value < 0 ? INVALID : 0, timeTag);
    }

    private static int encodeDoublePoint(int value) {
        return switch (value) {
            case SWITCH_STATE_OPEN_VALUE -> InformationObject.DOUBLE_OFF;
            case SWITCH_STATE_CLOSED_VALUE -> InformationObject.DOUBLE_ON;
            case SWITCH_STATE_INTERMEDIATE_VALUE -> InformationObject.DOUBLE_INTERMEDIATE;
            case SWITCH_STATE_FAULTY_VALUE -> InformationObject.DOUBLE_INDETERMINATE;
            default -> INVALID;
        };
    }

    private static int encodeSinglePoint(int value, int onValue) {
        if (value != SWITCH_STATE_OPEN_VALUE && value != SWITCH_STATE_CLOSED_VALUE) {
            return INVALID;
        }
        return value == onValue ? 1 : 0;
    }
}
