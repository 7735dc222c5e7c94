package io.interlock.simulator.recording;

import io.interlock.protocol.codec.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Appends events as JSON Lines, each with the monotonic time of the host, which all processes on a Linux host share.
 * Only whole lines are written, so a killed process leaves a readable file. Thread-safe.
 */
public final class RecordFile {
    private static final int FORMAT = 1;
    private static final int MAX_BUFFER_BYTES = 64 << 10;

    private final Path file;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

    private record Header(String type, int format) {}

    public RecordFile(Path file) {
        this.file = file;
        appendLine(new Header("start", FORMAT));
        flush();
    }

    public void appendEvent(FieldEvent event) {
        appendLine(event);
    }

    public synchronized void flush() {
        if (buffer.size() == 0) {
            return;
        }
        try {
            Files.write(file, buffer.toByteArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException error) {
            throw new UncheckedIOException("cannot append to recordFile " + file, error);
        }
        buffer.reset();
    }

    private synchronized void appendLine(Object value) {
        buffer.writeBytes(("{\"timeNs\":" + System.nanoTime() + ",").getBytes(StandardCharsets.UTF_8));
        byte[] object = Json.write(value);
        // The prefix replaces the opening brace.
        buffer.write(object, 1, object.length - 1);
        buffer.write('\n');
        if (buffer.size() >= MAX_BUFFER_BYTES) {
            flush();
        }
    }
}
