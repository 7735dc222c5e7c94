package io.interlock.benchmarks.trace;

import java.nio.file.Path;

/** The deterministic results of a replay. Each committed trace has them in a file beside it. */
record WorkFigures(int requestCount, int permittedCount, int undecidedCount, long meanSteps, long maxSteps) {
    static Path getFile(Path traceFile) {
        return traceFile.resolveSibling(traceFile.getFileName().toString().replace(Trace.FILE_SUFFIX, ".json"));
    }
}
