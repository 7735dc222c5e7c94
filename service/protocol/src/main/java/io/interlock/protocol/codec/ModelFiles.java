package io.interlock.protocol.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** Reads and writes model files. Each element is written on its own line, so that line-based tools work on them. */
public final class ModelFiles {
    private ModelFiles() {}

    /** Checks syntax, required fields and the unit of voltages only; compiling the definition validates its content. */
    public static ModelDefinition read(Path file) {
        return Json.read(file, ModelDefinition.class).requireKilovolts();
    }

    public static void write(Path file, ModelDefinition model) {
        JsonNode root = Json.getMapper().valueToTree(model);
        String text = root.propertyStream()
                .map(field -> "\"" + field.getKey() + "\": " + formatField(field.getValue()))
                .collect(Collectors.joining(",\n", "{\n", "\n}\n"));
        byte[] content = text.getBytes(StandardCharsets.UTF_8);
        if (content.length > Json.MAX_FILE_BYTES) {
            throw new InvalidInputException(
                    "%s: the model has %d bytes; the limit is %d".formatted(file, content.length, Json.MAX_FILE_BYTES));
        }
        FileAccess.writeAtomically(file, content);
    }

    private static String formatField(JsonNode value) {
        return value.isEmpty()
                ? value.toString()
                : value.valueStream()
                        .map(element -> ((ObjectNode) element).removeNulls().toString())
                        .collect(Collectors.joining(",\n  ", "[\n  ", "\n]"));
    }
}
