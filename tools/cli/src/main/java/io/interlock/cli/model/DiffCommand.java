package io.interlock.cli.model;

import io.interlock.core.analysis.modelreview.ModelDiff;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares two model files. */
@Command(name = "diff", description = "List the changes between two model files, and those that affect safety.")
final class DiffCommand implements Callable<Integer> {
    @Mixin
    private ReportPrinter printer;

    @Parameters(index = "0", paramLabel = "OLD", description = "The current model file.")
    private Path oldFile;

    @Parameters(index = "1", paramLabel = "NEW", description = "The proposed model file.")
    private Path newFile;

    @Option(names = "--json", description = "Print all changes and findings as JSON.")
    private boolean json;

    @Option(names = "--exit-code", description = "Exit with 1 if the models differ.")
    private boolean exitCode;

    @Override
    public Integer call() {
        ModelDiff diff =
                ModelDiff.compareModels(ValidateCommand.compileFile(oldFile), ValidateCommand.compileFile(newFile));
        if (json) {
            printer.printJson(diff);
        } else {
            diff.changes().stream()
                    .collect(Collectors.groupingBy(
                            change -> change.kind() + " " + change.elementType(),
                            LinkedHashMap::new,
                            Collectors.mapping(DiffCommand::formatChange, Collectors.toList())))
                    .forEach((title, lines) -> printer.printGroup(title, "", lines));
            if (diff.powerChanges().count() > 0) {
                printer.printLine(diff.powerChanges().describe());
            }
            printer.printFindings(diff.findings());
            printer.printLine("Changes: " + diff.changeCount() + ", findings: " + diff.findingCount());
        }
        return exitCode && diff.changeCount() + diff.powerChanges().count() > 0 ? 1 : ExitCode.OK;
    }

    private static String formatChange(ModelDiff.Change change) {
        return change.fields().isEmpty()
                ? change.id()
                : change.fields().stream()
                        .map(field -> field.field() + " " + Objects.toString(field.before(), "(none)") + " -> "
                                + Objects.toString(field.after(), "(none)"))
                        .collect(Collectors.joining("; ", change.id() + ": ", ""));
    }
}
