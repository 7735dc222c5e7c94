package io.interlock.benchmarks.trace;

import io.interlock.core.model.GridModel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Simulates one {@link HardCase} in virtual time, and writes its {@link Trace}. A seed and an evaluator determine the result. */
@CommandLine.Command(name = "generate-trace", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class TraceGenerator implements Callable<Integer> {
    @Parameters(paramLabel = "CASE", description = "One of ${COMPLETION-CANDIDATES}.")
    HardCase hardCase = HardCase.RESTORATION;

    @Option(names = "--stations", description = "The size of the generated grid.")
    int stationCount = HardCase.STATION_COUNT;

    @Option(names = "--model", description = "A model to use instead of a generated grid.")
    @Nullable
    Path modelFile;

    @Option(
            names = "--storm-equipment",
            description = "Add auto-reclose and grid-following sources to the generated grid.")
    boolean hasStormEquipment;

    @Option(names = "--seconds", description = "The virtual duration.")
    int durationSeconds = 20;

    @Option(names = "--seed", description = "Selects the grid, its faults and the commands.")
    long seed = 1;

    @Option(
            names = "--output",
            required = true,
            description = "The trace file, whose name ends in " + Trace.FILE_SUFFIX + ".")
    Path outputFile = Path.of("");

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TraceGenerator())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        String grid = modelFile == null
                ? (hasStormEquipment || hardCase == HardCase.AUTO_RECLOSE ? "storm:" : "generated:") + stationCount
                        + ":" + seed
                : "file";
        GridModel model = Trace.createModel(grid, modelFile);
        double scale = (double) model.getStations().size() / HardCase.STATION_COUNT;
        TraceTimeline events = new TraceTimeline(1_000L * durationSeconds);
        Random random = new Random(seed);
        try (TraceWriter writer = new TraceWriter(outputFile, grid, model)) {
            TraceField field = new TraceField(writer, events, random);
            switch (hardCase.condition) {
                case NORMAL -> {}
                case BLACKOUT -> field.startBlackout();
                case STORM -> field.startStorm(hardCase.silentPercent, (int) (scale * HardCase.HOLD_COUNT));
            }
            long faultTimeMs = events.getDurationMs() * 3 / 5;
            if (hardCase == HardCase.MASS_SILENCE) {
                events.scheduleEvent(faultTimeMs, field::silenceHalfOfTheStations);
            } else if (hardCase == HardCase.AUTO_RECLOSE) {
                field.startRecloseWindows();
            } else if (hardCase == HardCase.MASS_TRIP) {
                int lineCount = model.getDefinition().lines().size() / 10;
                events.scheduleEvent(
                        faultTimeMs, () -> IntStream.range(0, lineCount).forEach(index -> field.tripLine(false)));
            }
            TraceOperators operators = new TraceOperators(hardCase, writer, field, events, random);
            events.scheduleRepeatedEvent(1_000 / (scale * hardCase.commandsPerSecond), operators::sendCommand);
            events.runEvents(writer::writeVersion);
        }
        return 0;
    }
}
