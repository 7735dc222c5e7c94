package io.interlock.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevelException;
import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FormatLevelTest {
    enum Code {
        OLD,
        @SinceLevel(value = 2, fallback = "OLD")
        REFINED,
        @SinceLevel(2)
        NEW
    }

    record OldItem(Code code) {}

    record Item(
            Code code,

            @SinceLevel(value = 2, omittable = true) @Nullable
            Long detail,

            @SinceLevel(2) boolean isRequired,
            @SinceLevel(value = 2, omittable = true) List<String> names) {}

    @SinceLevel(2)
    record NewType() {}

    private static final Item PLAIN = new Item(Code.OLD, null, false, List.of());

    @Test
    void encodesDefaultsAsTheOlderRecordDoes() {
        assertThat(BinaryCodec.encode(PLAIN)).isEqualTo(BinaryCodec.encode(new OldItem(Code.OLD)));
        assertThat(Json.writeRequest(PLAIN)).isEqualTo(Json.write(new OldItem(Code.OLD)));
        for (Item item : List.of(PLAIN, new Item(Code.NEW, 0L, true, List.of("a")))) {
            assertThat(BinaryCodec.decode(BinaryCodec.encode(item), Item.class)).isEqualTo(item);
        }
    }

    @Test
    void omitsComponentsAndReplacesConstantsInsideContainers() {
        var value = Map.of("key", List.of(new Item(Code.REFINED, 0L, false, List.of("a"))));

        assertThat(FormatConverter.convertToLevel(value, 1)).isEqualTo(Map.of("key", List.of(PLAIN)));
        assertThat(FormatConverter.convertToLevel(value, 2)).isSameAs(value);
        assertThatThrownBy(() -> FormatConverter.requireLevel(value, 1))
                .hasMessage("REFINED needs format level 2, but the level is 1");
    }

    @Test
    void rejectsElementsThatCannotBeOmitted() {
        for (Object value : List.of(
                new NewType(), new Item(Code.NEW, null, false, List.of()), new Item(Code.OLD, null, true, List.of()))) {
            assertThatThrownBy(() -> FormatConverter.convertToLevel(value, 1)).isInstanceOf(FormatLevelException.class);
        }
    }

    @Test
    void statesTheAcceptedLevelWhereDecodersIgnoreIt() {
        byte[] frame = MessageCodec.encodeMessage(PLAIN, 2);

        assertThat(BinaryCodec.decode(frame, OldItem.class)).isEqualTo(new OldItem(Code.OLD));
        assertThat(MessageCodec.readAcceptedLevel(frame)).isEqualTo(2);
        assertThat(MessageCodec.readAcceptedLevel(BinaryCodec.encode(PLAIN))).isEqualTo(1);
    }
}
