package io.interlock.protocol.pointlist;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.CsvColumns;
import io.interlock.protocol.codec.CsvTable;
import io.interlock.protocol.codec.CsvTable.Row;
import io.interlock.protocol.codec.FileAccess;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** The columns and cells that the point lists of all protocols have. An instance finds the duplicates of one list. */
public final class PointTable {
    public static final String STATION = "station";
    public static final String POINT = "point";
    public static final String TYPE = "type";
    public static final String ADDRESS = "address";
    public static final String OPEN_ADDRESS = "open_address";
    public static final String KV_PER_UNIT = "kv_per_unit";
    public static final String MW_PER_UNIT = "mw_per_unit";
    public static final String COMMAND_ADDRESS = "command_address";
    public static final String SYNCHRONIZE_ADDRESS = "synchronize_address";
    public static final String COMMAND_TYPE = "command_type";
    public static final String DIRECT_EXECUTE = "direct_execute";
    private static final int MAX_FILE_BYTES = 128 << 20;
    private static final Pattern INTEGER = Pattern.compile("\\+?(\\d{1,9})(?:[.,]0{1,2})?");

    private static final Pattern POWER_POINT = Pattern.compile("(line|transformer|load|source):");

    private final Map<String, Long> lineNumbersByElement = new HashMap<>();

    public static <T> T readFile(Path file, Function<byte[], T> parser) {
        byte[] content = FileAccess.readBytes(file, MAX_FILE_BYTES);
        return InvalidInputException.prefixErrors(file.toString(), () -> parser.apply(content));
    }

    /** Returns the columns of the valid point list {@code file} that have no effect. */
    public static List<String> listIgnoredColumns(Path file, CsvColumns columns) {
        return readFile(file, content -> CsvTable.parse(content, columns).ignoredColumns());
    }

    public static List<Row> parseRows(byte[] content, CsvColumns columns) {
        List<Row> rows = CsvTable.parse(content, columns).rows();
        if (rows.isEmpty()) {
            throw new InvalidInputException("the point list has no row below its header");
        }
        return rows;
    }

    public void checkUnique(Row row, String element) {
        Long firstLineNumber = lineNumbersByElement.putIfAbsent(element, row.lineNumber());
        if (firstLineNumber != null) {
            throw row.createError(element + " is already used on line " + firstLineNumber);
        }
    }

    public static @Nullable Boolean parseDirectExecute(Row row) {
        return switch (row.get(DIRECT_EXECUTE).toLowerCase(Locale.ROOT)) {
            case "" -> null;
            case "true", "yes", "1" -> true;
            case "false", "no", "0" -> false;
            default -> throw createCellError(row, DIRECT_EXECUTE, "true, false or an empty cell");
        };
    }

    /** Returns -1 unless {@code cell} is an integer that is not negative. */
    public static int parseInteger(String cell) {
        Matcher matcher = INTEGER.matcher(cell);
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
    }

    /** Returns 0 unless the row is a voltage sensor. */
    public static double parseKvPerUnit(Row row, ListedPoint.Type type) {
        if (!type.isSensor() || !row.get(MW_PER_UNIT).isEmpty()) {
            return 0;
        }
        if (row.get(KV_PER_UNIT).isEmpty()
                && POWER_POINT.matcher(row.get(POINT)).lookingAt()) {
            throw createCellError(row, MW_PER_UNIT, "the MW that a value of 1 stands for");
        }
        row.getRequired(KV_PER_UNIT);
        double factor = row.getDecimal(KV_PER_UNIT);
        if (!(factor > 0)) {
            throw createCellError(row, KV_PER_UNIT, "a positive number");
        }
        return factor;
    }

    /** Returns 0 unless the row is a power point. */
    public static double parseMwPerUnit(Row row, ListedPoint.Type type) {
        String cell = row.get(MW_PER_UNIT);
        if (cell.isEmpty()) {
            return 0;
        }
        if (!type.isSensor()) {
            throw createCellError(row, MW_PER_UNIT, "an empty cell for type " + type.getName());
        }
        if (!row.get(KV_PER_UNIT).isEmpty()) {
            throw createCellError(row, KV_PER_UNIT, "an empty cell, because the row has " + MW_PER_UNIT);
        }
        double factor = row.getDecimal(MW_PER_UNIT);
        if (Double.isNaN(factor) || factor == 0) {
            throw createCellError(row, MW_PER_UNIT, "a number other than 0");
        }
        return factor;
    }

    public static InvalidInputException createCellError(Row row, String column, String expected) {
        return row.createError("column \"" + column + "\" is \"" + row.get(column) + "\", expected " + expected);
    }

    public static String formatCells(Object... cells) {
        return CSVFormat.EXCEL.format(cells) + "\n";
    }
}
