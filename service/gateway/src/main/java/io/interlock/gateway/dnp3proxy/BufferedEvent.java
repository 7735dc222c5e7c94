package io.interlock.gateway.dnp3proxy;

import io.interlock.dnp3.outstation.EventObject;
import io.interlock.gateway.relay.RelayFrame;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;

/** One event for the SCADA. Its bytes are the outstation address, high byte first, and the objects of a response with only this event. */
record BufferedEvent(int outstationAddress, EventObject event) implements RelayFrame {
    /** Binary and double-bit inputs, binary outputs and their commands, and octet strings. */
    private static final Set<Integer> STATUS_GROUPS = Set.of(2, 4, 11, 13, 111);

    static BufferedEvent decodeBytes(byte[] bytes) {
        return new BufferedEvent(
                Short.toUnsignedInt(ByteBuffer.wrap(bytes).getShort()),
                EventObject.decodeEvent(Arrays.copyOfRange(bytes, Short.BYTES, bytes.length)));
    }

    boolean isStatus() {
        return STATUS_GROUPS.contains(event.variation().group());
    }

    @Override
    public byte[] getBytes() {
        byte[] objects = event.encodeEvent();
        return ByteBuffer.allocate(Short.BYTES + objects.length)
                .putShort((short) outstationAddress)
                .put(objects)
                .array();
    }

    @Override
    public int countObjects() {
        return 1;
    }

    @Override
    public int getAcknowledgementAddress() {
        return outstationAddress;
    }
}
