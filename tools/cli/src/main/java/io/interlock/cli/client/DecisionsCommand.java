package io.interlock.cli.client;

import static java.util.Objects.requireNonNullElse;

import com.google.auto.service.AutoService;
import io.interlock.archive.DecisionQuery;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.rules.Reason;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** Searches, shows and exports logged decisions. */
@AutoService(Subcommand.class)
@Command(name = "decisions", description = "List the newest decisions, show one, or export them.")
public final class DecisionsCommand extends ClientCommand {
    private static final Table<Decision> DECISIONS = new Table<Decision>()
            .addColumn("DECISION", Decision::decisionId)
            .addColumn("TIME", decision -> Instant.ofEpochMilli(decision.wallTimeMs()))
            .addColumn("USER", Decision::user)
            .addColumn("ACTION", Decision::action)
            .addColumn("DEVICE", Decision::device)
            .addColumn("OUTCOME", Decision::outcome)
            .addColumn(
                    "REASONS",
                    decision -> decision.reasons().stream().map(Reason::code).toList());

    @Option(
            names = "--from",
            paramLabel = "TIME",
            scope = ScopeType.INHERIT,
            description = "The inclusive start, such as 2027-01-31T08:00:00Z.")
    private String from = "";

    @Option(names = "--to", paramLabel = "TIME", scope = ScopeType.INHERIT, description = "The exclusive end.")
    private String to = "";

    @Option(names = "--by", paramLabel = "USER", scope = ScopeType.INHERIT, description = "Only this user's decisions.")
    private String requester = "";

    @Option(
            names = "--station",
            paramLabel = "ID",
            scope = ScopeType.INHERIT,
            description = "Only this station's decisions.")
    private String station = "";

    @Option(
            names = "--device",
            paramLabel = "ID",
            scope = ScopeType.INHERIT,
            description = "Only this device's decisions.")
    private String device = "";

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
            List<Decision> decisions = new ArrayList<>();
            DecisionPage page;
            do {
                parameters.put("limit", Integer.toString(Math.min(limit - decisions.size(), DecisionQuery.MAX_LIMIT)));
                page = session.searchDecisions(parameters).join();
                decisions.addAll(page.decisions());
                parameters.put("cursor", requireNonNullElse(page.nextCursor(), ""));
            } while (page.nextCursor() != null && decisions.size() < limit);
            return printResult(decisions, DECISIONS::formatRows, true);
        });
    }

    @Command(name = "show", description = "Show a decision with its reasons.")
    int showDecision(@Parameters(paramLabel = "DECISION") String decisionId) {
        return printReply(session -> session.getDecision(decisionId), TextFormats::formatDecision);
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
        Map<String, String> filters = new TreeMap<>(Map.of(
                "from", from, "to", to, "user", requester, "station", station, "device", device, "outcome", outcome));
        filters.values().removeIf(String::isEmpty);
        return filters;
    }
}
