package io.interlock.dnp3.link;

import static io.interlock.dnp3.RecordedConnection.parseHex;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FragmentChannelTest {
    private final ByteArrayOutputStream sentBytes = new ByteArrayOutputStream();
    private final FragmentChannel master = FragmentChannel.createMasterEnd(1, 10, sentBytes::writeBytes);
    private final FragmentChannel outstation = FragmentChannel.createOutstationEnd(1, 10, sentBytes::writeBytes);

    @Test
    void computesTheCheckValueOfCrc16Dnp() {
        assertThat(DataLinkCodec.computeCrc("123456789".getBytes(US_ASCII), 0, 9))
                .isEqualTo((short) 0xEA82);
    }

    @Test
    void carriesFragmentsOfEverySizeInArbitrarySegments() {
        Random random = new Random(1);
        List<byte[]> fragments = new ArrayList<>();
        for (int size = 1; size <= 800; size++) {
            fragments.add(new byte[size == 800 ? FragmentChannel.MAX_FRAGMENT_BYTES : size]);
            random.nextBytes(fragments.getLast());
            outstation.sendFragment(fragments.getLast());
        }
        byte[] bytes = sentBytes.toByteArray();
        List<DataLinkFrame> frames = new ArrayList<>();
        DataLinkCodec codec = new DataLinkCodec();
        for (int start = 0; start < bytes.length; ) {
            int end = Math.min(bytes.length, start + 1 + random.nextInt(random.nextBoolean() ? 5 : 700));
            codec.decodeBytes(Arrays.copyOfRange(bytes, start, end), frames::add);
            start = end;
        }
        assertThat(frames).allMatch(master::acceptsFrame).noneMatch(outstation::acceptsFrame);
        assertThat(frames.stream().map(master::receiveFrame).filter(Objects::nonNull))
                .containsExactlyElementsOf(fragments);
    }

    @Test
    void rejectsEverySingleBitError() {
        outstation.sendFragment(new byte[40]);
        for (int bitIndex = 0; bitIndex < sentBytes.size() * Byte.SIZE; bitIndex++) {
            byte[] bytes = sentBytes.toByteArray();
            bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThatThrownBy(() -> decodeFrames(bytes)).isInstanceOf(InvalidInputException.class);
        }
    }

    @Test
    void rejectsALengthThatOmitsTheAddresses() {
        byte[] header = parseHex("0564 04 44 0100 0a00 0000");
        short crc = DataLinkCodec.computeCrc(header, 0, 8);
        header[8] = (byte) crc;
        header[9] = (byte) (crc >> 8);
        assertThatThrownBy(() -> decodeFrames(header)).hasMessageContaining("length 4");
    }

    @Test
    void rejectsAnOversizedFragment() {
        outstation.sendFragment(new byte[FragmentChannel.MAX_FRAGMENT_BYTES + 1]);
        assertThatThrownBy(() -> decodeFrames(sentBytes.toByteArray()).forEach(master::receiveFrame))
                .hasMessageContaining("limit of 8192 bytes");
    }

    /** Each frame is a control octet, a transport header and data. */
    @ParameterizedTest
    @CsvSource({
        // A lost, a repeated, or no first segment; a new start; the sequence number's wrap.
        "4440aa 4482cc, '', ''",
        "4440aa 4401bb 4401bb 4482cc, '', ''",
        "4481bb 44c2cc, cc, ''",
        "4440aa 4445bb 4486cc, bbcc, ''",
        "447faa 4480bb, aabb, ''",
        // Confirmed data before a reset, and its repetition after one.
        "73c0aa, '', 81",
        "40 73c0aa 73c0aa 53c1bb, aa bb, 80 80 80 80",
        "40 72 53c1bb, bb, 80 80 80",
        "49 0b 00 45, '', 8b 8f"
    })
    void deliversEachCompleteFragmentOnce(String frames, String expectedFragments, String expectedReplies) {
        List<String> fragments = Arrays.stream(frames.split(" "))
                .map(frame -> master.receiveFrame(
                        new DataLinkFrame(HexFormat.fromHexDigits(frame, 0, 2), 1, 10, parseHex(frame.substring(2)))))
                .filter(Objects::nonNull)
                .map(HexFormat.of()::formatHex)
                .toList();
        assertThat(String.join(" ", fragments)).isEqualTo(expectedFragments);
        List<String> replies = decodeFrames(sentBytes.toByteArray()).stream()
                .map(frame -> Integer.toHexString(frame.control()))
                .toList();
        assertThat(String.join(" ", replies)).isEqualTo(expectedReplies);
    }

    private static List<DataLinkFrame> decodeFrames(byte[] bytes) {
        List<DataLinkFrame> frames = new ArrayList<>();
        new DataLinkCodec().decodeBytes(bytes, frames::add);
        return frames;
    }
}
