package io.interlock.archive;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Reason;
import io.interlock.protocol.codec.CsvRows;
import io.interlock.protocol.codec.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The export formats of decisions. Each decision comes with the last state of its permit and its hash in the chain. */
public enum DecisionExport {
    JSONL {
        @Override
        String formatHeader(CsvStyle style) {
            return "";
        }

        @Override
        String formatDecision(Decision decision, @Nullable Permit permit, String hash, CsvStyle style) {
            ObjectNode line = Json.getMapper().valueToTree(decision);
            return line.put(
                                    "permitState",
                                    permit == null ? null : permit.state().name())
                            .put("hash", hash)
                            .put("permitDetail", permit == null ? null : permit.detail())
                    + "\n";
        }
    },
    CSV {
        // The byte order mark makes spreadsheets read the file as UTF-8.
        @Override
        String formatHeader(CsvStyle style) {
            return "\uFEFF"
                    + style.formatRow(
                            "decisionId",
                            "time",
                            "networkVersion",
                            "user",
                            "requestId",
                            "station",
                            "device",
                            "action",
                            "outcome",
                            "permitId",
                            "permitState",
                            "reasonCodes",
                            "reasons",
                            "notes",
                            "hash",
                            "basis",
                            "permitDetail");
        }

        @Override
        String formatDecision(Decision decision, @Nullable Permit permit, String hash, CsvStyle style) {
            return style.formatRow(
                    decision.decisionId(),
                    style.formatTime(decision.wallTimeMs()),
                    decision.networkVersion(),
                    decision.user(),
                    decision.requestId(),
                    decision.station(),
                    decision.device(),
                    decision.action().formatCommand(decision.synchronize()),
                    decision.outcome(),
                    decision.permitId(),
                    permit == null ? null : permit.state(),
                    decision.reasons().stream()
                            .map(reason -> reason.code().name())
                            .collect(Collectors.joining(" ")),
                    decision.reasons().stream().map(Reason::message).collect(Collectors.joining(" ")),
                    String.join(" ", decision.notes()),
                    hash,
                    decision.basis() == null ? null : decision.basis().summary(),
                    permit == null ? null : permit.detail());
        }
    };

    /** Without a {@code timeZone}, times are ISO 8601 in UTC. With one, they are local, as a spreadsheet parses them. */
    public record CsvStyle(@Nullable ZoneId timeZone, boolean usesSemicolon) {
        public static final CsvStyle DEFAULT = new CsvStyle(null, false);

        private String formatTime(long wallTimeMs) {
            Instant time = Instant.ofEpochMilli(wallTimeMs);
            return timeZone == null ? time.toString() : JournalCsv.TIME_FORMAT.format(time.atZone(timeZone));
        }

        private String formatRow(@Nullable Object... cells) {
            return usesSemicolon ? CsvRows.formatSemicolonRow(cells) : CsvRows.formatRow(cells);
        }
    }

    abstract String formatHeader(CsvStyle style);

    abstract String formatDecision(Decision decision, @Nullable Permit permit, String hash, CsvStyle style);

    /** Writes every page of {@code query} to {@code output}, holding one page in memory. */
    public void writeDecisions(Archive archive, DecisionQuery query, OutputStream output) throws IOException {
        writeDecisions(archive, query, CsvStyle.DEFAULT, output);
    }

    public void writeDecisions(Archive archive, DecisionQuery query, CsvStyle style, OutputStream output)
            throws IOException {
        output.write(formatHeader(style).getBytes(StandardCharsets.UTF_8));
        for (DecisionQuery next = query; next != null; ) {
            DecisionPage page = archive.searchDecisions(next);
            for (Decision decision : page.decisions()) {
                Permit permit = decision.permitId() == null
                        ? null
                        : page.currentPermits().get(decision.permitId());
                String hash = Objects.requireNonNull(archive.findLastChange(decision.decisionId()))
                        .formatHash();
                output.write(formatDecision(decision, permit, hash, style).getBytes(StandardCharsets.UTF_8));
            }
            next = page.nextCursor() == null ? null : query.withCursor(page.nextCursor());
        }
        output.flush();
    }
}
