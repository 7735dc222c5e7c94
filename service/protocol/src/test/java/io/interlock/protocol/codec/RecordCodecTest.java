package io.interlock.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.generator.GridGenerator;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordCodecTest {
    record Step(String device, @Nullable Action action, List<String> notes, boolean isUrgent, int count) {
        public boolean isOpening() {
            return action == Action.OPEN;
        }
    }

    record Configuration(Path dataDirectory) {}

    @Property(seed = "1")
    void preservesRecordsInBothEncodings(
            @ForAll String device,
            @ForAll Action action,
            @ForAll List<String> notes,
            @ForAll boolean isUrgent,
            @ForAll int count) {
        Step step = new Step(device, action, notes, isUrgent, count);
        assertThat(Json.read(Json.write(step), Step.class)).isEqualTo(step);
        assertThat(BinaryCodec.decode(BinaryCodec.encode(step), Step.class)).isEqualTo(step);
    }

    @Test
    void rejectsAPathThatWouldSelectAnUnintendedDirectory() {
        record Settings(Path dataDirectory) {}
        for (String path : List.of("", " data", "data ")) {
            assertThatThrownBy(() -> Json.read(Json.write(Map.of("dataDirectory", path)), Settings.class))
                    .hasMessageContainingAll("dataDirectory", "non-empty path");
        }
    }

    @Test
    void readsJsonAsTypedInAnEditor() {
        assertThat(readStep("\uFEFF{ // bay 1\r\n\"device\": \"Q1\", \"action\": \"open\",\r\n}"))
                .isEqualTo(new Step("Q1", Action.OPEN, List.of(), false, 0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                               | device: a value is required
            {"device": "Q", "notes": [null]} | notes[0]: a value is required
            {"device": "Q", "action": "UP"}  | action: expected one of [OPEN, CLOSE], found "UP"
            {"device": "Q", "action": 1}     | action: expected one of [OPEN, CLOSE]
            {"device": 5}                    | device: expected a string
            {"device": "Q\\ud800"}           | device: invalid JSON: the string has an unpaired surrogate
            {"device": "Q", "isUrgent": 7}   | isUrgent: expected true or false
            {"device": "Q", "count": 1.5}    | count: expected an integer
            {"device": "Q", "acton": "OPEN"} | acton: unknown field
            {"device": "Q", "device": "R"}   | Duplicate field
            {"device": "Q"} {}               | invalid JSON
            {"device": "Q"                   | end-of-input
            []                               | expected a JSON object
            null                             | expected a JSON object
            """)
    void namesFieldAndCause(String text, String expectedMessage) {
        assertThatThrownBy(() -> readStep(text))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("io.interlock");
    }

    @Test
    void rejectsUnknownBinaryFormatVersion() {
        byte[] bytes = BinaryCodec.encode(readStep("{\"device\": \"Q\"}"));
        bytes[0] = 2;
        assertThatThrownBy(() -> BinaryCodec.decode(bytes, Step.class))
                .hasMessageContaining("format version is 2, expected 1");
    }

    @Test
    void resolvesPathsAgainstTheFile(@TempDir Path directory) {
        Path file = directory.resolve("configuration.json");
        Json.write(file, new Configuration(Path.of("data")));
        assertThat(Json.read(file, Configuration.class).dataDirectory()).isEqualTo(directory.resolve("data"));
    }

    @Test
    void preservesModelFile(@TempDir Path directory) {
        ModelDefinition model = GridGenerator.generate(5, 1);
        ModelFiles.write(directory.resolve("model.json"), model);
        assertThat(ModelFiles.read(directory.resolve("model.json"))).isEqualTo(model);
    }

    @Test
    void encodesAStringThatWasTruncatedWithinASurrogatePair() {
        for (String prefix : List.of("", "Q", "Q".repeat(100), "Q".repeat(100_000))) {
            assertThat(BinaryCodec.decode(BinaryCodec.encode(prefix + Character.MIN_HIGH_SURROGATE), String.class))
                    .startsWith(prefix);
            assertThat(BinaryCodec.decode(
                            BinaryCodec.encode(prefix + Character.MIN_HIGH_SURROGATE + "..."), String.class))
                    .endsWith("...");
        }
    }

    @Test
    void decodesAModelBeyondTheDefaultStringLimitOfTheParser() {
        EncodedModel model = new EncodedModel("hash", "A".repeat(21_000_000));
        assertThat(BinaryCodec.decode(BinaryCodec.encode(model), EncodedModel.class))
                .isEqualTo(model);
    }

    @Test
    void keepsTheLargestGeneratedModelWithinTheFileLimit(@TempDir Path directory) {
        int stationCount = 1_000;
        Path file = directory.resolve("model.json");
        ModelFiles.write(file, GridGenerator.generate(stationCount, 1));
        double longerIdFactor = 1.1;
        assertThat(file.toFile().length() * longerIdFactor * GridGenerator.MAX_STATION_COUNT / stationCount)
                .isLessThan(Json.MAX_FILE_BYTES);
    }

    private static Step readStep(String text) {
        return Json.read(text.getBytes(UTF_8), Step.class);
    }
}
