package io.interlock.dnp3.link;

import io.interlock.core.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits fragments into segments that fit a frame, and joins those of one peer. */
final class TransportFunction {
    private static final int FINAL_BIT = 0x80;
    private static final int FIRST_BIT = 0x40;
    private static final int SEQUENCE_MASK = 0x3F;
    private static final int MAX_DATA_BYTES = DataLinkFrame.MAX_USER_DATA_BYTES - 1;

    private @Nullable ByteArrayOutputStream partialFragment;
    private int expectedSequence;
    private int sendSequence;

    List<byte[]> splitFragment(byte[] fragment) {
        List<byte[]> segments = new ArrayList<>();
        for (int offset = 0; offset < fragment.length; offset += MAX_DATA_BYTES) {
            int dataBytes = Math.min(MAX_DATA_BYTES, fragment.length - offset);
            byte[] segment = new byte[1 + dataBytes];
            segment[0] = (byte) ((offset == 0 ? FIRST_BIT : 0)
                    | (offset + dataBytes == fragment.length ? FINAL_BIT : 0)
                    | (sendSequence++ & SEQUENCE_MASK));
            System.arraycopy(fragment, offset, segment, 1, dataBytes);
            segments.add(segment);
        }
        return segments;
    }

    void discardPartialFragment() {
        partialFragment = null;
    }

    /**
     * Returns the fragment that {@code segment} completes. An incomplete fragment is discarded, such as the end of one that a serial
     * line was carrying when the connection opened. Its sender gets no confirmation, and so keeps its events.
     */
    byte @Nullable [] joinSegment(byte[] segment) {
        if (segment.length == 0) {
            throw new InvalidInputException("a DNP3 frame with user data has no transport header");
        }
        int sequence = segment[0] & SEQUENCE_MASK;
        if ((segment[0] & FIRST_BIT) != 0) {
            partialFragment = new ByteArrayOutputStream(segment.length);
        } else if (partialFragment == null || sequence != expectedSequence) {
            partialFragment = null;
            return null;
        }
        if (partialFragment.size() + segment.length - 1 > FragmentChannel.MAX_FRAGMENT_BYTES) {
            throw new InvalidInputException(
                    "a DNP3 fragment exceeds the limit of " + FragmentChannel.MAX_FRAGMENT_BYTES + " bytes");
        }
        partialFragment.write(segment, 1, segment.length - 1);
        expectedSequence = (sequence + 1) & SEQUENCE_MASK;
        if ((segment[0] & FINAL_BIT) == 0) {
            return null;
        }
        byte[] fragment = partialFragment.toByteArray();
        partialFragment = null;
        return fragment;
    }
}
