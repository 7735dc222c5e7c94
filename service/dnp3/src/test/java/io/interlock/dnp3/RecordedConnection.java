package io.interlock.dnp3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;

/** A recorded connection with opendnp3's outstation, whose address is 10. The master's is 1. */
public final class RecordedConnection {
    public record Segment(boolean isFromMaster, byte[] bytes) {}

    private RecordedConnection() {}

    public static List<Segment> readSegments() {
        try (InputStream input = RecordedConnection.class.getResourceAsStream("/opendnp3-outstation.txt")) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> new Segment(line.startsWith("M"), parseHex(line.substring(1))))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static byte[] parseHex(String text) {
        return HexFormat.of().parseHex(text.replace(" ", ""));
    }
}
