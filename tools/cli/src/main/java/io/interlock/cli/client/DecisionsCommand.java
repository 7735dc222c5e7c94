package io.interlock.cli.client;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.auto.service.AutoService;
import io.interlock.archive.DecisionQuery;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** Searches, shows and exports logged decisions. */
@AutoService(Subcommand.class)
@Command(name = "decisions", description = "List the newest decisions, show one, or export them.")
public final class DecisionsCommand extends ClientCommand {
    private static final Table<Row> DECISIONS = new Table<Row>()
            .addColumn("DECISION", row -> row.decision().decisionId())
            .addColumn("TIME", row -> Instant.ofEpochMilli(row.decision().wallTimeMs()))
            .addColumn("USER", row -> row.decision().user())
            .addColumn(
                    "ACTION",
                    row -> row.decision().action().formatCommand(row.decision().synchronize()))
            .addColumn("DEVICE", row -> row.decision().device())
            .addColumn("OUTCOME", row -> row.decision().outcome())
            .addColumn("PERMIT NOW", Row::permitState)
            .addColumn(
                    "REASONS",
                    row -> row.decision().reasons().stream().map(Reason::code).toList());

    /** A decision with the current state of its permit, as in an export. */
    record Row(@JsonUnwrapped Decision decision, @Nullable PermitState permitState) {
        static Row of(Decision decision, @Nullable Permit currentPermit) {
            return new Row(decision, currentPermit == null ? null : currentPermit.state());
        }
    }

    @Mixin
    private RecordFilters filters;

    @Option(
            names = "--outcome",
            paramLabel = "OUTCOME",
            scope = ScopeType.INHERIT,
            description = "permitted, dispatched or refused.")
    private String outcome = "";

    @Option(names = "--limit", paramLabel = "N", description = "The maximum count. Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Override
    public Integer call() {
        return runWithSession(session -> {
            Map<String, String> parameters = getFilters();
            List<Row> decisions = new ArrayList<>();
            DecisionPage page;
            do {
                parameters.put("limit", Integer.toString(Math.min(limit - decisions.size(), DecisionQuery.MAX_LIMIT)));
                page = session.searchDecisions(parameters).join();
                for (Decision decision : page.decisions()) {
                    decisions.add(
                            Row.of(decision, page.currentPermits().get(requireNonNullElse(decision.permitId(), ""))));
                }
                parameters.put("cursor", requireNonNullElse(page.nextCursor(), ""));
            } while (page.nextCursor() != null && decisions.size() < limit);
            return printResult(decisions, DECISIONS::formatRows, true);
        });
    }

    @Command(name = "show", description = "Show a decision with its reasons and the current state of its permit.")
    int showDecision(@Parameters(paramLabel = "DECISION") String decisionId) {
        return runWithSession(session -> {
            Decision decision = session.getDecision(decisionId).join();
            Permit permit = decision.permitId() == null
                    ? null
                    : session.getPermit(decision.permitId()).join();
            return printResult(Row.of(decision, permit), row -> TextFormats.formatDecision(decision, permit), true);
        });
    }

    @Command(name = "export", description = "Export all matching decisions.")
    int exportDecisions(
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "FILE",
                            description = "CSV if the name ends in .csv, JSON Lines otherwise.")
                    Path file) {
        Map<String, String> parameters = getFilters();
        parameters.put("format", file.toString().toLowerCase(Locale.ROOT).endsWith(".csv") ? "csv" : "jsonl");
        return downloadFile(file, (session, output) -> session.exportDecisions(parameters, output));
    }

    private Map<String, String> getFilters() {
        return filters.createQuery()
                .addParameter("outcome", outcome.isEmpty() ? null : outcome)
                .build();
    }
}
