package io.interlock.workload.demo;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Prints the demo: headings, wrapped prose, and one aligned line for each answer of the service. */
public final class Narrator {
    private static final Pattern WRAPPED_LINE = Pattern.compile("\\S.{0,91}(?=\\s|$)|\\S+");
    private static final String INDENT = "   ";
    private static final String BOLD = "1";
    private static final String DIM = "2";
    private static final String RED = "1;31";
    private static final String GREEN = "1;32";
    private static final String YELLOW = "33";

    private final PrintWriter output;
    private final boolean useColor;
    private int sceneCount;

    public Narrator(PrintWriter output, boolean useColor) {
        this.output = output;
        this.useColor = useColor;
    }

    public void printTitle(String title) {
        printLine("");
        printLine(applyStyle(BOLD, title));
    }

    public void printText(String text) {
        WRAPPED_LINE.matcher(text).results().forEach(line -> printLine(INDENT + line.group()));
    }

    public void printPreformatted(String text) {
        text.lines().forEach(line -> printLine((INDENT + line).stripTrailing()));
    }

    void startScene(String title) {
        sceneCount++;
        printTitle(sceneCount + ". " + title);
    }

    /** Prints the reason with {@code mainCode} in full, and only the codes of the others. */
    void printReasons(List<Reason> reasons, ReasonCode mainCode) {
        List<String> otherCodes = new ArrayList<>();
        for (Reason reason : reasons) {
            if (reason.code() == mainCode) {
                printDetail(
                        YELLOW,
                        "%s (%s, %s): %s"
                                .formatted(
                                        mainCode,
                                        formatName(reason.mode()),
                                        formatName(reason.certainty()),
                                        reason.message()));
            } else {
                otherCodes.add(reason.code().name());
            }
        }
        if (!otherCodes.isEmpty()) {
            printDetail(DIM, "Also: " + String.join(", ", otherCodes));
        }
    }

    void printAnswer(String user, String request, String answer, boolean isPositive, String detail) {
        printLine("%s  %-10s %-42s %s %s"
                .formatted(
                        INDENT,
                        user,
                        request,
                        applyStyle(isPositive ? GREEN : RED, "%-9s".formatted(answer)),
                        applyStyle(DIM, detail))
                .stripTrailing());
    }

    void printVerdict(boolean isSuccess, String text) {
        printLine("");
        printLine(applyStyle(isSuccess ? GREEN : RED, text));
    }

    static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private void printDetail(String ansiCode, String text) {
        WRAPPED_LINE
                .matcher(text)
                .results()
                .forEach(line -> printLine(INDENT + "    " + applyStyle(ansiCode, line.group())));
    }

    private String applyStyle(String ansiCode, String text) {
        return useColor ? "\u001b[" + ansiCode + "m" + text + "\u001b[0m" : text;
    }

    private void printLine(String line) {
        output.println(line);
        output.flush();
    }
}
