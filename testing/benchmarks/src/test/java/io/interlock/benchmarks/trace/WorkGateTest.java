package io.interlock.benchmarks.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Fails if a change makes the checks of a recorded run do more work, leave one undecided, or permit fewer commands. It measures no time. */
class WorkGateTest {
    static List<Path> listTraceFiles() throws IOException {
        return ReplayBenchmark.listTraceFiles(Path.of("traces"));
    }

    @ParameterizedTest
    @MethodSource("listTraceFiles")
    void staysWithinCommittedFigures(Path file) {
        WorkFigures expected = Json.read(WorkFigures.getFile(file), WorkFigures.class);
        WorkFigures actual = TraceReplay.replayTrace(Trace.readFile(file, null)).getFigures();
        String description =
                "%s, expected %s; if that is intended, run scripts/replay --update".formatted(actual, expected);
        assertThat(actual.requestCount()).as(description).isEqualTo(expected.requestCount());
        assertThat(actual.meanSteps()).as(description).isLessThanOrEqualTo(expected.meanSteps());
        assertThat(actual.maxSteps()).as(description).isLessThanOrEqualTo(expected.maxSteps());
        assertThat(actual.undecidedCount()).as(description).isZero();
        assertThat(actual.permittedCount()).as(description).isGreaterThanOrEqualTo(expected.permittedCount());
    }
}
