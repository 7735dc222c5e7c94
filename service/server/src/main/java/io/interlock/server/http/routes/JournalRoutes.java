package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import io.interlock.archive.DecisionQuery;
import io.interlock.archive.JournalCsv;
import io.interlock.archive.JournalQuery;
import io.interlock.core.model.GridModel;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.protocol.http.JournalPage;
import io.interlock.protocol.http.JournalRecord;
import io.interlock.protocol.http.SearchHit.Kind;
import io.interlock.replica.ReplicaService;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Search and export of the journal. */
final class JournalRoutes {
    private static final int DEFAULT_LIMIT = 100;
    private static final Set<Kind> EQUIPMENT_KINDS =
            Set.of(Kind.LINE, Kind.TRANSFORMER, Kind.LOAD, Kind.BUSBAR, Kind.NODE, Kind.SENSOR);

    private final RouteContext context;

    private record Search(JournalQuery query, GridModel model) {}

    private enum Order {
        NEWEST,
        OLDEST
    }

    enum Delimiter {
        COMMA,
        SEMICOLON
    }

    JournalRoutes(RouteContext context) {
        this.context = context;
    }

    List<Route> createRoutes() {
        return List.of(
                addFilters(Route.define(GET, "/v1/journal", "Search everything that was decided, done or alarmed"))
                        .addQueryParameter("first", "newest (default) or oldest.")
                        .addQueryParameter(
                                "limit",
                                "The page size: 1 to %d, default %d.".formatted(DecisionQuery.MAX_LIMIT, DEFAULT_LIMIT))
                        .addQueryParameter("cursor", "The nextCursor of the previous page.")
                        .replyWith(JournalPage.class, this::searchJournal),
                addFilters(Route.define(GET, "/v1/journal-export", "Export all matching records as CSV, oldest first"))
                        .addQueryParameter("timeZone", "A zone such as Europe/Berlin; default UTC.")
                        .addQueryParameter("delimiter", "comma (default) or semicolon.")
                        .replyWithMedia(List.of(ApiHeaders.CSV), this::exportJournal));
    }

    private static Route.Builder addFilters(Route.Builder route) {
        return route.addQueryParameter(
                        "kinds", "A comma-separated list of " + List.of(JournalRecord.Kind.values()) + ".")
                .addQueryParameter(
                        "event",
                        "An event such as REFUSED or 'in doubt', in any letter case. TRIPPED selects the openings of breakers without a command.")
                .addQueryParameter("from", "The inclusive start, as an RFC 3339 time.")
                .addQueryParameter("to", "The exclusive end, as an RFC 3339 time.")
                .addQueryParameter("fromVersion", "The first network version.")
                .addQueryParameter("toVersion", "The last network version.")
                .addQueryParameter("station", NameFilters.STATION_HELP)
                .addQueryParameter(
                        "device",
                        NameFilters.DEVICE_HELP
                                + " Or a sensor or busbar. A line, transformer or load includes the switches up to its breakers.")
                .addQueryParameter("user", "A user name, in any letter case.");
    }

    private CompletableFuture<Content> searchJournal(Exchange exchange) {
        Integer limit = exchange.parseParameter("limit", "an integer", Integer::valueOf);
        boolean isOldestFirst = exchange.parseEnumParameter("first", Order.class) == Order.OLDEST;
        return parseSearch(exchange, isOldestFirst, requireNonNullElse(limit, DEFAULT_LIMIT))
                .thenCompose(search -> context.readArchive(
                        exchange, archive -> archive.searchJournal(search.query(), search.model())));
    }

    private CompletableFuture<?> exportJournal(Exchange exchange) {
        ZoneId timeZone = exchange.parseParameter("timeZone", "a zone such as Europe/Berlin", ZoneId::of);
        JournalCsv format = new JournalCsv(
                requireNonNullElse(timeZone, ZoneOffset.UTC),
                exchange.parseEnumParameter("delimiter", Delimiter.class) == Delimiter.SEMICOLON);
        return parseSearch(exchange, /* isOldestFirst= */ true, DecisionQuery.MAX_LIMIT)
                .thenCompose(search -> context.downloads()
                        .streamResponse(
                                exchange,
                                ApiHeaders.CSV,
                                () -> context.service()
                                        .queryArchive(exchange.getUser().name(), archive -> archive),
                                (archive, output) ->
                                        format.writeRecords(archive, search.query(), search.model(), output)));
    }

    private CompletableFuture<Search> parseSearch(Exchange exchange, boolean isOldestFirst, int limit) {
        return NameFilters.resolveParameters(context, exchange, EQUIPMENT_KINDS)
                .thenApply(filters -> new JournalQuery(
                        requireNonNullElse(
                                exchange.parseEnumListParameter("kinds", JournalRecord.Kind.class), Set.of()),
                        exchange.findParameter("event"),
                        exchange.parseTimeParameter("from"),
                        exchange.parseTimeParameter("to"),
                        exchange.parseParameter("fromVersion", "an integer", Long::valueOf),
                        exchange.parseParameter("toVersion", "an integer", Long::valueOf),
                        filters.station(),
                        filters.bayIds(),
                        filters.user(),
                        isOldestFirst,
                        limit,
                        exchange.findParameter("cursor")))
                .thenCompose(query -> context.service()
                        .queryState(
                                exchange.getUser().name(),
                                ReplicaService.Consistency.RECENT,
                                state -> new Search(query, state.getModel())));
    }
}
