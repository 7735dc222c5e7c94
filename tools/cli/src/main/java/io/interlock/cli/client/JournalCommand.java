package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.archive.DecisionQuery;
import io.interlock.cli.Subcommand;
import io.interlock.protocol.http.JournalPage;
import io.interlock.protocol.http.JournalRecord;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Searches and exports the journal. */
@AutoService(Subcommand.class)
@Command(
        name = "journal",
        description =
                "List the latest decisions, movements, tags, releases, orders, alarms and administration, or export them.")
public final class JournalCommand extends ClientCommand {
    private static final Table<JournalRecord> RECORDS = new Table<JournalRecord>()
            .addColumn("TIME", record -> Instant.ofEpochMilli(record.wallTimeMs()))
            .addColumn("VERSION", JournalRecord::networkVersion)
            .addColumn("KIND", JournalRecord::kind)
            .addColumn("EVENT", JournalRecord::event)
            .addColumn("USER", JournalRecord::user)
            .addColumn(
                    "STATION",
                    record -> record.stations().size() > 1
                            ? record.stations().size() + " stations"
                            : String.join("", record.stations()))
            .addColumn("TEXT", JournalRecord::text);

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            split = ",",
            scope = ScopeType.INHERIT,
            description = "${COMPLETION-CANDIDATES}.")
    private List<JournalRecord.Kind> kinds = new ArrayList<>();

    @Option(
            names = "--event",
            paramLabel = "EVENT",
            scope = ScopeType.INHERIT,
            description = "Such as REFUSED or RAISED.")
    private @Nullable String event;

    @Mixin
    private RecordFilters filters;

    @Option(names = "--limit", paramLabel = "N", description = "The maximum count. Default: ${DEFAULT-VALUE}.")
    private int limit = 50;

    @Override
    public Integer call() {
        return runWithSession(session -> {
            List<JournalRecord> records = new ArrayList<>();
            String cursor = null;
            do {
                JournalPage page = session.getRecords()
                        .searchJournal(createQuery()
                                .addParameter("limit", Math.min(limit - records.size(), DecisionQuery.MAX_LIMIT))
                                .addParameter("cursor", cursor)
                                .build())
                        .join();
                records.addAll(page.records());
                cursor = page.nextCursor();
            } while (cursor != null && records.size() < limit);
            int exitCode = printResult(records.reversed(), RECORDS::formatRows, true);
            if (cursor != null) {
                printHint("There may be older records: raise --limit, or narrow the filters.");
            }
            return exitCode;
        });
    }

    @Command(name = "export", description = "Export all matching records as CSV, oldest first.")
    int exportRecords(
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
                    Path file,
            @Option(names = "--time-zone", paramLabel = "ZONE", description = "Such as Europe/Berlin. Default: UTC.")
                    @Nullable
                    String timeZone,
            @Option(
                            names = "--delimiter",
                            paramLabel = "NAME",
                            description = "comma (default), or semicolon for a spreadsheet with a decimal comma.")
                    @Nullable
                    String delimiter) {
        Map<String, String> parameters = createQuery()
                .addParameter("timeZone", timeZone)
                .addParameter("delimiter", delimiter)
                .build();
        return downloadFile(file, (session, output) -> session.getRecords().exportJournal(parameters, output));
    }

    private QueryBuilder createQuery() {
        return filters.createQuery()
                .addParameter("event", event)
                .addParameter(
                        "kinds",
                        kinds.isEmpty()
                                ? null
                                : kinds.stream().map(JournalRecord.Kind::name).collect(Collectors.joining(",")));
    }
}
