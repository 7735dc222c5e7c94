package io.interlock.cli.model;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.dnp3.pointlist.Dnp3PointList;
import io.interlock.dnp3.pointlist.Dnp3PointListCsv;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointListCsv;
import io.interlock.iec104.pointlist.PointListGenerator;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.ModelFiles;
import io.interlock.protocol.pointlist.ListedPoint;
import io.interlock.protocol.pointlist.PointListValidator;
import io.interlock.protocol.pointlist.PointListValidator.Finding;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands for the CSV files that map a model's points to IEC 104 or DNP3 addresses. */
@AutoService(Subcommand.class)
@Command(name = "point-list", description = "Generate or validate an IEC 60870-5-104 or DNP3 point list.")
public final class PointListCommand implements Subcommand {
    enum Protocol {
        IEC104,
        DNP3
    }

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
                    Path outputFile,
            @Option(
                            names = "--protocol",
                            defaultValue = "iec104",
                            paramLabel = "NAME",
                            description = "iec104 (the default) or dnp3.")
                    Protocol protocol) {
        ModelDefinition model = readValidModel(modelFile);
        String size;
        if (protocol == Protocol.DNP3) {
            Dnp3PointList pointList = Dnp3PointList.generate(model);
            FileAccess.writeAtomically(outputFile, pointList.formatTable());
            size = describeSize(pointList.stations());
        } else {
            PointList pointList = PointListGenerator.generatePointList(model);
            FileAccess.writeAtomically(outputFile, PointListCsv.formatTable(pointList));
            size = describeSize(pointList.getPointsByStation());
        }
        specification.commandLine().getOut().println("Wrote " + size + " to " + outputFile);
    }

    @Command(
            name = "validate",
            description =
                    "Check a point list against a model. One with the column outstation_address is for DNP3. The exit code is 2 if it has an error.")
    int validatePointList(
            @Parameters(paramLabel = "FILE", description = "The point list.") Path pointListFile,
            @Option(names = "--model", required = true, paramLabel = "FILE", description = "The model.")
                    Path modelFile) {
        boolean isDnp3 = Dnp3PointListCsv.hasOutstationColumn(pointListFile);
        Map<String, ? extends List<? extends ListedPoint>> pointList = isDnp3
                ? Dnp3PointList.readFile(pointListFile).stations()
                : PointListCsv.readFile(pointListFile).getPointsByStation();
        List<Finding> findings = PointListValidator.validatePointList(pointList, readValidModel(modelFile));
        PrintWriter output = specification.commandLine().getOut();
        (isDnp3 ? Dnp3PointListCsv.listIgnoredColumns(pointListFile) : PointListCsv.listIgnoredColumns(pointListFile))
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

    private static String describeSize(Map<String, ? extends List<?>> pointsByStation) {
        return pointsByStation.values().stream().mapToInt(List::size).sum() + " point(s) of " + pointsByStation.size()
                + " station(s)";
    }
}
