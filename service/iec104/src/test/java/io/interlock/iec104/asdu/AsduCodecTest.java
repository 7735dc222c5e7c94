package io.interlock.iec104.asdu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.testing.MutationFuzzer;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class AsduCodecTest {
    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");

    private static Asdu createRandomAsdu(AsduType type, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<InformationObject> objects = Stream.generate(() -> new InformationObject(
                        random.nextInt(1 << 24),
                        (int) random.nextLong(1L << (8 * type.valueBytes)),
                        type.hasQualityOctet ? random.nextInt(256) : 0,
                        type.hasTimeTag ? random.nextLong(1L << 56) : 0))
                .limit(random.nextInt(1, type.getMaxObjectCount() + 1))
                .toList();
        return new Asdu(
                type,
                random.nextInt(64),
                random.nextBoolean(),
                random.nextBoolean(),
                random.nextInt(256),
                random.nextInt(65_536),
                objects);
    }

    @Property(seed = "1")
    void decodesWhatItEncodes(@ForAll AsduType type, @ForAll long seed) {
        Asdu asdu = createRandomAsdu(type, seed);
        byte[] bytes = AsduCodec.encodeAsdu(asdu);
        assertThat(bytes).hasSizeLessThanOrEqualTo(AsduCodec.MAX_BYTES);
        assertThat(AsduCodec.decodeAsdu(bytes)).isEqualTo(asdu);
    }

    @ParameterizedTest
    @EnumSource
    void survivesMutatedInput(AsduType type) {
        MutationFuzzer.fuzzDecoder(AsduCodec.encodeAsdu(createRandomAsdu(type, 1)), bytes -> {
            Asdu asdu = AsduCodec.decodeAsdu(bytes);
            if (asdu != null) {
                assertThat(TimeTag.decodeInstant(asdu.objects().getFirst().timeTag(), ZONE))
                        .isNotNull();
            }
        });
    }

    @Test
    void decodesASequenceOfElementsWithOneAddress() {
        assertThat(AsduCodec.decodeAsdu(HexFormat.of().parseHex("038214000500ff01000182"))
                        .objects())
                .containsExactly(new InformationObject(511, 0x01, 0, 0), new InformationObject(512, 0x82, 0, 0));
    }

    @Test
    void skipsAnUnsupportedType() {
        assertThat(AsduCodec.decodeAsdu(HexFormat.of().parseHex("0f01030005000100000102030400")))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "0301|has 2 bytes",
                "03001400050001000001|with 0 object(s) has 10 bytes",
                "03021400050001000001|has 10 bytes, expected 14",
                "038214000500ffffff0101|exceeds the object address"
            })
    void namesTheCauseOfAnError(String hex, String expectedMessage) {
        assertThatThrownBy(() -> AsduCodec.decodeAsdu(HexFormat.of().parseHex(hex)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Property(seed = "1")
    void keepsATimeTagUnambiguousAcrossTheEndOfSummerTime(
            @ForAll @LongRange(min = -7_200_000, max = 7_200_000) long offsetMs) {
        Instant instant = Instant.parse("2027-10-31T01:00:00Z").plusMillis(offsetMs);
        assertThat(TimeTag.decodeInstant(TimeTag.encodeInstant(instant, ZONE), ZONE))
                .contains(instant);
    }
}
