package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static java.util.Objects.requireNonNullElse;

import io.interlock.archive.Archive;
import io.interlock.archive.DecisionQuery;
import io.interlock.archive.SwitchEventQuery;
import io.interlock.core.api.Movement;
import io.interlock.core.api.MovementPage;
import io.interlock.core.api.Observation;
import io.interlock.core.api.ObservationPage;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PilotReport;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.codec.PilotCsv;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.replica.QueryClass;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The position history, and the results of shadow mode. */
final class MovementRoutes {
    private static final int DEFAULT_LIMIT = 100;

    private MovementRoutes() {}

    static List<Route> createRoutes(RouteContext context) {
        return List.of(
                addScope(Route.define(GET, "/v1/movements", "Search the movements of switches, newest first"))
                        .addQueryParameter("cause", "PERMIT, RELAYED_COMMAND or UNCOMMANDED.")
                        .replyWith(MovementPage.class, exchange -> {
                            Movement.Cause cause = exchange.parseEnumParameter("cause", Movement.Cause.class);
                            return parseQuery(context, exchange)
                                    .thenCompose(query -> searchMovements(context, exchange, query, cause));
                        }),
                addScope(Route.define(
                                GET,
                                "/v1/observations",
                                "Search the verdicts on movements in shadow mode, newest first"))
                        .addQueryParameter("outcome", "PERMITTED or REFUSED.")
                        .replyWith(ObservationPage.class, exchange -> {
                            Outcome outcome = exchange.parseEnumParameter("outcome", Outcome.class);
                            return parseQuery(context, exchange)
                                    .thenCompose(query -> context.readArchive(
                                            exchange, archive -> archive.searchObservations(query, outcome)));
                        }),
                Route.define(
                                GET,
                                "/v1/pilot-report",
                                "Count the observations by station and rule, with each link's freshness")
                        .replyWith(
                                PilotReport.class,
                                exchange -> context.readState(exchange, InterlockState::createPilotReport)),
                addFilters(Route.define(GET, "/v1/observation-export", "Export the observations as CSV, newest first"))
                        .addQueryParameter("outcome", "PERMITTED or REFUSED.")
                        .replyWithMedia(List.of(ApiHeaders.CSV), exchange -> exportObservations(context, exchange)),
                Route.define(GET, "/v1/pilot-export", "Export the pilot report as CSV")
                        .replyWithMedia(
                                List.of(ApiHeaders.CSV),
                                exchange -> context.service()
                                        .queryVersion(
                                                exchange.getUser().name(),
                                                QueryClass.INTERACTIVE,
                                                state -> new Content(
                                                        ApiHeaders.CSV,
                                                        Buffer.buffer(
                                                                PilotCsv.formatReport(state.createPilotReport()))))));
    }

    /** The history of one switch ends on its position even before the rate limit lets the last movement be archived. */
    private static CompletableFuture<Content> searchMovements(
            RouteContext context, Exchange exchange, SwitchEventQuery query, Movement.@Nullable Cause cause) {
        String device = query.device();
        CompletableFuture<Optional<Movement>> unarchived = device == null || query.cursor() != null
                ? CompletableFuture.completedFuture(Optional.empty())
                : context.service().queryVersion(exchange.getUser().name(), QueryClass.INTERACTIVE, state -> {
                    int point = state.getModel().getPoints().findIndex(device);
                    return Optional.ofNullable(
                            point == IdIndex.ABSENT
                                    ? null
                                    : state.getSupervision().findUnarchivedMovement(point));
                });
        return unarchived.thenCompose(last ->
                context.readArchive(exchange, archive -> archive.searchMovements(query, cause, last.orElse(null))));
    }

    private static CompletableFuture<?> exportObservations(RouteContext context, Exchange exchange) {
        Outcome outcome = exchange.parseEnumParameter("outcome", Outcome.class);
        return parseQuery(context, exchange)
                .thenCompose(query -> context.downloads()
                        .streamResponse(
                                exchange,
                                ApiHeaders.CSV,
                                () -> context.service()
                                        .queryArchive(exchange.getUser().name(), archive -> archive),
                                (archive, output) -> writeObservations(archive, query, outcome, output)));
    }

    private static void writeObservations(
            Archive archive, SwitchEventQuery scope, @Nullable Outcome outcome, OutputStream output)
            throws IOException {
        Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8);
        writer.write(PilotCsv.OBSERVATION_HEADER);
        String cursor = null;
        do {
            ObservationPage page = archive.searchObservations(
                    new SwitchEventQuery(scope.station(), scope.device(), DecisionQuery.MAX_LIMIT, cursor), outcome);
            for (Observation observation : page.observations()) {
                writer.write(PilotCsv.formatObservation(observation));
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        writer.flush();
    }

    private static Route.Builder addFilters(Route.Builder route) {
        return route.addQueryParameter("station", NameFilters.STATION_HELP)
                .addQueryParameter("device", NameFilters.DEVICE_HELP);
    }

    private static Route.Builder addScope(Route.Builder route) {
        return addFilters(route)
                .addQueryParameter(
                        "limit",
                        "The page size: 1 to %d, default %d.".formatted(DecisionQuery.MAX_LIMIT, DEFAULT_LIMIT))
                .addQueryParameter("cursor", "The nextCursor of the previous page.");
    }

    private static CompletableFuture<SwitchEventQuery> parseQuery(RouteContext context, Exchange exchange) {
        Integer limit = exchange.parseParameter("limit", "an integer", Integer::valueOf);
        return NameFilters.resolveParameters(context, exchange)
                .thenApply(filters -> new SwitchEventQuery(
                        filters.station(),
                        filters.device(),
                        requireNonNullElse(limit, DEFAULT_LIMIT),
                        exchange.findParameter("cursor")));
    }
}
