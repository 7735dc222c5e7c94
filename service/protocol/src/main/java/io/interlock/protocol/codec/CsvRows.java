package io.interlock.protocol.codec;

import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Writes CSV in which a spreadsheet evaluates no cell: text that starts like a formula gets a leading apostrophe. */
public final class CsvRows {
    private static final CSVFormat FORMAT =
            CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();
    private static final CSVFormat SEMICOLON_FORMAT =
            FORMAT.builder().setDelimiter(';').get();
    private static final Pattern FORMULA_START = Pattern.compile("'*\\s*[=+@-]");

    private CsvRows() {}

    /** Returns one row with its line break. A null cell is empty. */
    public static String formatRow(@Nullable Object... cells) {
        return formatCells(FORMAT, cells);
    }

    /** As {@link #formatRow}, for a spreadsheet in a locale with a decimal comma. */
    public static String formatSemicolonRow(@Nullable Object... cells) {
        return formatCells(SEMICOLON_FORMAT, cells);
    }

    private static String formatCells(CSVFormat format, @Nullable Object[] cells) {
        return format.format(Arrays.stream(cells)
                        .map(cell -> escapeCell(Objects.toString(cell, "")))
                        .toArray()) + "\r\n";
    }

    public static String escapeCell(String text) {
        return FORMULA_START.matcher(text).lookingAt() ? "'" + text : text;
    }

    /** Reverses {@link #escapeCell}. */
    public static String unescapeCell(String cell) {
        return cell.startsWith("'") && FORMULA_START.matcher(cell).lookingAt() ? cell.substring(1) : cell;
    }
}
