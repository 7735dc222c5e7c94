package io.interlock.cli.model;

import io.interlock.core.InvalidInputException;
import io.interlock.core.analysis.modelreview.ModelReview;
import io.interlock.modelimport.ImportOptions;
import io.interlock.modelimport.ImportReport;
import io.interlock.modelimport.ModelImporter;
import io.interlock.modelimport.overlay.OverlayFiles;
import io.interlock.modelimport.overlay.Question;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.codec.ModelFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Converts CGMES or IIDM, with progress on standard error and a summary on standard output. */
@Command(name = "import", description = "Convert a node-breaker CGMES 2.4, CGMES 3.0 or IIDM export into a model file.")
final class ImportCommand implements Callable<Integer> {
    @Mixin
    private ReportPrinter printer;

    @Parameters(
            paramLabel = "INPUT",
            description = "An XML file (also .gz, .bz2 or .xz), a .zip archive or a directory.")
    private Path input;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            required = true,
            description = "The model file to write. It is not changed if the import fails.")
    private Path outputFile;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "Write a JSON report of what each piece of equipment became.")
    private @Nullable Path reportFile;

    @Option(
            names = "--assume-connected",
            description =
                    "Count disconnected ends of lines and transformers as connected instead of unknown. Safe only if none is a physical gap.")
    private boolean assumesConnected;

    @Option(names = "--volts", description = "All nominal voltages of the export are in volts.")
    private boolean isInVolts;

    @Option(
            names = "--overlay",
            paramLabel = "FILE",
            description = "A CSV file with what the export lacks, such as synchro-checks and earthing switches.")
    private @Nullable Path overlayFile;

    @Option(
            names = "--questions",
            paramLabel = "FILE",
            description =
                    "Write the open questions here, as a starter overlay. Default: NAME-questions.csv beside the output NAME.json.")
    private @Nullable Path questionsFile;

    @Override
    public Integer call() {
        Path starterFile = questionsFile != null
                ? questionsFile
                : Path.of(outputFile.toString().replaceFirst("(\\.json)?$", "-questions.csv"));
        List<Path> paths = Stream.of(input, outputFile, reportFile, overlayFile, questionsFile)
                .filter(Objects::nonNull)
                .map(path -> path.toAbsolutePath().normalize())
                .toList();
        if (Set.copyOf(paths).size() < paths.size()) {
            throw new InvalidInputException(
                    "INPUT, --output, --report, --overlay and --questions must be different files");
        }
        ImportOptions options = new ImportOptions(
                assumesConnected, isInVolts, overlayFile == null ? List.of() : OverlayFiles.readRows(overlayFile));
        ModelImporter.Result result = ModelImporter.importModel(input, options, printer::printProgress);
        ModelReview review = ModelReview.reviewModel(result.model());
        if (reportFile != null) {
            Json.write(reportFile, result.report());
        }
        ModelFiles.write(outputFile, result.model().getDefinition());
        printReport(result.report());
        printer.printFindings(review.findings());
        printer.printSummary("Wrote " + outputFile, review);
        List<Question> questions =
                printer.showsAll() ? result.questions() : Question.groupQuestions(result.questions());
        if (!questions.isEmpty() || Files.exists(starterFile)) {
            printer.printLine("Open questions: " + questions.size()
                    + (questions.size() < result.questions().size()
                            ? " about classes (--all adds a row for each element)"
                            : "")
                    + (OverlayFiles.writeQuestions(starterFile, questions)
                            ? ", in " + starterFile + ". Fill in its value column, and import again with --overlay."
                            : ". " + starterFile
                                    + " has your edits and is unchanged; --questions names another file."));
        }
        return ExitCode.OK;
    }

    private void printReport(ImportReport report) {
        printer.printLine(report.sourceFormat() + " equipment:");
        report.equipment().stream()
                .collect(Collectors.groupingBy(
                        item -> item.sourceType() + " -> " + item.role(), TreeMap::new, Collectors.counting()))
                .forEach((mapping, count) -> printer.printLine("%8d  %s".formatted(count, mapping)));
        printer.printLine("");
        report.warnings()
                .forEach(warning -> printer.printGroup(warning.code().name(), warning.message(), warning.elements()));
    }
}
