package io.interlock.dnp3.pointlist;

import static io.interlock.dnp3.pointlist.Dnp3Point.NO_INDEX;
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
import static java.nio.charset.StandardCharsets.UTF_8;

import io.interlock.dnp3.link.DataLinkFrame;
import io.interlock.protocol.codec.CsvColumns;
import io.interlock.protocol.codec.CsvRows;
import io.interlock.protocol.codec.CsvTable;
import io.interlock.protocol.codec.CsvTable.Row;
import io.interlock.protocol.pointlist.PointTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** Reads and writes a {@link Dnp3PointList} as a spreadsheet table with one row for each point. */
public final class Dnp3PointListCsv {
    private static final String OUTSTATION_ADDRESS = "outstation_address";
    private static final String OPEN_COMMAND_ADDRESS = "open_command_address";
    private static final String PULSE_MS = "pulse_ms";
    private static final int MAX_INDEX = 0xFFFF;

    private static final CsvColumns COLUMNS = new CsvColumns(
            List.of(STATION, POINT, TYPE, OUTSTATION_ADDRESS, ADDRESS),
            List.of(
                    OPEN_ADDRESS,
                    KV_PER_UNIT,
                    COMMAND_ADDRESS,
                    OPEN_COMMAND_ADDRESS,
                    SYNCHRONIZE_ADDRESS,
                    COMMAND_TYPE,
                    DIRECT_EXECUTE,
                    PULSE_MS,
                    MW_PER_UNIT),
            List.of());

    private Dnp3PointListCsv() {}

    public static Dnp3PointList parseTable(byte[] content) {
        PointTable table = new PointTable();
        SequencedMap<String, List<Dnp3Point>> stations = new LinkedHashMap<>();
        for (Row row : PointTable.parseRows(content, COLUMNS)) {
            String station = CsvRows.unescapeCell(row.getRequired(STATION));
            Dnp3Point point = parsePoint(row);
            table.checkUnique(row, "point '" + point.point() + "' of station '" + station + "'");
            point.describeIndexes().forEach(index -> table.checkUnique(row, "in station '" + station + "', " + index));
            stations.computeIfAbsent(station, absent -> new ArrayList<>()).add(point);
        }
        stations.values().forEach(Dnp3PointList::checkPassThroughRows);
        return new Dnp3PointList(stations);
    }

    /** Returns the columns of the valid point list {@code file} that have no effect. */
    public static List<String> listIgnoredColumns(Path file) {
        return PointTable.listIgnoredColumns(file, COLUMNS);
    }

    /** Returns true if {@code file} mentions the column that only a DNP3 point list has. */
    public static boolean hasOutstationColumn(Path file) {
        return PointTable.readFile(
                file,
                content -> CsvTable.normalizeName(new String(content, UTF_8))
                        .contains(CsvTable.normalizeName(OUTSTATION_ADDRESS)));
    }

    /** Returns the canonical line of {@code point}, which does not depend on how a spreadsheet saved it. */
    public static String formatRow(String station, Dnp3Point point) {
        List<Object> cells = new ArrayList<>(List.of(
                CsvRows.escapeCell(station),
                CsvRows.escapeCell(point.point()),
                point.type().getName(),
                point.outstationAddress(),
                formatIndex(point.address()),
                formatIndex(point.openAddress()),
                point.kvPerUnit() != 0 ? formatDecimal(point.kvPerUnit()) : "",
                formatIndex(point.commandAddress()),
                formatIndex(point.openCommandAddress()),
                formatIndex(point.synchronizeAddress()),
                point.listCommandAddresses().isEmpty()
                        ? ""
                        : point.commandType().getName(),
                Objects.toString(point.directExecute(), ""),
                Objects.toString(point.pulseMs(), "")));
        if (point.isPower()) {
            cells.add(formatDecimal(point.mwPerUnit()));
        }
        return formatCells(cells.toArray());
    }

    /** Release 4.0.0 rejects the column of power, so a list without power omits it. */
    public static String formatHeader(boolean hasPower) {
        return formatCells(Stream.concat(COLUMNS.required().stream(), COLUMNS.optional().stream())
                .filter(column -> hasPower || !column.equals(MW_PER_UNIT))
                .toArray());
    }

