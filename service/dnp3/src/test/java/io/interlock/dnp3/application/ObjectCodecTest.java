package io.interlock.dnp3.application;

import static io.interlock.dnp3.RecordedConnection.parseHex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.RecordedConnection;
import io.interlock.dnp3.link.DataLinkCodec;
import io.interlock.dnp3.link.FragmentChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectCodecTest {
    private static final String RESPONSE = "c081 0000";

    @ParameterizedTest
    @CsvSource({
        "030100 02 06 e4 02, 2=0.0 3=1.0 4=2.0 5=3.0 6=2.0",
        "010102 00000100 01000100 02, 65536=0.0 65537=1.0",
        "020127 01 f401 81, 500=1.0",
        "020139 01000000 ffffffff 01, 4294967295=0.0",
        "010217 01 07 81, 7=1.0",
        "020117 00, ''",
        // An attribute, a file status and a frozen analog input precede the value.
        "00fc00 0000 01024142 46045b 01 0200 aabb 1f0600 0000 3412 1e0400 0909 feff, 9=-2.0"
    })
    void readsEveryQualifier(String objects, String expectedValues) {
        assertThat(decodeInputs(objects).stream()
                        .map(input -> input.index() + "=" + input.value())
                        .collect(Collectors.joining(" ")))
                .isEqualTo(expectedValues);
    }

    @ParameterizedTest
    @CsvSource({
        "010200 0000 81 630100 0000 00 020117 01 00 01, group 99 variation 1 is not supported",
        "010000 0000 81, group 1 variation 0 is not supported",
        "6e0000 00ff, group 110 variation 0 is not supported",
        "010203 0000 81, unsupported qualifier 0x03",
        "010117 01 00 01, unsupported qualifier 0x17",
        "010200 0504 81, range 5 to 4",
        "010202 00000000 ffffffff 81, ends inside the block of group 1 at byte 0",
        "010200 0000 81 1e, ends inside the block of group 30 at byte 6",
        "46056b 01 ffffffff, ends inside the block of group 70",
        "020107 01 81, names no point index"
    })
    void readsNothingOfAFragmentThatItCannotReadWhole(String objects, String message) {
        assertThatThrownBy(() -> decodeInputs(objects))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void givesARelativeTimeWithoutACommonTimeNoInstant() {
        assertThat(decodeInputs("020317 01 00 81 0500 330207 01 e80300000000 040317 01 00 41 0500"))
                .extracting(input -> input.epochMs().orElse(-1))
                .containsExactly(-1L, 1005L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c001 010002 00000000 ffffffff 020007 05 1e0017 02 0105 010117 01 03",
                "c016 3c0206 010000 0007",
                "c00b 320207 01 000000000000e8030000 140006"
            })
    void expectsNoValuesBehindTheHeadersOfARequest(String hex) {
        ApplicationFragment request = ApplicationFragment.decodeFragment(parseHex(hex));
        assertThat(ObjectCodec.encodeBlocks(request.function(), ObjectCodec.decodeBlocks(request)))
                .isEqualTo(request.objects());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0c0117 02 01 4101000000000000000000 02 4101000000000000000000",
                "0c0117 01 01 4101000000000000000000 290217 01 00 000000",
                "0c0107 01 4101000000000000000000",
                "0c0207 01 4101000000000000000000 0c0300 0007 ff"
            })
    void acceptsOnlyASingleControl(String objects) {
        List<ObjectBlock> blocks =
                ObjectCodec.decodeBlocks(ApplicationFragment.decodeFragment(parseHex("c005" + objects)));
        assertThatThrownBy(() -> RelayControl.decodeOnlyControl(blocks))
                .hasMessageContaining("expected one indexed object");
    }

    @Test
    void neverTruncatesTheIndexOfAControl() {
        List<ObjectBlock> blocks = List.of(new RelayControl(65_537, RelayControl.LATCH_ON, 1, 0, 0, 0).encodeBlock());
        assertThatThrownBy(() -> ObjectCodec.encodeBlocks(FunctionCode.OPERATE, blocks))
                .hasMessageContaining("65537");
    }

    /** A mutated fragment is rejected as invalid input, or is encoded again as the same blocks. */
    @Test
    void survivesMutationsOfRecordedFragments() {
        List<byte[]> fragments = readRecordedFragments();
        Random random = new Random(Long.getLong("fuzz.seed", 1));
        int caseCount = Integer.getInteger("fuzz.caseCount", 50_000);
        int acceptedCount = 0;
        for (int index = 0; index < caseCount; index++) {
            byte[] original = fragments.get(random.nextInt(fragments.size()));
            byte[] bytes = Arrays.copyOf(
                    original, random.nextInt(4) == 0 ? random.nextInt(original.length + 8) : original.length);
            for (int remaining = random.nextInt(4); remaining > 0 && bytes.length > 0; remaining--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 12 : 256);
            }
            try {
                checkRoundTrip(ApplicationFragment.decodeFragment(bytes));
                acceptedCount++;
            } catch (InvalidInputException exception) {
                assertThat(exception.getMessage()).isNotBlank();
            }
        }
        assertThat(acceptedCount).isBetween(caseCount / 4, caseCount * 3 / 4);
    }

    private static void checkRoundTrip(ApplicationFragment fragment) {
        List<ObjectBlock> blocks = ObjectCodec.decodeBlocks(fragment);
        byte[] objects = ObjectCodec.encodeBlocks(fragment.function(), blocks);
        // Only the padding of packed bits can differ.
        if (blocks.stream().noneMatch(block -> block.variation().isPacked())) {
            assertThat(objects).isEqualTo(fragment.objects());
        }
        if (FunctionCode.isResponse(fragment.function())) {
            assertThat(InputCodec.decodeInputs(blocks))
                    .isEqualTo(InputCodec.decodeInputs(
                            ObjectCodec.decodeBlocks(new ApplicationFragment(0, fragment.function(), 0, objects))));
        }
    }

    private static List<byte[]> readRecordedFragments() {
        List<byte[]> fragments = new ArrayList<>();
        FragmentChannel channel = FragmentChannel.createMasterEnd(1, 10, bytes -> {});
        DataLinkCodec codec = new DataLinkCodec();
        RecordedConnection.readSegments()
                .forEach(segment ->
                        codec.decodeBytes(segment.bytes(), frame -> fragments.add(channel.receiveFrame(frame))));
        return fragments.stream().filter(Objects::nonNull).toList();
    }

    private static List<InputValue> decodeInputs(String objects) {
        return InputCodec.decodeInputs(
                ObjectCodec.decodeBlocks(ApplicationFragment.decodeFragment(parseHex(RESPONSE + objects))));
    }
}
