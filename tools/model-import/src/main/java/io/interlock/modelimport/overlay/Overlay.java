package io.interlock.modelimport.overlay;

import io.interlock.protocol.codec.CsvTable;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Matches the rows of an overlay to elements during one import, and tracks the rows that matched none. */
public final class Overlay {
    private final Map<Setting, Map<String, List<OverlayRow>>> rowsById = new EnumMap<>(Setting.class);
    private final Map<Setting, Map<String, List<OverlayRow>>> rowsByClass = new EnumMap<>(Setting.class);
    private final Set<OverlayRow> unmatchedRows;

    public Overlay(List<OverlayRow> rows) {
        unmatchedRows = new LinkedHashSet<>(rows);
        for (OverlayRow row : rows) {
            boolean namesClass = row.id().isEmpty();
            (namesClass ? rowsByClass : rowsById)
                    .computeIfAbsent(row.setting(), unused -> new HashMap<>())
                    .computeIfAbsent(
                            namesClass ? CsvTable.normalizeName(row.className()) : row.id(),
                            unused -> new ArrayList<>())
                    .add(row);
        }
    }

    /** Returns the rows for {@code id}, or if it has none, those for its classes. */
    public List<OverlayRow> matchRows(Setting setting, String id, Supplier<Stream<String>> classNames) {
        // Cells are trimmed, and some exports pad their ids.
        List<OverlayRow> idRows = rowsById.getOrDefault(setting, Map.of()).getOrDefault(id.strip(), List.of());
        Map<String, List<OverlayRow>> candidates = rowsByClass.get(setting);
        List<OverlayRow> classRows = candidates == null
                ? List.of()
                : classNames
                        .get()
                        .map(CsvTable::normalizeName)
                        .distinct()
                        .flatMap(name -> candidates.getOrDefault(name, List.of()).stream())
                        .toList();
        idRows.forEach(unmatchedRows::remove);
        classRows.forEach(unmatchedRows::remove);
        List<OverlayRow> rows = idRows.isEmpty() ? classRows : idRows;
        return rows.size() < 2 ? rows : removeRepeatedRows(rows, id);
    }

    public List<OverlayRow> getUnmatchedRows() {
        return List.copyOf(unmatchedRows);
    }

    /** The order of rows never decides, because a spreadsheet may sort them. */
    private static List<OverlayRow> removeRepeatedRows(List<OverlayRow> rows, String id) {
        Map<List<String>, OverlayRow> rowsByTarget = new HashMap<>();
        List<OverlayRow> distinctRows = new ArrayList<>();
        for (OverlayRow row : rows) {
            OverlayRow other = rowsByTarget.putIfAbsent(List.of(row.terminal(), row.newId()), row);
            if (other == null) {
                distinctRows.add(row);
            } else {
                row.requireSameValue(other, id);
            }
        }
        return distinctRows;
    }
}
