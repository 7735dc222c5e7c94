package io.interlock.protocol.codec;

import io.interlock.core.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Compression in memory. */
public final class Gzip {
    private static final int BUFFER_BYTES = 64 << 10;

    private Gzip() {}

    public static byte[] compress(byte[] content) {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(compressed, BUFFER_BYTES)) {
            output.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteArray();
    }

    /** Returns null if the result would exceed {@code maxBytes}. A first pass measures it, so that such input costs no memory. */
    public static byte @Nullable [] expand(byte[] compressed, int maxBytes) {
        try (InputStream measured = new GZIPInputStream(new ByteArrayInputStream(compressed), BUFFER_BYTES);
                InputStream input = new GZIPInputStream(new ByteArrayInputStream(compressed), BUFFER_BYTES)) {
            byte[] buffer = new byte[BUFFER_BYTES];
            long byteCount = 0;
            for (int count = 0; count >= 0; count = measured.read(buffer)) {
                byteCount += count;
                if (byteCount > maxBytes) {
                    return null;
                }
            }
            byte[] content = new byte[(int) byteCount];
            input.readNBytes(content, 0, content.length);
            return content;
        } catch (IOException e) {
            throw new InvalidInputException("the content is not complete gzip data: " + e, e);
        }
    }
}
