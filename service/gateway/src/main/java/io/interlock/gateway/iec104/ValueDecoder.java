package io.interlock.gateway.iec104;

import static io.interlock.gateway.stream.RawValue.toPosition;

import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList.PointAddress;

/** Converts the information object of a switch or sensor to a {@link RawValue}. */
public final class ValueDecoder {

    private ValueDecoder() {}

    public static int decodeValue(PointAddress point, AsduType type, InformationObject object) {
        if (!object.hasGoodQuality(type)) {
            return RawValue.getBadQuality(point);
        }
        return switch (point.type()) {
            case DOUBLE -> RawValue.decodeDoublePoint(object.getDoubleState(), false);
            case DOUBLE_INVERTED -> RawValue.decodeDoublePoint(object.getDoubleState(), true);
            case SINGLE_PAIR -> toPosition(object.isOn() == (object.address() == point.address()));
            case SINGLE -> toPosition(object.isOn());
            case SINGLE_INVERTED -> toPosition(!object.isOn());
            case FLOAT -> RawValue.scaleMeasurement(point, Float.intBitsToFloat(object.value()));
            case SCALED -> RawValue.scaleMeasurement(point, (short) object.value());
            case NORMALIZED ->
                RawValue.scaleMeasurement(point, (short) object.value() / InformationObject.NORMALIZED_RANGE);
            case OVERFLOW, PASS_THROUGH ->
                throw new IllegalArgumentException("point '" + point.point() + "' is not a switch or sensor");
        };
    }
}
