package io.interlock.simulator.iec104;

import static io.interlock.iec104.asdu.InformationObject.INVALID;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_CLOSED_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_FAULTY_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_OPEN_VALUE;

import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.simulator.rtu.Measurements;

/** Converts the value of a simulated point, a {@code SwitchState} number or volts, to an information object. */
final class ValueEncoder {
    private ValueEncoder() {}

    /** Returns the information object at {@code address}, which is one of the monitored addresses of {@code point}. */
    static InformationObject encodeValue(PointAddress point, int address, int value, long timeTag) {
        double units = point.type().isSensor() ? Measurements.convertToUnits(point, value) : 0;
        int element = switch (point.type()) {
            case DOUBLE -> encodeDoublePoint(value, false);
            case DOUBLE_INVERTED -> encodeDoublePoint(value, true);
            // The low bit of a double point is its open contact, and of an inverted one its closed contact.
            case SINGLE_PAIR -> encodeDoublePoint(value, address == point.address()) & (INVALID | 1);
            case SINGLE -> encodeSinglePoint(value, SWITCH_STATE_CLOSED_VALUE);
            case SINGLE_INVERTED -> encodeSinglePoint(value, SWITCH_STATE_OPEN_VALUE);
            case FLOAT -> Float.floatToIntBits((float) units);
            case SCALED -> Math.clamp(Math.round(units), Short.MIN_VALUE, Short.MAX_VALUE);
            case NORMALIZED ->
                Math.clamp(Math.round(units * InformationObject.NORMALIZED_RANGE), Short.MIN_VALUE, Short.MAX_VALUE);
            case OVERFLOW, PASS_THROUGH ->
                throw new IllegalArgumentException("point '" + point.point() + "' is not a switch or sensor");
        };
        return new InformationObject(address, element, Measurements.isValid(point, value) ? 0 : INVALID, timeTag);
    }

    private static int encodeDoublePoint(int value, boolean isInverted) {
        return switch (value) {
            case SWITCH_STATE_OPEN_VALUE, SWITCH_STATE_CLOSED_VALUE ->
                (value == SWITCH_STATE_OPEN_VALUE) == isInverted
                        ? InformationObject.DOUBLE_ON
                        : InformationObject.DOUBLE_OFF;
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
