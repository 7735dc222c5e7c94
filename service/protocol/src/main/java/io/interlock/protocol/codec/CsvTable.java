package io.interlock.protocol.codec;

import io.interlock.core.InvalidInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * A UTF-8 table as a spreadsheet saves it. The header is the first row that has every required column, which also
 * determines the separator; title rows above it and empty rows are skipped. Column names are compared by their
 * letters and digits, in any case.
 *
 * @param ignoredColumns the cells of the header that name no known column
 */
public record CsvTable(List<String> ignoredColumns, List<Row> rows) {
    /** A spreadsheet may write a typographic minus, or the apostrophe that keeps a cell from being a formula. */
    private static final Pattern DECIMAL =
            Pattern.compile("(?:('?[-\\u2212])|\\+)?((?:\\d{0,12}[.,])?\\d{1,20}(?:[eE][+-]?\\d{1,2})?)");

    /** A thousands separator is unambiguous if it is a space, or precedes another decimal separator. */
    private static final Pattern GROUPED_DECIMAL =
            Pattern.compile("-?[1-9]\\d{0,2}(\\h|,(?=.*\\.)|\\.(?=.*,))\\d{3}(?:\\1\\d{3})*(?:(?!\\1)[.,]\\d+)?");

    private static final Pattern THOUSANDS_OR_DECIMAL = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");

    private static final String SEPARATORS = ",;\t|";
    private static final int MAX_TITLE_ROWS = 50;
    /** The index of a name that several columns have. Reading it is an error. */
    private static final int AMBIGUOUS_INDEX = -2;

    private static final Pattern NON_ALPHANUMERIC = Pattern.compile("[^\\p{L}\\p{N}]");
    /** The normalized form of each column name that was passed to {@link Row#get}. */
    private static final Map<String, String> NORMALIZED_NAMES = new ConcurrentHashMap<>();

    private static final Pattern PADDING = Pattern.compile("^[\\h\\v]++|(?<![\\h\\v])[\\h\\v]++$");

    /** One data row. {@code lineNumber} is the line of the file on which it ends, from 1. */
    public record Row(long lineNumber, Map<String, Integer> indexByColumn, List<String> cells) {
        /** Returns the trimmed cell, or an empty string if the table or this row has no such column. */
        public String get(String column) {
            int index =
                    findColumnIndex(indexByColumn, NORMALIZED_NAMES.computeIfAbsent(column, CsvTable::normalizeName));
            return index >= 0 && index < cells.size() ? cells.get(index) : "";
        }

        public String getRequired(String column) {
            String cell = get(column);
            if (cell.isEmpty()) {
                throw createError("column \"" + column + "\" is empty");
            }
            return cell;
        }

        /** Returns whether the cell says yes. An empty cell says no. */
        public boolean getBoolean(String column) {
            return switch (get(column).toLowerCase(Locale.ROOT)) {
                case "true", "yes", "y", "x", "1" -> true;
                case "false", "no", "n", "-", "0", "" -> false;
                default -> throw createError(column + " is \"" + get(column) + "\", expected yes, no or an empty cell");
            };
        }

        /** Accepts a sign, an exponent, and a decimal point or comma. Returns NaN for other text, and throws if a separator is ambiguous. */
        public double getDecimal(String column) {
            Matcher grouped = GROUPED_DECIMAL.matcher(get(column));
            Matcher number =
                    DECIMAL.matcher(grouped.matches() ? get(column).replace(grouped.group(1), "") : get(column));
            if (!number.matches()) {
                return Double.NaN;
            }
            if (THOUSANDS_OR_DECIMAL.matcher(number.group(2)).matches()) {
                throw createError(
                        "column \"" + column + "\" is \"" + get(column)
                                + "\", expected an unambiguous number: remove a thousands separator, or append 0 to a fraction");
            }
            return (number.group(1) == null ? 1 : -1)
                    * Double.parseDouble(number.group(2).replace(',', '.'));
        }

        public InvalidInputException createError(String cause) {
            return new InvalidInputException("line " + lineNumber + ": " + cause);
        }
    }

    /** Returns text that {@link Row#getDecimal} accepts. */
    public static String formatDecimal(double value) {
        String text = BigDecimal.valueOf(Math.abs(value)).stripTrailingZeros().toPlainString();
        return (value < 0 ? "-" : "") + (THOUSANDS_OR_DECIMAL.matcher(text).matches() ? text + "0" : text);
    }

