package io.interlock.iec104.pointlist;

import static io.interlock.iec104.pointlist.PointList.NO_ADDRESS;
import static io.interlock.protocol.codec.CsvTable.formatDecimal;
import static io.interlock.protocol.pointlist.PointTable.ADDRESS;
import static io.interlock.protocol.pointlist.PointTable.COMMAND_ADDRESS;
import static io.interlock.protocol.pointlist.PointTable.COMMAND_TYPE;
import static io.interlock.protocol.pointlist.PointTable.DIRECT_EXECUTE;
import static io.interlock.protocol.pointlist.PointTable.KV_PER_UNIT;
import static io.interlock.protocol.pointlist.PointTable.MW_PER_UNIT;
import static io.interlock.protocol.pointlist.PointTable.OPEN_ADDRESS;
import static io.interlock.protocol.pointlist.PointTable.POINT;
import static io.interlock.protocol.pointlist.PointTable.STATION;
import static io.interlock.protocol.pointlist.PointTable.SYNCHRONIZE_ADDRESS;
import static io.interlock.protocol.pointlist.PointTable.TYPE;
import static io.interlock.protocol.pointlist.PointTable.createCellError;
import static io.interlock.protocol.pointlist.PointTable.formatCells;
import static io.interlock.protocol.pointlist.PointTable.parseDirectExecute;
import static io.interlock.protocol.pointlist.PointTable.parseInteger;
import static io.interlock.protocol.pointlist.PointTable.parseKvPerUnit;
import static io.interlock.protocol.pointlist.PointTable.parseMwPerUnit;

import io.interlock.iec104.asdu.AsduCodec;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.iec104.pointlist.PointList.StationAddresses;
import io.interlock.protocol.codec.CsvColumns;
import io.interlock.protocol.codec.CsvRows;
import io.interlock.protocol.codec.CsvTable;
import io.interlock.protocol.codec.CsvTable.Row;
import io.interlock.protocol.pointlist.PointTable;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and writes a {@link PointList} as a spreadsheet table with one row for each point. */
public final class PointListCsv {

    /** 65535 is the broadcast address. */
    static final int MAX_COMMON_ADDRESS = 65_534;

    private static final String COMMON_ADDRESS = "common_address";

    private static final String COMMAND_QUALIFIER = "command_qualifier";

    private static final CsvColumns COLUMNS = new CsvColumns(
            List.of(STATION, POINT, TYPE, COMMON_ADDRESS, ADDRESS),
            List.of(
                    OPEN_ADDRESS,
                    KV_PER_UNIT,
                    COMMAND_ADDRESS,
                    SYNCHRONIZE_ADDRESS,
                    COMMAND_TYPE,
                    DIRECT_EXECUTE,
                    COMMAND_QUALIFIER,
                    MW_PER_UNIT),
            List.of());

    private static final Pattern LIST_SEPARATOR = Pattern.compile("[\\s,;|/+]+");
    private static final Pattern OCTETS = Pattern.compile("(\\d{1,3})\\.(\\d{1,3})\\.(\\d{1,3})");

    /** Matches 1.000.200, whose zero padding after the first part suggests thousands separators, but not 10.100.200. */
    private static final Pattern MILLIONS = Pattern.compile("(?=.*\\.0)[1-9]\\d?\\.\\d{3}\\.\\d{3}");

    private final SequencedMap<String, StationAddresses> stations = new LinkedHashMap<>();
    private final PointTable table = new PointTable();

    private PointListCsv() {}

    public static PointList readFile(Path file) {
        return PointTable.readFile(file, PointListCsv::parseTable);
    }

    /** Returns the columns of the valid point list {@code file} that have no effect. */
    public static List<String> listIgnoredColumns(Path file) {
        return PointTable.listIgnoredColumns(file, COLUMNS);
    }

    public static PointList parseTable(byte[] content) {
        PointListCsv parser = new PointListCsv();
        PointTable.parseRows(content, COLUMNS).forEach(parser::addRow);
        parser.stations.values().forEach(station -> PointList.checkPassThroughRows(station.points()));
        return new PointList(parser.stations);
    }

