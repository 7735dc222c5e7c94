package io.interlock.protocol.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.interlock.core.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The encoding of stored records and internal messages: one format version byte, then a Smile document. */
public final class BinaryCodec {
    public static final int FORMAT_VERSION = 1;

    static final ObjectMapper MAPPER = SmileMapper.builder(SmileFactory.builder()
                    .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
                    .enable(SmileGenerator.Feature.CHECK_SHARED_STRING_VALUES)
                    // A replica halts if it cannot encode a message or decode a committed entry. A truncated
                    // message may end in half a surrogate pair, and an encoded model is one long string.
                    .enable(SmileGenerator.Feature.LENIENT_UTF_ENCODING)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(Integer.MAX_VALUE)
                            .build())
                    .build())
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .addModule(new RecordModule())
            .addModule(new FormatLevelModule())
            .build();

    private BinaryCodec() {}

    public static byte[] encode(Object value) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(256);
        output.write(FORMAT_VERSION);
        try {
            MAPPER.writeValue(output, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** Decodes {@code bytes}, or throws {@link InvalidInputException} with the cause. */
    public static <T> T decode(byte[] bytes, Class<T> type) {
        if (bytes.length == 0 || bytes[0] != FORMAT_VERSION) {
            throw new InvalidInputException("cannot decode %s: format version is %s, expected %d"
                    .formatted(type.getSimpleName(), bytes.length == 0 ? "missing" : bytes[0], FORMAT_VERSION));
        }
        try {
            T value = MAPPER.readValue(bytes, 1, bytes.length - 1, type);
            if (value == null) {
                throw new IOException("the document is null");
            }
            return value;
        } catch (IOException e) {
            throw new InvalidInputException("cannot decode " + type.getSimpleName() + ": " + e.getMessage(), e);
        }
    }
}
