package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import io.interlock.archive.DecisionExport;
import io.interlock.archive.DecisionQuery;
import io.interlock.core.api.Decision;
import io.interlock.core.api.DecisionPage;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.RejectedException;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lookup, search and export of logged decisions. */
final class DecisionRoutes {
    private static final int DEFAULT_LIMIT = 100;
    private static final String JSON_LINES = "application/x-ndjson";

    private final RouteContext context;

    DecisionRoutes(RouteContext context) {
        this.context = context;
    }

    List<Route> createRoutes() {
        return List.of(
                Route.define(GET, "/v1/decisions/{decisionId}", "Get a logged decision")
                        .replyWith(Decision.class, this::getDecision),
                addFilters(Route.define(GET, "/v1/decisions", "Search the decisions, newest first"))
                        .addQueryParameter(
                                "limit",
                                "The page size: 1 to %d, default %d.".formatted(DecisionQuery.MAX_LIMIT, DEFAULT_LIMIT))
                        .addQueryParameter("cursor", "The nextCursor of the previous page.")
                        .replyWith(DecisionPage.class, this::searchDecisions),
                addFilters(Route.define(GET, "/v1/decision-export", "Export all matching decisions, newest first"))
                        .addQueryParameter("format", "jsonl (default) or csv.")
                        .addQueryParameter(
                                "timeZone",
                                "For CSV, a zone such as Europe/Berlin, whose local times replace ISO 8601 in UTC.")
                        .addQueryParameter("delimiter", "For CSV, comma (default) or semicolon.")
                        .replyWithMedia(List.of(JSON_LINES, ApiHeaders.CSV), this::exportDecisions));
    }

    private static Route.Builder addFilters(Route.Builder route) {
        return route.addQueryParameter("from", "The inclusive start, as an RFC 3339 time.")
                .addQueryParameter("to", "The exclusive end, as an RFC 3339 time.")
                .addQueryParameter("user", "A user name, in any letter case.")
                .addQueryParameter("station", NameFilters.STATION_HELP)
                .addQueryParameter("device", NameFilters.DEVICE_HELP)
                .addQueryParameter("outcome", "PERMITTED, DISPATCHED or REFUSED.");
    }

    private CompletableFuture<Decision> getDecision(Exchange exchange) {
        String id = exchange.getParameter("decisionId");
        return context.service()
                .findDecision(exchange.getUser().name(), id)
                .thenApply(decision -> decision.orElseThrow(() -> RejectedException.createNotFound("decision", id)));
    }

    private CompletableFuture<Content> searchDecisions(Exchange exchange) {
        Integer limit = exchange.parseParameter("limit", "an integer", Integer::valueOf);
        return parseQuery(exchange, requireNonNullElse(limit, DEFAULT_LIMIT))
                .thenCompose(query -> context.readArchive(exchange, archive -> archive.searchDecisions(query)));
    }

    private CompletableFuture<?> exportDecisions(Exchange exchange) {
        DecisionExport format =
                requireNonNullElse(exchange.parseEnumParameter("format", DecisionExport.class), DecisionExport.JSONL);
        DecisionExport.CsvStyle style = new DecisionExport.CsvStyle(
                exchange.parseParameter("timeZone", "a zone such as Europe/Berlin", ZoneId::of),
                exchange.parseEnumParameter("delimiter", JournalRoutes.Delimiter.class)
                        == JournalRoutes.Delimiter.SEMICOLON);
        String mediaType = format == DecisionExport.CSV ? ApiHeaders.CSV : JSON_LINES;
        return parseQuery(exchange, DecisionQuery.MAX_LIMIT)
                .thenCompose(query -> context.downloads()
                        .streamResponse(
                                exchange,
                                mediaType,
                                () -> context.service()
                                        .queryArchive(exchange.getUser().name(), archive -> archive),
                                (archive, output) -> format.writeDecisions(archive, query, style, output)));
    }

    private CompletableFuture<DecisionQuery> parseQuery(Exchange exchange, int limit) {
        return NameFilters.resolveParameters(context, exchange)
                .thenApply(filters -> new DecisionQuery(
                        exchange.parseTimeParameter("from"),
                        exchange.parseTimeParameter("to"),
                        filters.user(),
                        filters.station(),
                        filters.device(),
                        exchange.parseEnumParameter("outcome", Outcome.class),
                        limit,
                        exchange.findParameter("cursor")));
    }
}
