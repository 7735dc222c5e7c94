package io.interlock.modelimport.overlay;

import static io.interlock.core.model.ModelDefinition.MAX_POWER_MW;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.SwitchKind;
import io.interlock.protocol.codec.CsvColumns;
import io.interlock.protocol.codec.CsvRows;
import io.interlock.protocol.codec.CsvTable;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.DoublePredicate;
import org.jspecify.annotations.Nullable;

/**
 * One answered row of an overlay. Exactly one of {@code id} and {@code className} is not empty.
 *
 * @param value a {@link SwitchKind} name, the name of an external network, a number, "none", "true" or "false"
 * @param terminal for an added device or a leg of a branch, the number or station of the element's terminal; empty for all terminals
 * @param newId the id of an added device; empty for a derived one
 */
public record OverlayRow(
        long lineNumber, Setting setting, String id, String className, String value, String terminal, String newId) {
    static final CsvColumns COLUMNS =
            new CsvColumns(List.of("setting", "value"), List.of("id", "class", "terminal", "new_id"), List.of());

    private static final int MIN_RECLOSE_TIME_MS = 200;
    private static final int MAX_PRIORITY = 1_000_000;
    private static final String NO_NUMBER = "none";

    static OverlayRow parseRow(CsvTable.Row row) {
        Setting setting = parseConstant(row, "setting", Setting.values());
        String id = CsvRows.unescapeCell(row.get("id"));
        if (id.isEmpty() == row.get("class").isEmpty()) {
            throw row.createError("fill in either \"id\" or \"class\"");
        }
        for (String column : List.of("terminal", "new_id")) {
            boolean isUsed = setting == Setting.ADD_EARTHING_SWITCH
                    || setting == Setting.ADD_SENSOR
                    || (column.equals("terminal")
                            && (setting == Setting.RATING_MW || setting == Setting.REACTANCE_OHM));
            if (!isUsed && !row.get(column).isEmpty()) {
                throw row.createError("column \"" + column + "\" must be empty for " + setting.getName());
            }
        }
        String value = switch (setting) {
            case KIND -> parseConstant(row, "value", SwitchKind.values()).name();
            case AUTO_RECLOSE_MS -> parseRecloseTime(row);
            case EXTERNAL_NETWORK -> parseNetworkName(row);
            case REACTANCE_OHM -> parseNumber(row, "ohms", Double::isFinite);
            case RATING_MW ->
                parseNumber(row, "megawatts above 0, up to " + MAX_POWER_MW, mw -> mw > 0 && mw <= MAX_POWER_MW);
            case ACTIVE_POWER_MW, MAX_POWER_MW ->
                parseNumber(row, "megawatts from 0 to " + MAX_POWER_MW, mw -> mw >= 0 && mw <= MAX_POWER_MW);
            case PRIORITY ->
                parseNumber(
                        row,
                        "an integer from 1, which is restored first, to " + MAX_PRIORITY,
                        rank -> rank >= 1 && rank <= MAX_PRIORITY && rank == Math.rint(rank));
            default -> String.valueOf(row.getBoolean("value"));
        };
        return new OverlayRow(
                row.lineNumber(),
                setting,
                id,
                row.get("class"),
                value,
                CsvRows.unescapeCell(row.get("terminal")),
                CsvRows.unescapeCell(row.get("new_id")));
    }

    public boolean isEnabled() {
        return Boolean.parseBoolean(value);
    }

    /** Returns {@code terminal} as a number from 1 to 9, also from a cell such as 1.00 or 1E+00, and otherwise 0. */
    public int getTerminalNumber() {
        return terminal.matches("[1-9]([.,]00?)?([Ee]\\+?0+)?") ? terminal.charAt(0) - '0' : 0;
    }

    /** {@code station} is that of the terminal with {@code index}, from 0. */
    public boolean matchesTerminal(int index, String station) {
        return terminal.isEmpty() || terminal.equals(station) || getTerminalNumber() == index + 1;
    }

    /** Returns null if the row removes the value of the export. */
    public @Nullable Double findNumber() {
        return value.equals(NO_NUMBER) ? null : Double.valueOf(value);
    }

    /** Returns the line number and subject, for messages. */
    public String getLabel() {
        return "overlay line %d (%s of %s)"
                .formatted(lineNumber, setting.getName(), id.isEmpty() ? "class " + className : "'" + id + "'");
    }

    /** Throws if {@code other}, a row for the same subject of the element {@code elementId}, has another value. */
    public void requireSameValue(OverlayRow other, String elementId) {
        if (!other.value.equals(value)) {
            throw new InvalidInputException(
                    getLabel() + " contradicts line " + other.lineNumber + " for '" + elementId + "'");
        }
    }

    private static String parseNumber(CsvTable.Row row, String expected, DoublePredicate isValid) {
        if (row.get("value").toLowerCase(Locale.ROOT).matches("no|none")) {
            return NO_NUMBER;
        }
        double number = row.getDecimal("value");
        if (!isValid.test(number)) {
            throw row.createError(
                    "value is \"" + row.get("value") + "\", expected " + expected + " without a unit, or none");
        }
        return Double.toString(number);
    }

    /** A shorter time than any breaker needs was given in seconds. A separator could be a decimal point, so it is an error too. */
    private static String parseRecloseTime(CsvTable.Row row) {
        String value = row.get("value");
        if (value.equals("0") || !value.matches(".*[0-9].*")) {
            return row.getBoolean("value") ? Integer.toString(Switch.DEFAULT_AUTO_RECLOSE_MS) : "false";
        }
        int timeMs = value.matches("[0-9]{1,9}") ? Integer.parseInt(value) : -1;
        if (timeMs < MIN_RECLOSE_TIME_MS || timeMs > Switch.MAX_AUTO_RECLOSE_MS) {
            throw row.createError("value is \"%s\", expected yes, no, or milliseconds from %d to %d without a separator"
                    .formatted(value, MIN_RECLOSE_TIME_MS, Switch.MAX_AUTO_RECLOSE_MS));
        }
        return Integer.toString(timeMs);
    }

    /** Sources that all said "no" would otherwise share a network, and count as synchronous. */
    private static String parseNetworkName(CsvTable.Row row) {
        String name = row.get("value");
        if (CsvTable.normalizeName(name).matches("|no?|none|null|nil|nan|na|false|0|unknown|tbd|y|yes|true|x")) {
            throw row.createError("value is \"" + name + "\", expected the name of a network; leave it empty for none");
        }
        return name;
    }

    private static <T extends Enum<T>> T parseConstant(CsvTable.Row row, String column, T[] constants) {
        String name = CsvTable.normalizeName(row.get(column));
        return Arrays.stream(constants)
                .filter(constant -> CsvTable.normalizeName(constant.name()).equals(name))
                .findFirst()
                .orElseThrow(() -> row.createError("%s is \"%s\", expected one of %s"
                        .formatted(
                                column,
                                row.get(column),
                                Arrays.toString(constants).toLowerCase(Locale.ROOT))));
    }
}
