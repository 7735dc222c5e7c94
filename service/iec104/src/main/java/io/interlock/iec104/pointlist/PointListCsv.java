package io.interlock.iec104.pointlist;

import static io.interlock.iec104.pointlist.PointList.NO_ADDRESS;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.protocol.codec.CsvTable;
import io.interlock.protocol.codec.CsvTable.Row;
import io.interlock.protocol.codec.FileAccess;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;

/** Reads and writes a {@link PointList} as a spreadsheet table with one row for each point. Other columns are ignored. */
public final class PointListCsv {
    private static final int MAX_FILE_BYTES = 128 << 20;

    /** 65535 is the broadcast address. */
    static final int MAX_COMMON_ADDRESS = 65_534;

    private static final String STATION = "station";
    private static final String POINT = "point";
    private static final String TYPE = "type";
    private static final String COMMON_ADDRESS = "common_address";
    private static final String ADDRESS = "address";
    private static final String KV_PER_UNIT = "kv_per_unit";
    private static final String COMMAND_ADDRESS = "command_address";
    private static final String SYNCHRONIZE_ADDRESS = "synchronize_address";
    private static final String COMMAND_TYPE = "command_type";

    private static final Pattern INTEGER = Pattern.compile("\\+?(\\d{1,9})(?:[.,]0{1,2})?");
    private static final Pattern DECIMAL = Pattern.compile("\\+?(?:\\d{0,12}[.,])?\\d{1,20}(?:[eE][+-]?\\d{1,2})?");
    private static final Pattern THOUSANDS_OR_DECIMAL = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");

    /** An id that a spreadsheet would evaluate as a formula is written with one more leading apostrophe. */
    private static final Pattern FORMULA_START = Pattern.compile("'*[=+@-]");

    private final SequencedMap<String, StationAddresses> stations = new LinkedHashMap<>();
    private final Map<String, Long> lineNumbersByElement = new HashMap<>();

    private PointListCsv() {}

    public static PointList readFile(Path file) {
        byte[] content = FileAccess.readBytes(file, MAX_FILE_BYTES);
        return InvalidInputException.prefixErrors(file.toString(), () -> parseTable(content));
    }

    public static PointList parseTable(byte[] content) {
        PointListCsv parser = new PointListCsv();
        CsvTable.parse(content, List.of(STATION, POINT, TYPE, COMMON_ADDRESS, ADDRESS))
                .rows()
                .forEach(parser::addRow);
        if (parser.stations.isEmpty()) {
            throw new InvalidInputException("the point list has no row below its header");
        }
        return new PointList(parser.stations);
    }

