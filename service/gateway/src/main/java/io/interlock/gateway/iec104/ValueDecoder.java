package io.interlock.gateway.iec104;

import static io.interlock.gateway.stream.RawValue.toPosition;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_FAULTY_VALUE;
import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;

import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.protocol.station.StationProtocol;

/** Converts the information object of a switch or sensor to a {@link RawValue}. */
public final class ValueDecoder {

    private ValueDecoder() {}

    public static int decodeValue(PointAddress point, AsduType type, InformationObject object) {
        if (!object.hasGoodQuality(type)) {
            return RawValue.getBadQuality(point.type().isSensor());
        }
        return switch (point.type()) {
            case DOUBLE -> decodeDoublePoint(object, false);
            case DOUBLE_INVERTED -> decodeDoublePoint(object, true);
            case SINGLE_PAIR -> toPosition(object.isOn() == (object.address() == point.address()));
            case SINGLE -> toPosition(object.isOn());
            case SINGLE_INVERTED -> toPosition(!object.isOn());
            case FLOAT -> toVolts(point, Float.intBitsToFloat(object.value()));
            case SCALED -> toVolts(point, (short) object.value());
            case NORMALIZED -> toVolts(point, (short) object.value() / InformationObject.NORMALIZED_RANGE);
            case OVERFLOW, PASS_THROUGH ->
                throw new IllegalArgumentException("point '" + point.point() + "' is not a switch or sensor");
        };
    }

    private static int decodeDoublePoint(InformationObject object, boolean isInverted) {
        return switch (object.getDoubleState()) {
            case InformationObject.DOUBLE_OFF -> toPosition(isInverted);
            case InformationObject.DOUBLE_ON -> toPosition(!isInverted);
            case InformationObject.DOUBLE_INTERMEDIATE -> SWITCH_STATE_INTERMEDIATE_VALUE;
            default -> SWITCH_STATE_FAULTY_VALUE;
        };
    }

    /** Uses the magnitude, so that a transducer with reversed polarity does not make a live conductor look dead. */
    private static int toVolts(PointAddress point, double measuredValue) {
        return Double.isFinite(measuredValue)
                ? Math.clamp(Math.round(Math.abs(measuredValue) * point.kvPerUnit() * 1000), 0, Integer.MAX_VALUE)
                : StationProtocol.BAD_QUALITY_VOLTS;
    }
}