    static byte[] formatTable(Dnp3PointList pointList) {
        StringBuilder text = new StringBuilder(formatHeader(
                pointList.stations().values().stream().flatMap(List::stream).anyMatch(Dnp3Point::isPower)));
        pointList
                .stations()
                .forEach((station, points) -> points.forEach(point -> text.append(formatRow(station, point))));
        return text.toString().getBytes(UTF_8);
    }

    private static Dnp3Point parsePoint(Row row) {
        Dnp3PointType type = parseType(row);
        ControlType commandType = parseCommandType(row, type);
        boolean hasOpenCommand =
                type.isSwitch() && !row.get(OPEN_COMMAND_ADDRESS).isEmpty();
        boolean hasSynchronize =
                type.isSwitch() && !row.get(SYNCHRONIZE_ADDRESS).isEmpty();
        boolean hasCommand = !type.isInModel()
                || hasOpenCommand
                || (type.isSwitch() && !row.get(COMMAND_ADDRESS).isEmpty());
        if ((hasCommand || hasSynchronize) && !hasOpenCommand && commandType.needsSeparateIndexes()) {
            throw row.createError("command_type " + commandType.getName()
                    + " has one control code for both directions, so it needs an " + OPEN_COMMAND_ADDRESS);
        }
        return new Dnp3Point(
                CsvRows.unescapeCell(row.getRequired(POINT)),
                type,
                parseNumber(row, OUTSTATION_ADDRESS, DataLinkFrame.MAX_ADDRESS),
                parseIndex(row, ADDRESS, type, type.isInModel()),
                parseIndex(row, OPEN_ADDRESS, type, type == Dnp3PointType.SINGLE_PAIR),
                parseKvPerUnit(row, type),
                commandType,
                parseIndex(row, COMMAND_ADDRESS, type, hasCommand),
                parseIndex(row, OPEN_COMMAND_ADDRESS, type, hasOpenCommand),
                parseIndex(row, SYNCHRONIZE_ADDRESS, type, hasSynchronize),
                parseDirectExecute(row),
                row.get(PULSE_MS).isEmpty() ? null : parseNumber(row, PULSE_MS, Dnp3Point.MAX_PULSE_MS),
                parseMwPerUnit(row, type));
    }

    private static Dnp3PointType parseType(Row row) {
        String name = row.getRequired(TYPE);
        return Stream.of(Dnp3PointType.values())
                .filter(type -> type.hasName(name))
                .findFirst()
                .orElseThrow(() -> createCellError(
                        row,
                        TYPE,
                        "one of "
                                + Stream.of(Dnp3PointType.values())
                                        .map(Dnp3PointType::getName)
                                        .toList()));
    }

    private static ControlType parseCommandType(Row row, Dnp3PointType pointType) {
        List<ControlType> allowedTypes = Stream.of(ControlType.values())
                .filter(type -> type.isPassThrough() != pointType.isInModel())
                .toList();
        String name = row.get(COMMAND_TYPE);
        return allowedTypes.stream()
                .filter(type ->
                        name.isEmpty() || CsvTable.normalizeName(type.name()).equals(CsvTable.normalizeName(name)))
                .findFirst()
                .orElseThrow(() -> createCellError(
                        row,
                        COMMAND_TYPE,
                        "one of "
                                + allowedTypes.stream()
                                        .map(ControlType::getName)
                                        .toList()));
    }

    /** Requires an index if {@code isUsed}, and an empty cell otherwise. */
    private static int parseIndex(Row row, String column, Dnp3PointType type, boolean isUsed) {
        if (!isUsed && !row.get(column).isEmpty()) {
            throw createCellError(row, column, "an empty cell for type " + type.getName());
        }
        return isUsed ? parseNumber(row, column, MAX_INDEX) : NO_INDEX;
    }

    private static int parseNumber(Row row, String column, int maximum) {
        int number = parseInteger(row.getRequired(column));
        if (number < 0 || number > maximum) {
            throw createCellError(row, column, "an integer from 0 to " + maximum + " without separators");
        }
        return number;
    }

    private static String formatIndex(int index) {
        return index == NO_INDEX ? "" : Integer.toString(index);
    }
}
