package io.interlock.core.api.telemetry;

import io.interlock.core.format.SinceLevel;
import java.util.Arrays;
import java.util.HexFormat;

/** One frame of status events for the SCADA, in the encoding of the station's protocol. Only gateways decode it. */
@SinceLevel(StreamRecord.FORMAT_LEVEL)
@SuppressWarnings("ArrayRecordComponent")
public record RelayedEvent(byte[] bytes, int objectCount) {
    /** The number of information objects that a proxy always keeps for an absent SCADA. */
    public static final int BUFFER_CAPACITY = 10_000;

    public RelayedEvent {
        objectCount = Math.clamp(objectCount, 1, BUFFER_CAPACITY);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RelayedEvent event
                && Arrays.equals(bytes, event.bytes)
                && objectCount == event.objectCount;
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
