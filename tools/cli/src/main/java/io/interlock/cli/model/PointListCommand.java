package io.interlock.cli.model;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.iec104.pointlist.PointListValidator;
import io.interlock.iec104.pointlist.PointListValidator.Finding;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.ModelFiles;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands for the CSV files that map a model's points to IEC 104 addresses. */
@AutoService(Subcommand.class)
@Command(name = "point-list", description = "Generate or validate an IEC 60870-5-104 point list.")
public final class PointListCommand implements Subcommand {
    @Spec
    private CommandSpec specification;

    @Override
    public Integer call() {
        throw new ParameterException(specification.commandLine(), "Missing required subcommand");
    }

    @Command(name = "generate", description = "Write a point list with a row for every switch and sensor of a model.")
    void generatePointList(
            @Option(names = "--model", required = true, paramLabel = "FILE", description = "The model.") Path modelFile,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The CSV file to write.")
                    Path outputFile) {
        PointList pointList = PointListGenerator.generatePointList(readValidModel(modelFile));
        FileAccess.writeAtomically(outputFile, PointListCsv.formatTable(pointList));
        specification.commandLine().getOut().println("Wrote " + describeSize(pointList) + " to " + outputFile);
    }

    @Command(
            name = "validate",
            description = "Check a point list against a model. The exit code is 2 if it has an error.")
    int validatePointList(
            @Parameters(paramLabel = "FILE", description = "The point list.") Path pointListFile,
            @Option(names = "--model", required = true, paramLabel = "FILE", description = "The model.")
                    Path modelFile) {
        PointList pointList = PointListCsv.readFile(pointListFile);
        List<Finding> findings = PointListValidator.validatePointList(pointList, readValidModel(modelFile));
        PrintWriter output = specification.commandLine().getOut();
        PointListCsv.listIgnoredColumns(pointListFile)
                .forEach(column -> output.println("note: the column \"" + column + "\" is ignored"));
        findings.forEach(finding -> output.println((finding.isError() ? "error: " : "warning: ") + finding.message()));
        long errorCount = findings.stream().filter(Finding::isError).count();
        output.println(describeSize(pointList) + ": " + errorCount + " error(s), " + (findings.size() - errorCount)
                + " warning(s)");
        return errorCount == 0 ? ExitCode.OK : ExitCode.USAGE;
    }

    private static ModelDefinition readValidModel(Path modelFile) {
        return GridModel.compile(ModelFiles.read(modelFile)).getDefinition();
    }

    private static String describeSize(PointList pointList) {
        return pointList.countPoints() + " point(s) of " + pointList.stations().size() + " station(s)";
    }
}
