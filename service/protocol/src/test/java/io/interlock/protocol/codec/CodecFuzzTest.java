package io.interlock.protocol.codec;

import static io.interlock.core.testing.MutationFuzzer.fuzzDecoder;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.interlock.core.model.ModelDefinition;
import io.interlock.generator.GridGenerator;
import java.util.List;
import org.junit.jupiter.api.Test;

class CodecFuzzTest {
    private final ModelDefinition model = GridGenerator.generate(1, 1);

    @Test
    void rejectsMutatedJson() {
        fuzzDecoder(Json.write(model), bytes -> Json.read(bytes, ModelDefinition.class));
    }

    @Test
    void rejectsMutatedBinaryRecords() {
        fuzzDecoder(BinaryCodec.encode(model), bytes -> BinaryCodec.decode(bytes, ModelDefinition.class));
    }

    @Test
    void rejectsMutatedCsv() {
        fuzzDecoder(
                "Title\ndevice;action\n\"Q;1\";OPEN\r\nQ2;CLOSE\n".getBytes(UTF_8),
                bytes -> CsvTable.parse(
                        bytes, new CsvColumns(List.of("device", "action"), List.of("synchronize"), List.of("note"))));
    }
}
