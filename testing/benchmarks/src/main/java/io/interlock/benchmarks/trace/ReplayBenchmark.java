package io.interlock.benchmarks.trace;

import io.interlock.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the work, CPU time and allocation of the requests in traces, and updates the figures that CI compares with. */
@CommandLine.Command(name = "replay", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ReplayBenchmark implements Callable<Integer> {
    @Parameters(paramLabel = "TRACE", description = "Trace files, or directories of them.")
    List<Path> paths = List.of(Path.of("testing/benchmarks/traces"));

    @Option(names = "--model", description = "The model of a trace that was not recorded on a generated grid.")
    @Nullable
    Path modelFile;

    @Option(names = "--passes", description = "Replays of each trace. A request's time is its median.")
    int passCount = 1;

    @Option(names = "--update", description = "Write the figures of each trace beside it.")
    boolean updatesFigures;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ReplayBenchmark()).execute(arguments));
    }

    static List<Path> listTraceFiles(Path path) throws IOException {
        try (Stream<Path> files = Files.walk(path)) {
            return files.filter(file -> file.toString().endsWith(Trace.FILE_SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public Integer call() throws IOException {
        System.out.println("trace                  requests permitted undecided |"
                + " steps: mean      p99      max | CPU us: mean   p50    p99    max | kB: mean");
        for (Path path : paths) {
            for (Path file : listTraceFiles(path)) {
                measureTrace(file);
            }
        }
        return 0;
    }

    private void measureTrace(Path file) throws IOException {
        Trace trace = Trace.readFile(file, modelFile);
        List<TraceReplay> passes = Stream.generate(() -> TraceReplay.replayTrace(trace))
                .limit(passCount)
                .toList();
        WorkFigures figures = passes.getFirst().getFigures();
        long[] timesUs = IntStream.range(0, figures.requestCount())
                .mapToLong(request -> getQuantile(
                        passes.stream()
                                .mapToLong(pass -> pass.cpuTimesNs()[request] / 1000)
                                .toArray(),
                        0.5))
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "%-24s %6d %9d %9d | %11d %8d %8d | %12.0f %5d %6d %6d | %8d%n",
                file.getFileName().toString().replace(Trace.FILE_SUFFIX, ""),
                figures.requestCount(),
                figures.permittedCount(),
                figures.undecidedCount(),
                figures.meanSteps(),
                getQuantile(passes.getFirst().stepCounts(), 0.99),
                figures.maxSteps(),
                Arrays.stream(timesUs).average().orElseThrow(),
                getQuantile(timesUs, 0.5),
                getQuantile(timesUs, 0.99),
                getQuantile(timesUs, 1),
                passes.getLast().allocatedBytes() / 1000 / figures.requestCount());
        if (updatesFigures) {
            Files.writeString(WorkFigures.getFile(file), Json.format(figures) + "\n");
        }
    }

    private static long getQuantile(long[] values, double quantile) {
        return Arrays.stream(values).sorted().toArray()[(int) (quantile * (values.length - 1))];
    }
}