    /** Release 4.0.0 rejects the column of power, so a list without power omits it. */
    public static String formatHeader(boolean hasPower) {
        List<String> columns = new ArrayList<>(List.of(
                STATION,
                POINT,
                TYPE,
                COMMON_ADDRESS,
                ADDRESS,
                KV_PER_UNIT,
                COMMAND_ADDRESS,
                SYNCHRONIZE_ADDRESS,
                COMMAND_TYPE,
                OPEN_ADDRESS,
                DIRECT_EXECUTE,
                COMMAND_QUALIFIER));
        if (hasPower) {
            columns.add(MW_PER_UNIT);
        }
        return formatCells(columns.toArray());
    }

    public static byte[] formatTable(PointList pointList) {
        StringBuilder text = new StringBuilder(formatHeader(pointList.stations().values().stream()
                .anyMatch(station -> station.points().stream().anyMatch(PointAddress::isPower))));
        for (StationAddresses station : pointList.stations().values()) {
            station.points().forEach(point -> text.append(formatRow(station.station(), point)));
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the canonical line of {@code point}, which does not depend on how a spreadsheet saved it. A verification
     * holds only while this line is unchanged, so the last three cells are omitted when empty. */
    public static String formatRow(String station, PointAddress point) {
        CommandOptions options = point.options();
        List<Object> cells = new ArrayList<>(List.of(
                CsvRows.escapeCell(station),
                CsvRows.escapeCell(point.point()),
                point.type().getName(),
                point.commonAddress(),
                formatAddress(point.address()),
                point.kvPerUnit() != 0 ? formatDecimal(point.kvPerUnit()) : "",
                formatAddress(point.commandAddress()),
                formatAddress(point.synchronizeAddress()),
                formatCommandType(point),
                formatAddress(point.openAddress())));
        if (options.directExecute() != null || options.qualifier() != null || point.isPower()) {
            cells.add(Objects.toString(options.directExecute(), ""));
            cells.add(Objects.toString(options.qualifier(), ""));
        }
        if (point.isPower()) {
            cells.add(formatDecimal(point.mwPerUnit()));
        }
        return formatCells(cells.toArray());
    }

    private static String formatCommandType(PointAddress point) {
        return point.commandType() != CommandType.DOUBLE
                ? point.commandType().getName()
                : point.options().passThroughKinds().stream()
                        .sorted()
                        .map(CommandKind::getName)
                        .collect(Collectors.joining(" "));
    }

    private void addRow(Row row) {
        String stationId = CsvRows.unescapeCell(row.getRequired(STATION));
        PointAddress point = parsePoint(row);
        String suffix = " of station '" + stationId + "'";
        String prefix = "in common address " + point.commonAddress() + ", ";
        table.checkUnique(row, "point '" + point.point() + "'" + suffix);
        // Some stations give a command the address of its position, so the two directions are checked separately.
        point.listMonitoredAddresses()
                .forEach(address -> table.checkUnique(row, prefix + "address " + address + suffix));
        point.listCommandAddresses()
                .forEach(address -> table.checkUnique(row, prefix + "command address " + address + suffix));
        stations.computeIfAbsent(stationId, id -> new StationAddresses(id, new ArrayList<>()))
                .points()
                .add(point);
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
        boolean isPassThrough = type == PointType.PASS_THROUGH;
        return new PointAddress(
                CsvRows.unescapeCell(row.getRequired(POINT)),
                type,
                parseCommonAddress(row),
                parseRequiredAddress(row, ADDRESS, type, !isPassThrough),
                parseRequiredAddress(row, OPEN_ADDRESS, type, type == PointType.SINGLE_PAIR),
                parseKvPerUnit(row, type),
                isPassThrough ? CommandType.DOUBLE : parseCommandType(row),
                isPassThrough
                        ? parseObjectAddress(row, COMMAND_ADDRESS)
                        : parseCommandAddress(row, COMMAND_ADDRESS, type),
                parseCommandAddress(row, SYNCHRONIZE_ADDRESS, type),
                new CommandOptions(
                        parseDirectExecute(row), parseQualifier(row), isPassThrough ? parseKinds(row) : Set.of()),
                parseMwPerUnit(row, type));
    }

    private static @Nullable Integer parseQualifier(Row row) {
        String cell = row.get(COMMAND_QUALIFIER);
        if (cell.isEmpty()) {
            return null;
        }
        if (parseInteger(cell) < 0 || parseInteger(cell) > 3) {
            throw createCellError(
                    row, COMMAND_QUALIFIER, "0, 1 (short pulse), 2 (long pulse), 3 (persistent) or an empty cell");
        }
        return parseInteger(cell);
    }

    private static Set<CommandKind> parseKinds(Row row) {
        Set<CommandKind> kinds = EnumSet.noneOf(CommandKind.class);
        for (String name : LIST_SEPARATOR
                .splitAsStream(row.get(COMMAND_TYPE))
                .filter(name -> !name.isEmpty())
                .toList()) {
            CommandKind kind = CommandKind.findByName(name);
            if (kind == null) {
                throw createCellError(
                        row,
                        COMMAND_TYPE,
                        "any of "
                                + Arrays.stream(CommandKind.values())
                                        .map(CommandKind::getName)
                                        .toList() + ", or their ASDU types");
            }
            kinds.add(kind);
        }
        return kinds;
    }

    private static CommandType parseCommandType(Row row) {
        return switch (CsvTable.normalizeName(row.get(COMMAND_TYPE))) {
            case "", "double", "cdcta1", "59", "cdcna1", "46" -> CommandType.DOUBLE;
            case "doubleinverted" -> CommandType.DOUBLE_INVERTED;
            case "single", "cscta1", "58", "cscna1", "45" -> CommandType.SINGLE;
            default -> throw createCellError(row, COMMAND_TYPE, "double, double_inverted or single");
        };
    }

    private static int parseCommandAddress(Row row, String column, PointType type) {
        return row.get(column).isEmpty() ? NO_ADDRESS : parseRequiredAddress(row, column, type, type.isSwitch());
    }

    /** Requires an address if {@code isUsedByType}, and an empty cell otherwise. */
    private static int parseRequiredAddress(Row row, String column, PointType type, boolean isUsedByType) {
        if (isUsedByType) {
            return parseObjectAddress(row, column);
        }
        if (!row.get(column).isEmpty()) {
            throw createCellError(row, column, "an empty cell for type " + type.getName());
        }
        return NO_ADDRESS;
    }

    private static int parseObjectAddress(Row row, String column) {
        String cell = row.getRequired(column);
        Matcher octets = OCTETS.matcher(cell);
        int address =
                octets.matches() && !MILLIONS.matcher(cell).matches() ? combineOctets(octets) : parseInteger(cell);
        if (address < 1 || address > AsduCodec.MAX_OBJECT_ADDRESS) {
            throw createCellError(
                    row,
                    column,
                    "an integer from 1 to " + AsduCodec.MAX_OBJECT_ADDRESS
                            + " without separators, or three octets such as 10.2.3, high octet first");
        }
        return address;
    }

    /** Returns 0 if a part exceeds one octet. */
    private static int combineOctets(Matcher octets) {
        int address = 0;
        for (int group = 1; group <= octets.groupCount(); group++) {
            int octet = Integer.parseInt(octets.group(group));
            if (octet > 0xFF) {
                return 0;
            }
            address = (address << Byte.SIZE) | octet;
        }
        return address;
    }

    private static int parseCommonAddress(Row row) {
        int value = parseInteger(row.getRequired(COMMON_ADDRESS));
        if (value < 1 || value > MAX_COMMON_ADDRESS) {
            throw createCellError(
                    row, COMMON_ADDRESS, "an integer from 1 to " + MAX_COMMON_ADDRESS + " without separators");
        }
        return value;
    }

    private static String formatAddress(int address) {
        return address == NO_ADDRESS ? "" : Integer.toString(address);
    }
}
