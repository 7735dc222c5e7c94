package io.interlock.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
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
            @ForAll @IntRange(min = 1, max = 300) int segmentBytes) {
        ByteBuf stream = Unpooled.buffer();
        payloads.forEach(
                payload -> stream.writeByte(0x68).writeByte(payload.length).writeBytes(payload));
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(new Framing(0x68, 1, 255)));
        while (stream.isReadable()) {
            channel.writeInbound(stream.readBytes(Math.min(segmentBytes, stream.readableBytes())));
        }
        assertThat(channel.inboundMessages()).containsExactlyElementsOf(payloads);
    }

    @Property(seed = "3")
    void passesRawStreamInBoundedChunks(@ForAll @Size(min = 1, max = 500) byte[] bytes) {
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(Framing.ofRawStream(64)));
        channel.writeInbound(Unpooled.wrappedBuffer(bytes));
        ByteBuf received = Unpooled.buffer();
        for (Object chunk : channel.inboundMessages()) {
            assertThat((byte[]) chunk).hasSizeBetween(1, 64);
            received.writeBytes((byte[]) chunk);
        }
        assertThat(received).isEqualTo(Unpooled.wrappedBuffer(bytes));
    }

    @Property(seed = "2")
    void rejectsArbitraryBytesWithInvalidHeader(@ForAll @Size(min = 2) byte[] bytes) {
        Assume.that(bytes[0] != 0x68 || Byte.toUnsignedInt(bytes[1]) > 100);
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(FRAMING));
        assertThatThrownBy(() -> channel.writeInbound(Unpooled.wrappedBuffer(bytes)))
                .hasMessageStartingWith("frame ");
        assertThat(channel.inboundMessages()).isEmpty();
    }
}