    public static byte[] formatTable(PointList pointList) {
        StringBuilder text = new StringBuilder();
        appendRow(
                text,
                STATION,
                POINT,
                TYPE,
                COMMON_ADDRESS,
                ADDRESS,
                KV_PER_UNIT,
                COMMAND_ADDRESS,
                SYNCHRONIZE_ADDRESS,
                COMMAND_TYPE);
        for (StationAddresses station : pointList.stations().values()) {
            for (PointAddress point : station.points()) {
                appendRow(
                        text,
                        escapeId(station.station()),
                        escapeId(point.point()),
                        point.type().getName(),
                        station.commonAddress(),
                        point.address(),
                        point.type().isSensor() ? formatDecimal(point.kvPerUnit()) : "",
                        formatAddress(point.commandAddress()),
                        formatAddress(point.synchronizeAddress()),
                        point.commandType() == AsduType.C_SC_TA_1 ? "single" : "");
            }
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    private void addRow(Row row) {
        String stationId = unescapeId(row.getRequired(STATION));
        int commonAddress = parseInteger(row, COMMON_ADDRESS, MAX_COMMON_ADDRESS);
        StationAddresses station =
                stations.computeIfAbsent(stationId, id -> new StationAddresses(id, commonAddress, new ArrayList<>()));
        if (station.commonAddress() != commonAddress) {
            throw createCellError(
                    row,
                    COMMON_ADDRESS,
                    station.commonAddress() + " as in the earlier rows of station '" + stationId + "'");
        }
        PointAddress point = parsePoint(row);
        checkUnique(row, "point '" + point.point() + "' of station '" + stationId + "'");
        checkUnique(row, "address " + point.address() + " of station '" + stationId + "'");
        // Some stations give a command the address of its position, so the two directions are checked separately.
        for (int address : new int[] {point.commandAddress(), point.synchronizeAddress()}) {
            if (address != NO_ADDRESS) {
                checkUnique(row, "command address " + address + " of station '" + stationId + "'");
            }
        }
        station.points().add(point);
    }

    private void checkUnique(Row row, String element) {
        Long firstLineNumber = lineNumbersByElement.putIfAbsent(element, row.lineNumber());
        if (firstLineNumber != null) {
            throw row.createError(element + " is already used on line " + firstLineNumber);
        }
    }

    private static PointAddress parsePoint(Row row) {
        PointType type = PointType.findByName(row.getRequired(TYPE));
        if (type == null) {
            throw createCellError(
                    row,
                    TYPE,
                    "one of "
                            + Arrays.stream(PointType.values())
                                    .map(PointType::getName)
                                    .toList());
        }
        return new PointAddress(
                unescapeId(row.getRequired(POINT)),
                type,
                parseInteger(row, ADDRESS, AsduCodec.MAX_OBJECT_ADDRESS),
                type.isSensor() ? parseFactor(row) : 0,
                parseCommandType(row),
                parseCommandAddress(row, COMMAND_ADDRESS, type),
                parseCommandAddress(row, SYNCHRONIZE_ADDRESS, type));
    }

    private static AsduType parseCommandType(Row row) {
        return switch (CsvTable.normalizeName(row.get(COMMAND_TYPE))) {
            case "", "double", "cdcta1", "59" -> AsduType.C_DC_TA_1;
            case "single", "cscta1", "58" -> AsduType.C_SC_TA_1;
            default -> throw createCellError(row, COMMAND_TYPE, "double (C_DC_TA_1) or single (C_SC_TA_1)");
        };
    }

    private static int parseCommandAddress(Row row, String column, PointType type) {
        if (row.get(column).isEmpty()) {
            return NO_ADDRESS;
        }
        if (!type.isSwitch()) {
            throw createCellError(row, column, "an empty cell for type " + type.getName());
        }
        return parseInteger(row, column, AsduCodec.MAX_OBJECT_ADDRESS);
    }

    private static int parseInteger(Row row, String column, int maximum) {
        Matcher matcher = INTEGER.matcher(row.getRequired(column));
        int value = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
        if (value < 1 || value > maximum) {
            throw createCellError(row, column, "an integer from 1 to " + maximum + " without separators");
        }
        return value;
    }

    private static double parseFactor(Row row) {
        String cell = row.getRequired(KV_PER_UNIT);
        if (THOUSANDS_OR_DECIMAL.matcher(cell).matches()) {
            throw createCellError(
                    row, KV_PER_UNIT, "an unambiguous number: remove a thousands separator, or append 0 to a fraction");
        }
        double value = DECIMAL.matcher(cell).matches() ? Double.parseDouble(cell.replace(',', '.')) : 0;
        if (value <= 0) {
            throw createCellError(row, KV_PER_UNIT, "a positive number");
        }
        return value;
    }

    private static InvalidInputException createCellError(Row row, String column, String expected) {
        return row.createError("column \"" + column + "\" is \"" + row.get(column) + "\", expected " + expected);
    }

    private static void appendRow(StringBuilder text, Object... cells) {
        text.append(CSVFormat.EXCEL.format(cells)).append('\n');
    }

    private static String formatAddress(int address) {
        return address == NO_ADDRESS ? "" : Integer.toString(address);
    }

    private static String formatDecimal(double value) {
        String text = BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
        return THOUSANDS_OR_DECIMAL.matcher(text).matches() ? text + "0" : text;
    }

    private static String escapeId(String id) {
        return FORMULA_START.matcher(id).lookingAt() ? "'" + id : id;
    }

    private static String unescapeId(String cell) {
        return cell.startsWith("'") && FORMULA_START.matcher(cell).lookingAt() ? cell.substring(1) : cell;
    }
}
