package io.interlock.simulator.dnp3;

import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.DataLinkFrame;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Sends user data as confirmed frames, each after the acknowledgement of the previous one. It repeats none, because TCP loses none. */
final class ConfirmedLink {
    private static final int ACKNOWLEDGEMENT = 0x80;
    private static final int RESET_LINK_STATES = 0x40;
    private static final int UNCONFIRMED_USER_DATA = 0x44;

    /** With the bit that marks the frame count as valid. */
    private static final int CONFIRMED_USER_DATA = 0x53;

    private static final int FRAME_COUNT_BIT = 0x20;

    private final Consumer<byte[]> byteSender;
    private final Map<Integer, Integer> frameCountBitsByAddress = new HashMap<>();

    /** The first one awaits its acknowledgement. */
    private final Deque<byte[]> frames = new ArrayDeque<>();

    ConfirmedLink(Consumer<byte[]> byteSender) {
        this.byteSender = byteSender;
    }

    void sendFrame(DataLinkFrame frame) {
        if (frame.control() != UNCONFIRMED_USER_DATA) {
            byteSender.accept(DataLinkCodec.encodeFrame(frame));
            return;
        }
        if (!frameCountBitsByAddress.containsKey(frame.source())) {
            queueFrame(new DataLinkFrame(RESET_LINK_STATES, frame.destination(), frame.source(), new byte[0]));
        }
        int frameCountBit =
                frameCountBitsByAddress.merge(frame.source(), FRAME_COUNT_BIT, (left, right) -> left ^ right);
        queueFrame(new DataLinkFrame(
                CONFIRMED_USER_DATA | frameCountBit, frame.destination(), frame.source(), frame.userData()));
    }

    void receiveFrame(DataLinkFrame frame) {
        if (frame.control() == ACKNOWLEDGEMENT && frames.poll() != null && !frames.isEmpty()) {
            byteSender.accept(frames.getFirst());
        }
    }

    private void queueFrame(DataLinkFrame frame) {
        frames.add(DataLinkCodec.encodeFrame(frame));
        if (frames.size() == 1) {
            byteSender.accept(frames.getFirst());
        }
    }
}
