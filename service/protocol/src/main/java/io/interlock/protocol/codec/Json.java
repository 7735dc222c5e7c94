package io.interlock.protocol.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.type.LogicalType;
import io.interlock.core.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Reads and writes records as JSON. Unknown and duplicate fields are errors, so a typing mistake is never ignored. */
public final class Json {
    public static final int MAX_FILE_BYTES = 512 << 20;
    private static final int MAX_NESTING_DEPTH = 32;

    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
                    .build())
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .withCoercionConfig(
                    LogicalType.Boolean,
                    coercion -> coercion.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                            .setCoercion(CoercionInputShape.String, CoercionAction.Fail))
            .addModule(new RecordModule())
            .addModule(new SimpleModule()
                    .addSerializer(Path.class, ToStringSerializer.instance)
                    .addDeserializer(String.class, new TextDeserializer())
                    .addDeserializer(Path.class, new PathDeserializer()))
            .build();

    private static final ObjectMapper REQUEST_MAPPER = MAPPER.copy().registerModule(new FormatLevelModule());

    private Json() {}

    /** Returns the shared mapper, for trees and streaming. Callers must not reconfigure it. */
    public static ObjectMapper getMapper() {
        return MAPPER;
    }

    /** Reads {@code file}. A relative {@link Path} value is resolved against the directory of {@code file}. */
    public static <T> T read(Path file, Class<T> type) {
        byte[] content = FileAccess.readBytes(file, MAX_FILE_BYTES);
        return InvalidInputException.prefixErrors(
                file.toString(),
                () -> parse(MAPPER.reader().withAttribute(Path.class, file.toAbsolutePath()), content, type));
    }

    /** Reads {@code content}, or throws {@link InvalidInputException} with the location and the cause. */
    public static <T> T read(byte[] content, Class<T> type) {
        return parse(MAPPER.reader(), content, type);
    }

    public static byte[] write(Object value) {
        return serialize(MAPPER.writer(), value);
    }

    /** As {@link #write(Object)}, without the newer fields that have their default, which an older replica would reject. */
    public static byte[] writeRequest(Object value) {
        return serialize(REQUEST_MAPPER.writer(), value);
    }

    /** Replaces {@code file} atomically with the indented form of {@code value}. */
    public static void write(Path file, Object value) {
        FileAccess.writeAtomically(file, (format(value) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** As {@link #write(Path, Object)}, for a file that only its owner may read. */
    public static void writeSecret(Path file, Object value) {
        FileAccess.writeSecret(file, (format(value) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the indented form of {@code value}. */
    public static String format(Object value) {
        return new String(serialize(MAPPER.writerWithDefaultPrettyPrinter(), value), StandardCharsets.UTF_8);
    }

    private static <T> T parse(ObjectReader reader, byte[] content, Class<T> type) {
        T value;
        try {
            value = reader.forType(type).readValue(content);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException(JsonErrors.describeError(e), e);
        } catch (IOException e) {
            throw new InvalidInputException("invalid JSON: " + e.getMessage(), e);
        }
        if (value == null) {
            throw new InvalidInputException("expected a JSON object, found null");
        }
        return value;
    }

    private static byte[] serialize(ObjectWriter writer, Object value) {
        try {
            return writer.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Accepts only strings that UTF-8 can encode, so that the stored form of a value equals the value. */
    private static final class TextDeserializer extends JsonDeserializer<String> {
        @Override
        public String deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (!parser.hasToken(JsonToken.VALUE_STRING)) {
                return (String) context.handleUnexpectedToken(String.class, parser);
            }
            String text = parser.getText();
            for (int index = 0; index < text.length(); index += Character.charCount(text.codePointAt(index))) {
                if (Character.getType(text.codePointAt(index)) == Character.SURROGATE) {
                    throw JsonMappingException.from(parser, "the string has an unpaired surrogate at index " + index);
                }
            }
            return text;
        }
    }

    private static final class PathDeserializer extends JsonDeserializer<Path> {
        @Override
        public Path deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            String text = context.readValue(parser, String.class);
            if (text.isEmpty() || !text.equals(text.strip())) {
                throw new InvalidInputException(
                        "expected a non-empty path without leading or trailing spaces, found \"" + text + "\"");
            }
            Path path = Path.of(text);
            return context.getAttribute(Path.class) instanceof Path file
                    ? file.resolveSibling(path).normalize()
                    : path;
        }
    }
}