    public static CsvTable parse(byte[] content, CsvColumns knownColumns) {
        String text = decodeText(content);
        List<String> requiredNames =
                knownColumns.required().stream().map(CsvTable::normalizeName).toList();
        for (int index = 0; index < SEPARATORS.length(); index++) {
            CSVFormat format = CSVFormat.EXCEL
                    .builder()
                    .setDelimiter(SEPARATORS.charAt(index))
                    .setIgnoreSurroundingSpaces(true)
                    .get();
            try {
                long headerNumber = findHeader(text, format, requiredNames);
                if (headerNumber > 0) {
                    return readTable(text, format.builder().setLenientEof(false).get(), headerNumber, knownColumns);
                }
            } catch (IOException | UncheckedIOException e) {
                Throwable cause = e.getCause() == null ? e : e.getCause();
                throw new InvalidInputException("invalid CSV: " + cause.getMessage(), e);
            }
        }
        throw new InvalidInputException("no header row with the columns %s in the first %d rows"
                .formatted(knownColumns.required(), MAX_TITLE_ROWS));
    }

    /** Returns the letters and digits of {@code name} in lower case. */
    public static String normalizeName(String name) {
        return NON_ALPHANUMERIC.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    private static String decodeText(byte[] content) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(content))
                    .toString()
                    .replace("\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new InvalidInputException("the table is not UTF-8 text; save it as \"CSV UTF-8\"", e);
        }
    }

    /** Returns the record number of the header, or 0 if there is none. */
    private static long findHeader(String text, CSVFormat format, List<String> requiredNames) throws IOException {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            return parser.stream()
                    .limit(MAX_TITLE_ROWS)
                    .filter(record -> normalizeNames(record).containsAll(requiredNames))
                    .mapToLong(CSVRecord::getRecordNumber)
                    .findFirst()
                    .orElse(0);
        }
    }

    private static CsvTable readTable(String text, CSVFormat format, long headerNumber, CsvColumns knownColumns)
            throws IOException {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            Iterator<CSVRecord> records = parser.iterator();
            for (long number = 1; number < headerNumber; number++) {
                records.next();
            }
            CSVRecord headerRecord = records.next();
            List<String> header = headerRecord.stream().map(CsvTable::trimCell).toList();
            knownColumns.findMisspelling(header).ifPresent(cause -> {
                throw new InvalidInputException("line " + parser.getCurrentLineNumber() + ": " + cause);
            });
            List<String> columns = normalizeNames(headerRecord);
            Map<String, Integer> indexByColumn = new HashMap<>();
            for (int index = 0; index < columns.size(); index++) {
                indexByColumn.merge(columns.get(index), index, (first, second) -> AMBIGUOUS_INDEX);
            }
            knownColumns.required().forEach(name -> findColumnIndex(indexByColumn, normalizeName(name)));
            List<Row> rows = new ArrayList<>();
            while (records.hasNext()) {
                List<String> cells =
                        records.next().stream().map(CsvTable::trimCell).toList();
                Row row = new Row(parser.getCurrentLineNumber(), indexByColumn, cells);
                if (!cells.stream().skip(columns.size()).allMatch(String::isEmpty)) {
                    throw row.createError(
                            "the row has " + cells.size() + " cells, but the header has " + columns.size());
                }
                if (!cells.stream().allMatch(String::isEmpty)) {
                    rows.add(row);
                }
            }
            return new CsvTable(knownColumns.listUnknownColumns(header), List.copyOf(rows));
        }
    }

    /** Returns the index of the column with the normalized {@code name}, or -1 if there is none. */
    private static int findColumnIndex(Map<String, Integer> indexByColumn, String name) {
        int index = indexByColumn.getOrDefault(name, -1);
        if (index == AMBIGUOUS_INDEX) {
            throw new InvalidInputException("the header has the column \"" + name + "\" twice");
        }
        return index;
    }

    private static String trimCell(String cell) {
        boolean isTrimmed = cell.isEmpty()
                || (Character.isLetterOrDigit(cell.charAt(0))
                        && Character.isLetterOrDigit(cell.charAt(cell.length() - 1)));
        return isTrimmed ? cell : PADDING.matcher(cell).replaceAll("");
    }

    private static List<String> normalizeNames(CSVRecord record) {
        return record.stream().map(CsvTable::normalizeName).toList();
    }
}
