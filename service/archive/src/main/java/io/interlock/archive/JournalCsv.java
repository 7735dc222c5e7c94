package io.interlock.archive;

import static java.util.Objects.requireNonNull;

import io.interlock.core.model.GridModel;
import io.interlock.protocol.codec.CsvRows;
import io.interlock.protocol.http.JournalPage;
import io.interlock.protocol.http.JournalRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The journal as CSV for a spreadsheet: UTF-8 with a byte order mark, a time that it parses, and no cell that it evaluates.
 *
 * @param usesSemicolon for a locale with a decimal comma, in which a spreadsheet expects that delimiter
 */
public record JournalCsv(ZoneId timeZone, boolean usesSemicolon) {
    /** Excel would show a time with fractions as minutes and seconds only, so the milliseconds have their own column. */
    static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT);

    private static final DateTimeFormatter OFFSET_FORMAT = DateTimeFormatter.ofPattern("'UTC'xxx", Locale.ROOT);

    /** Excel holds 32,767 characters in a cell, and moves the rest to a new row. */
    private static final int MAX_CELL_CHARACTERS = 32_000;

    /** Writes every page of {@code query}, holding one page in memory. */
    public void writeRecords(Archive archive, JournalQuery query, @Nullable GridModel model, OutputStream output)
            throws IOException {
        Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8);
        writer.write('\uFEFF');
        writer.write(formatRow(
                "time",
                "milliseconds",
                "zone",
                "networkVersion",
                "kind",
                "event",
                "user",
                "stations",
                "devices",
                "id",
                "text",
                "hash"));
        for (JournalQuery next = query; next != null; ) {
            JournalPage page = archive.searchJournal(next, model);
            for (JournalRecord record : page.records()) {
                ZonedDateTime time = Instant.ofEpochMilli(record.wallTimeMs()).atZone(timeZone);
                writer.write(formatRow(
                        TIME_FORMAT.format(time),
                        Math.floorMod(record.wallTimeMs(), 1_000),
                        OFFSET_FORMAT.format(time),
                        record.networkVersion(),
                        record.kind(),
                        record.event(),
                        record.user(),
                        truncateCell(String.join(" ", record.stations())),
                        truncateCell(String.join(" ", record.devices())),
                        record.id(),
                        truncateCell(record.text()),
                        requireNonNull(archive.findEntry(record.networkVersion()))
                                .formatHash()));
            }
            next = page.nextCursor() == null ? null : query.withCursor(page.nextCursor());
        }
        writer.flush();
    }

    private String formatRow(@Nullable Object... cells) {
        return usesSemicolon ? CsvRows.formatSemicolonRow(cells) : CsvRows.formatRow(cells);
    }

    private static String truncateCell(String text) {
        return text.length() <= MAX_CELL_CHARACTERS ? text : text.substring(0, MAX_CELL_CHARACTERS) + "…";
    }
}
