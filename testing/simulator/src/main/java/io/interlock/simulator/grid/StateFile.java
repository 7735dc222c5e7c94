package io.interlock.simulator.grid;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.BinaryCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stores one int for each point in a memory-mapped file, so that a change costs no system call and survives a kill of
 * the process. The layout is the format number, the point count, the values, and the encoded point ids.
 */
public final class StateFile {
    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private StateFile() {}

    /** Returns the writable values of {@code pointIds}. They are matched by id, and are 0 for a new point. */
    public static IntBuffer mapValues(Path file, List<String> pointIds) {
        try {
            Map<String, Integer> storedValues = Files.exists(file) ? parseValues(Files.readAllBytes(file)) : Map.of();
            byte[] encodedIds = BinaryCodec.encode(pointIds);
            int valueBytes = pointIds.size() * Integer.BYTES;
            ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + valueBytes + encodedIds.length);
            content.putInt(FORMAT).putInt(pointIds.size());
            pointIds.forEach(id -> content.putInt(storedValues.getOrDefault(id, 0)));
            Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
            Files.write(temporaryFile, content.put(encodedIds).array());
            try (FileChannel channel =
                    FileChannel.open(temporaryFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                channel.force(false);
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
                return channel.map(FileChannel.MapMode.READ_WRITE, HEADER_BYTES, valueBytes)
                        .asIntBuffer();
            }
        } catch (IOException error) {
            throw new UncheckedIOException("cannot open stateFile " + file, error);
        } catch (InvalidInputException error) {
            throw new InvalidInputException(
                    "stateFile " + file + ": " + error.getMessage() + "; delete it to start from the normal positions",
                    error);
        }
    }

    static Map<String, Integer> parseValues(byte[] content) {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        if (content.length < HEADER_BYTES || buffer.getInt() != FORMAT) {
            throw new InvalidInputException("the file does not start with format number " + FORMAT);
        }
        int pointCount = buffer.getInt();
        if (pointCount < 0 || pointCount > buffer.remaining() / Integer.BYTES) {
            throw new InvalidInputException("point count " + pointCount + " does not fit the file size");
        }
        byte[] encodedIds = Arrays.copyOfRange(content, HEADER_BYTES + pointCount * Integer.BYTES, content.length);
        String[] pointIds = BinaryCodec.decode(encodedIds, String[].class);
        if (pointIds.length != pointCount) {
            throw new InvalidInputException("there are " + pointIds.length + " ids for " + pointCount + " points");
        }
        Map<String, Integer> values = new HashMap<>();
        for (String id : pointIds) {
            values.put(id, buffer.getInt());
        }
        return values;
    }
}
