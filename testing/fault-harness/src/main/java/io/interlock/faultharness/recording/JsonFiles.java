package io.interlock.faultharness.recording;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads and writes JSON as trees, without the service's codec. */
public final class JsonFiles {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private JsonFiles() {}

    public static ObjectNode createObject() {
        return MAPPER.createObjectNode();
    }

    /** Returns the tree of {@code text}, or a text node if it is not JSON. */
    public static JsonNode parseText(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JsonProcessingException e) {
            return TextNode.valueOf(text);
        }
    }

    public static ObjectNode readObject(Path file) {
        try {
            return MAPPER.readValue(file.toFile(), ObjectNode.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void writeObject(Path file, JsonNode object) {
        try {
            MAPPER.writeValue(file.toFile(), object);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Passes each line to {@code consumer}. Only the last line may be incomplete, since its writer may be running. */
    public static void readLines(Path file, Consumer<JsonNode> consumer) {
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            long remainingBytes = Files.size(file);
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                remainingBytes -= line.getBytes(StandardCharsets.UTF_8).length + 1;
                if (remainingBytes < 0) {
                    return;
                }
                consumer.accept(MAPPER.readTree(line));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }
}
