package io.interlock.cli.model;

import io.interlock.core.ControlCharacters;
import io.interlock.core.analysis.modelreview.Finding;
import io.interlock.core.analysis.modelreview.ModelReview;
import io.interlock.protocol.codec.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the reports of the model commands. Control characters from a model never reach the terminal. */
final class ReportPrinter {
    private static final int DEFAULT_GROUP_SIZE = 10;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--all",
            description = "List every element, not only the first " + DEFAULT_GROUP_SIZE + " of each group.")
    private boolean showAll;

    boolean showsAll() {
        return showAll;
    }

    void printSummary(String title, ModelReview review) {
        printLine(
                "%s: %d stations, %d switches (%d earthing), %d lines, %d transformers, %d sources, %d loads, %d sensors"
                        .formatted(
                                title,
                                review.stationCount(),
                                review.switchCount(),
                                review.earthingSwitchCount(),
                                review.lineCount(),
                                review.transformerCount(),
                                review.sourceCount(),
                                review.loadCount(),
                                review.sensorCount()));
        printLine("Energized islands in the normal state: " + review.islandCount() + ", findings: "
                + review.findings().size());
    }

    void printFindings(List<Finding> findings) {
        findings.stream()
                .collect(Collectors.groupingBy(Finding::code, LinkedHashMap::new, Collectors.toList()))
                .forEach((code, group) -> printGroup(
                        code,
                        group.getFirst().advice(),
                        group.stream().map(Finding::message).toList()));
    }

    void printGroup(String title, String explanation, List<String> lines) {
        printLine((title + " (" + lines.size() + "): " + explanation).strip());
        int shownCount = showAll ? lines.size() : Math.min(lines.size(), DEFAULT_GROUP_SIZE);
        lines.subList(0, shownCount).forEach(line -> printLine("  " + line));
        if (shownCount < lines.size()) {
            printLine("  and " + (lines.size() - shownCount) + " more (--all lists them)");
        }
        printLine("");
    }

    void printJson(Object value) {
        spec.commandLine().getOut().println(Json.format(value));
    }

    void printLine(String line) {
        spec.commandLine().getOut().println(ControlCharacters.replaceWithQuestionMarks(line));
    }

    void printProgress(String line) {
        spec.commandLine().getErr().println(ControlCharacters.replaceWithQuestionMarks(line));
    }
}
