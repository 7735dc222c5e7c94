package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static java.util.Objects.requireNonNullElse;

import io.interlock.console.diagram.StationDiagram;
import io.interlock.console.diagram.StationLayout;
import io.interlock.console.network.NetworkDiagram;
import io.interlock.console.view.ElementResolver;
import io.interlock.console.view.GridView;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.Risks;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.GridColoring;
import io.interlock.protocol.http.ReplayRange;
import io.interlock.protocol.http.ReplayedState;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.StationColoring;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Views of a past state. They have paths of their own, so that no reply can be mistaken for the current state. */
final class ReplayRoutes {
    private final RouteContext context;
    private final NetworkDiagramCache networkDiagrams = new NetworkDiagramCache();

    ReplayRoutes(RouteContext context) {
        this.context = context;
    }

    List<Route> createRoutes() {
        return List.of(
                Route.define(GET, "/v1/replay", "Get the first and last state that this replica can replay")
                        .replyWith(
                                ReplayRange.class,
                                exchange -> context.service()
                                        .queryHistory(
                                                exchange.getUser().name(),
                                                replayer -> Content.encodeJson(replayer.getRange()))),
                defineRoute(GET, "/v1/replay/state", "Get the stations, permits, tags and alarms of a past state")
                        .addQueryParameter("station", NameFilters.STATION_HELP + " Adds its colors and readings.")
                        .replyWith(
                                ReplayedState.class,
                                exchange -> readState(
                                        exchange,
                                        (state, wallTimeMs) ->
                                                describeState(state, wallTimeMs, exchange.findParameter("station")))),
                defineRoute(GET, "/v1/replay/coloring", "Get the color of every section in a past state")
                        .replyWith(
                                GridColoring.class,
                                exchange -> readState(
                                        exchange, (state, wallTimeMs) -> new GridView(state).getColoring(null))),
                defineRoute(
                                GET,
                                "/v1/replay/stations/{station}/diagram",
                                "Get a station's diagram in the model of a past state")
                        .replyWith(
                                StationDiagram.class,
                                exchange -> readState(
                                        exchange,
                                        (state, wallTimeMs) -> StationLayout.drawStation(
                                                state.getModel(),
                                                state.getEncodedModel().hash(),
                                                state.requireStation(exchange.getParameter("station"))))),
                defineRoute(GET, "/v1/replay/network-diagram", "Get the network diagram of the model of a past state")
                        .replyWith(
                                NetworkDiagram.class,
                                exchange -> queryState(
                                                exchange,
                                                (state, wallTimeMs) -> Map.entry(
                                                        state.getEncodedModel().hash(), state.getModel()))
                                        .thenCompose(
                                                model -> networkDiagrams.getDiagram(model.getValue(), model.getKey()))),
                defineRoute(POST, "/v1/replay/what-if", "Check a command on a past state, under this version's rules")
                        .acceptJson(WhatIfRequest.class)
                        .replyWith(WhatIfResult.class, exchange -> {
                            WhatIfRequest request = Json.read(exchange.body().getBytes(), WhatIfRequest.class);
                            return readState(exchange, (state, wallTimeMs) -> Risks.previewCommand(state, request));
                        }));
    }

    private static Route.Builder defineRoute(HttpMethod method, String path, String summary) {
        return Route.define(method, path, summary)
                .addQueryParameter("at", "A network version, or an RFC 3339 time; by default the newest state.");
    }

    private CompletableFuture<Content> readState(Exchange exchange, BiFunction<InterlockState, Long, ?> query) {
        return queryState(exchange, query.andThen(Content::encodeJson));
    }

    private <T> CompletableFuture<T> queryState(Exchange exchange, BiFunction<InterlockState, Long, T> query) {
        String at = exchange.findParameter("at");
        Long version = at != null && at.matches("\\d{1,18}") ? Long.valueOf(at) : null;
        Long timeMs = version == null ? exchange.parseTimeParameter("at") : null;
        return context.service().queryHistory(exchange.getUser().name(), replayer -> {
            ReplayRange.Moment moment = version == null
                    ? replayer.resolveTime(requireNonNullElse(timeMs, Long.MAX_VALUE))
                    : replayer.resolveVersion(version);
            return replayer.queryState(moment.networkVersion(), state -> query.apply(state, moment.wallTimeMs()));
        });
    }

    private static ReplayedState describeState(InterlockState state, long wallTimeMs, @Nullable String stationName) {
        String station = stationName == null || state.getModel().getStations().findIndex(stationName) != IdIndex.ABSENT
                ? stationName
                : ElementResolver.requireElement(state.getModel(), Set.of(SearchHit.Kind.STATION), stationName)
                        .id();
        GridView view = new GridView(state);
        StationColoring coloring = station == null ? null : view.getStation(station);
        return new ReplayedState(
                state.getVersion(),
                wallTimeMs,
                view.getOverview(null),
                coloring,
                coloring == null ? state.getOutstandingPermits() : coloring.permits(),
                coloring == null ? state.getTags() : coloring.tags(),
                state.getListedAlarms().stream()
                        .filter(alarm -> station == null || alarm.station().equals(station))
                        .toList());
    }
}
