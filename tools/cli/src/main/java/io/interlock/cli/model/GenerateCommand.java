package io.interlock.cli.model;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.GridLoading;
import io.interlock.generator.RadialGridGenerator;
import io.interlock.generator.StormEquipment;
import io.interlock.protocol.codec.ModelFiles;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes a synthetic grid. */
@Command(name = "generate", description = "Write a synthetic grid. The same options give the same file.")
final class GenerateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--stations",
            paramLabel = "N",
            defaultValue = "420",
            description = "Number of stations (default: ${DEFAULT-VALUE}).")
    private int stationCount;

    @Option(
            names = "--radial",
            paramLabel = "N",
            description = "Write radial feeders of N primary stations instead; "
                    + RadialGridGenerator.LARGE_PRIMARY_COUNT + " give 100,000 switches.")
    private @Nullable Integer primaryCount;

    @Option(
            names = "--seed",
            paramLabel = "S",
            defaultValue = "1",
            description = "Random seed (default: ${DEFAULT-VALUE}).")
    private long seed;

    @Option(
            names = "--storm-equipment",
            description =
                    "Give the breakers at line ends an auto-reclose of 30 s, and every fourth station a grid-following source, as a restoration does.")
    private boolean hasStormEquipment;

    @Option(
            names = "--loading",
            description = "Add reactances, ratings, load powers, priorities and source limits, without an overload.")
    private boolean hasLoading;

    @Option(names = "--output", paramLabel = "FILE", required = true, description = "The model file to write.")
    private Path outputFile;

    @Override
    public Integer call() {
        if (primaryCount != null && spec.commandLine().getParseResult().hasMatchedOption("--stations")) {
            throw new InvalidInputException("--radial cannot be combined with --stations");
        }
        ModelDefinition model = primaryCount == null
                ? GridGenerator.generate(stationCount, seed)
                : RadialGridGenerator.generate(primaryCount, seed);
        model = hasStormEquipment ? StormEquipment.addToModel(model) : model;
        model = hasLoading ? GridLoading.addToModel(model) : model;
        ModelFiles.write(outputFile, model);
        spec.commandLine()
                .getOut()
                .printf(
                        "Wrote %s: %d stations, %d switches, %d lines%n",
                        outputFile,
                        model.stations().size(),
                        model.switches().size(),
                        model.lines().size());
        return ExitCode.OK;
    }
}
