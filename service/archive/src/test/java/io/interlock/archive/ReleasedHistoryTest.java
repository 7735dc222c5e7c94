package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateSnapshot;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays logs of releases 3.1.0 and 4.0.0, from clusters and from scripted tests. If it fails, make the changed behavior
 * depend on the format level. The fixtures never change.
 */
class ReleasedHistoryTest {
    static Stream<Path> listFixtures() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("src/test/fixtures"))) {
            return files.filter(Files::isRegularFile).sorted().toList().stream();
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void derivesTheSameBytesFromEveryCheckpoint(Path file) throws IOException {
        List<RecordedHistory.Step> steps = RecordedHistory.readFile(file).steps();
        assertThat(steps).anyMatch(step -> step.archiveEntry().length > 0);
        List<InterlockState> states = new ArrayList<>();
        for (RecordedHistory.Step expected : steps) {
            if (expected.entry().length == 0) {
                states.clear();
            }
            boolean isCheckpoint = expected.snapshot().length > 0;
            for (InterlockState state : states) {
                RecordedHistory.Step actual = RecordedHistory.applyEntry(state, expected.entry(), isCheckpoint);
                assertSameBytes(actual.archiveEntry(), expected.archiveEntry(), ArchiveEntry.class);
                assertSameBytes(actual.snapshot(), expected.snapshot(), StateSnapshot.class);
            }
            if (isCheckpoint) {
                states.add(RecordedHistory.loadState(expected.snapshot()));
            }
        }
    }

    private static void assertSameBytes(byte[] actual, byte[] expected, Class<?> type) {
        assertThat(actual)
                .withFailMessage(
                        () -> "expected %s%nbut was %s".formatted(formatJson(expected, type), formatJson(actual, type)))
                .isEqualTo(expected);
    }

    private static String formatJson(byte[] encoded, Class<?> type) {
        return encoded.length == 0
                ? "nothing"
                : new String(Json.write(BinaryCodec.decode(encoded, type)), StandardCharsets.UTF_8);
    }
}
