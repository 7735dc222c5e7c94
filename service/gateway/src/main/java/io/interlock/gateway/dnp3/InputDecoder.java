package io.interlock.gateway.dnp3;

import static io.interlock.gateway.stream.RawValue.toPosition;

import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.stream.RawValue;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Converts the input of a switch or sensor to a {@link RawValue}, and times between the outstation's zone and UTC. */
public final class InputDecoder {
    /** Of a binary input. */
    private static final int RESERVED_FLAG = 0x40;

    /** Of an analog input. */
    private static final int RESERVED_ANALOG_FLAG = 0x80;

    private InputDecoder() {}

    /** An input is good only if it is online and has no other flag. */
    public static int decodeValue(Dnp3Point point, InputValue input) {
        boolean isSensor = point.type().isSensor();
        if ((input.flags() & ~(isSensor ? RESERVED_ANALOG_FLAG : RESERVED_FLAG)) != InputValue.ONLINE) {
            return RawValue.getBadQuality(point);
        }
        int state = (int) input.value();
        return switch (point.type()) {
            case DOUBLE -> RawValue.decodeDoublePoint(state, false);
            case DOUBLE_INVERTED -> RawValue.decodeDoublePoint(state, true);
            case SINGLE_PAIR -> toPosition((state == 1) == (input.index() == point.address()));
            case SINGLE -> toPosition(state == 1);
            case SINGLE_INVERTED -> toPosition(state == 0);
            case ANALOG -> RawValue.scaleMeasurement(point, input.value());
            case PASS_THROUGH ->
                throw new IllegalArgumentException("point '" + point.point() + "' is not a switch or sensor");
        };
    }

    /** An outstation without a clock sends the time 0. DNP3 does not say whether a command has caused an event. */
    static ObjectListener.EventDetails decodeDetails(InputValue input, ZoneId zone, EventTimeBound bound, long nowNs) {
        long localMs = input.epochMs().orElse(0);
        Long timeTagMs = localMs == 0
                ? null
                : LocalDateTime.ofInstant(Instant.ofEpochMilli(localMs), ZoneOffset.UTC)
                        .atZone(zone)
                        .toInstant()
                        .toEpochMilli();
        return new ObjectListener.EventDetails(timeTagMs, false, bound.computeEarliestTimeNs(timeTagMs, nowNs));
    }

    static long encodeTime(Instant time, ZoneId zone) {
        return LocalDateTime.ofInstant(time, zone).toInstant(ZoneOffset.UTC).toEpochMilli();
    }
}
