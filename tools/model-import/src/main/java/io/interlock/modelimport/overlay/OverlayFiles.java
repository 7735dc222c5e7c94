package io.interlock.modelimport.overlay;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.CsvRows;
import io.interlock.protocol.codec.CsvTable;
import io.interlock.protocol.codec.FileAccess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads overlays and writes starter overlays, as CSV. */
public final class OverlayFiles {
    private static final int MAX_BYTES = 64 << 20;

    private OverlayFiles() {}

    /** Returns the rows that have a value. The others are open questions. */
    public static List<OverlayRow> readRows(Path file) {
        byte[] content = FileAccess.readBytes(file, MAX_BYTES);
        try {
            return CsvTable.parse(content, OverlayRow.COLUMNS).rows().stream()
                    .filter(row -> !row.get("value").isEmpty())
                    .map(OverlayRow::parseRow)
                    .toList();
        } catch (InvalidInputException e) {
            throw new InvalidInputException(file + ": " + e.getMessage(), e);
        }
    }

    /** Returns false and writes nothing if {@code file} holds anything but unanswered questions. */
    public static boolean writeQuestions(Path file, List<Question> questions) {
        if (Files.exists(file) && !isUnanswered(file)) {
            return false;
        }
        // Excel reads a file as UTF-8 only after a byte order mark.
        StringBuilder text = new StringBuilder("\uFEFF")
                .append(CsvRows.formatRow("setting", "id", "class", "value", "terminal", "new_id", "note"));
        for (Question question : questions) {
            text.append(CsvRows.formatRow(
                    question.setting().getName(), question.id(), question.className(), "", "", "", question.note()));
        }
        FileAccess.writeAtomically(file, text.toString().getBytes(UTF_8));
        return true;
    }

    private static boolean isUnanswered(Path file) {
        try {
            return readRows(file).isEmpty();
        } catch (InvalidInputException e) {
            return false;
        }
    }
}
