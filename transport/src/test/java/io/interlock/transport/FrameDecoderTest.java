package io.interlock.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FrameDecoderTest {
    private static final Framing FRAMING = new Framing(0x68, 1, 100);

    @Property(seed = "1")
    void decodesFramesAcrossAnySegmentation(
            @ForAll @Size(max = 10) List<byte @Size(max = 100) []> payloads,
            @ForAll @IntRange(min = 1, max = 300) int segmentBytes)
            throws ProtocolException {
        ByteBuffer stream = ByteBuffer.allocate(2000);
        payloads.forEach(
                payload -> stream.put((byte) 0x68).put((byte) payload.length).put(payload));
        assertThat(decodeStream(new Framing(0x68, 1, 255), stream.flip(), segmentBytes))
                .containsExactlyElementsOf(payloads);
    }

    @Property(seed = "3")
    void decodesWhatTheSendQueueEncodes(
            @ForAll @Size(max = 10) List<byte @Size(max = 300) []> payloads,
            @ForAll @IntRange(min = 4, max = 500) int outputBytes,
            @ForAll @IntRange(min = 1, max = 500) int segmentBytes)
            throws ProtocolException {
        Framing framing = Framing.ofLengthPrefix(300);
        SendQueue queue = new SendQueue(framing);
        payloads.forEach(queue::addPayload);
        ByteBuffer stream = ByteBuffer.allocate(4000);
        while (!queue.isEmpty()) {
            ByteBuffer output = ByteBuffer.allocate(outputBytes);
            queue.drainTo(output);
            stream.put(output.flip());
        }
        assertThat(decodeStream(framing, stream.flip(), segmentBytes)).containsExactlyElementsOf(payloads);
    }

    @Property(seed = "4")
    void rejectsAnyLengthAboveTheLimit(@ForAll int length) {
        Assume.that(length < 0 || length > 300);
        ByteBuffer header = ByteBuffer.allocate(4).putInt(length).flip();
        assertThatThrownBy(() -> decodeStream(Framing.ofLengthPrefix(300), header, 1))
                .hasMessageStartingWith("frame of " + Integer.toUnsignedLong(length) + " bytes");
    }

    @Property(seed = "2")
    void rejectsArbitraryBytesWithInvalidHeader(@ForAll @Size(min = 2) byte[] bytes) {
        Assume.that(bytes[0] != 0x68 || Byte.toUnsignedInt(bytes[1]) > 100);
        assertThatThrownBy(() -> new FrameDecoder(FRAMING).decodeFrame(ByteBuffer.wrap(bytes)))
                .hasMessageStartingWith("frame ");
    }

    private static List<byte[]> decodeStream(Framing framing, ByteBuffer stream, int segmentBytes)
            throws ProtocolException {
        FrameDecoder decoder = new FrameDecoder(framing);
        List<byte[]> payloads = new ArrayList<>();
        for (int offset = 0; offset < stream.limit(); offset += segmentBytes) {
            ByteBuffer segment = stream.slice(offset, Math.min(segmentBytes, stream.limit() - offset));
            while (segment.hasRemaining()) {
                byte[] payload = decoder.decodeFrame(segment);
                if (payload != null) {
                    payloads.add(payload);
                }
            }
        }
        return payloads;
    }
}
