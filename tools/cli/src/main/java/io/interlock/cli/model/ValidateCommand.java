package io.interlock.cli.model;

import io.interlock.core.InvalidInputException;
import io.interlock.core.analysis.modelreview.ModelReview;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.codec.ModelFiles;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a model file and prints its advisory findings. */
@Command(
        name = "validate",
        description = "Check a model file and list what an engineer should review. Exits with 2 if it is invalid.")
final class ValidateCommand implements Callable<Integer> {
    @Mixin
    private ReportPrinter printer;

    @Parameters(paramLabel = "FILE", description = "The model file.")
    private Path modelFile;

    @Option(names = "--json", description = "Print all findings as JSON.")
    private boolean json;

    @Option(names = "--strict", description = "Exit with 1 if there is any finding.")
    private boolean strict;

    @Override
    public Integer call() {
        ModelReview review = ModelReview.reviewModel(compileFile(modelFile));
        if (json) {
            printer.printJson(review);
        } else {
            printer.printFindings(review.findings());
            printer.printSummary("Valid", review);
        }
        return strict && !review.findings().isEmpty() ? 1 : ExitCode.OK;
    }

    /** Reads and validates {@code file}, and names it in any error. */
    static GridModel compileFile(Path file) {
        ModelDefinition definition = ModelFiles.read(file);
        return InvalidInputException.prefixErrors(file.toString(), () -> GridModel.compile(definition));
    }
}
