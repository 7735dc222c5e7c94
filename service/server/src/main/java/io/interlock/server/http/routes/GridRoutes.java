package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.console.diagram.StationDiagram;
import io.interlock.console.diagram.StationLayout;
import io.interlock.console.network.NetworkDiagram;
import io.interlock.console.view.ElementResolver;
import io.interlock.console.view.GridView;
import io.interlock.console.view.LastKnownView;
import io.interlock.console.view.ModelSearch;
import io.interlock.console.view.PowerView;
import io.interlock.console.view.StationView;
import io.interlock.core.api.LastKnownState;
import io.interlock.core.api.StationLink;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.http.ElementIds;
import io.interlock.protocol.http.GridColoring;
import io.interlock.protocol.http.GridOverview;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.StationColoring;
import io.interlock.protocol.http.StationPower;
import io.interlock.replica.QueryClass;
import io.interlock.replica.ReplicaStatus;
import io.interlock.server.http.events.EventHub;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Views of the grid, schedules and plans. None of them changes state. */
final class GridRoutes {
    private final RouteContext context;
    private final NetworkDiagramCache networkDiagrams = new NetworkDiagramCache();

    GridRoutes(RouteContext context) {
        this.context = context;
    }

    List<Route> createRoutes(EventHub eventHub) {
        return List.of(
                Route.define(GET, "/v1/stations", "Summarize every station at one version")
                        .replyWith(GridOverview.class, exchange -> readView(exchange, view -> view.getOverview(null))),
                Route.define(GET, "/v1/coloring", "Get the color of every section at one version")
                        .replyWith(GridColoring.class, exchange -> readView(exchange, view -> view.getColoring(null))),
                Route.define(
                                GET,
                                "/v1/stations/{station}/coloring",
                                "Get a station's colors, readings, permits and tags")
                        .replyWith(
                                StationColoring.class,
                                exchange -> context.readState(
                                        exchange,
                                        state -> StationView.describeStation(state, exchange.getParameter("station")))),
                Route.define(GET, "/v1/stations/{station}/power", "Get the active power at a station's terminals")
                        .replyWith(
                                StationPower.class,
                                exchange -> context.readState(
                                        exchange,
                                        state -> PowerView.describeStation(state, exchange.getParameter("station")))),
                Route.define(
                                GET,
                                "/v1/stations/{station}/diagram",
                                "Get the geometry of a station's single-line diagram")
                        .replyWith(StationDiagram.class, this::drawStation),
                Route.define(GET, "/v1/network-diagram", "Get a position for each station, and the lines between them")
                        .replyWith(NetworkDiagram.class, this::drawNetwork),
                Route.define(GET, "/v1/links", "List the age and gateways of every station link")
                        .replyWithList(
                                StationLink.class,
                                exchange -> context.readState(exchange, InterlockState::getStationLinks)),
                Route.define(
                                GET,
                                "/v1/last-known-state",
                                "Get this replica's last committed tags and permits, even without a quorum")
                        .addQueryParameter(
                                "station",
                                "An id or name. Selects the tags and permits of that station, and adds its switches.")
                        .replyWith(LastKnownState.class, this::readLastKnownState),
                Route.define(GET, "/v1/search", "Find stations and equipment by name or id")
                        .addQueryParameter(
                                "text", "Words that must all occur in the name, the id or the station's name.")
                        .replyWithList(SearchHit.class, this::searchModel),
                Route.define(GET, "/v1/element", "Get the one station or piece of equipment with an id or name")
                        .addQueryParameter("name", "An id, a name or \"NAME at STATION\", in any letter case.")
                        .addQueryParameter("kinds", "A comma-separated list of kinds; by default all.")
                        .replyWith(SearchHit.class, this::resolveElement),
                Route.define(POST, "/v1/element-names", "Get the names and stations of a list of ids")
                        .acceptJson(ElementIds.class)
                        .replyWithList(SearchHit.class, this::nameElements),
                Route.define(GET, "/v1/events", "Stream changes as server-sent events")
                        .addQueryParameter("types", "A comma-separated list of event types.")
                        .addQueryParameter("station", "Adds \"station\" events for this station id.")
                        .addQueryParameter("after", "Resumes after this event id, as does the header Last-Event-ID.")
                        .replyWithMedia(List.of(EventHub.MEDIA_TYPE), eventHub::openStream));
    }

    private CompletableFuture<Content> readView(Exchange exchange, Function<GridView, ?> query) {
        return context.readState(exchange, state -> query.apply(new GridView(state)));
    }

    private CompletableFuture<Content> readLastKnownState(Exchange exchange) {
        String name = exchange.findParameter("station");
        return context.service().queryLastKnownVersion(exchange.getUser().name(), state -> {
            ReplicaStatus status = context.service().getStatus();
            Long statusAgeMs = status.stateAgeMs();
            // The status can describe a later version.
            Long ageMs =
                    statusAgeMs == null ? null : statusAgeMs + Math.max(0, status.logTimeMs() - state.getLogTimeMs());
            String station = name == null
                    ? null
                    : ElementResolver.requireElement(state.getModel(), Set.of(SearchHit.Kind.STATION), name)
                            .id();
            return Content.encodeJson(new LastKnownState(
                    status.id(),
                    state.getIncarnation(),
                    state.getVersion(),
                    ageMs,
                    status.hasQuorum(),
                    state.getTags().stream()
                            .filter(tag -> station == null || tag.stations().contains(station))
                            .toList(),
                    state.getOutstandingPermits().stream()
                            .filter(permit ->
                                    station == null || permit.station().equals(station))
                            .toList(),
                    station == null ? List.of() : LastKnownView.listSwitches(state, station, ageMs)));
        });
    }

    private CompletableFuture<Content> drawNetwork(Exchange exchange) {
        return context.service()
                .queryVersion(
                        exchange.getUser().name(),
                        QueryClass.INTERACTIVE,
                        state -> Map.entry(state.getEncodedModel().hash(), state.getModel()))
                .thenCompose(model -> networkDiagrams.getDiagram(model.getValue(), model.getKey()));
    }

    private CompletableFuture<Content> drawStation(Exchange exchange) {
        String station = exchange.getParameter("station");
        return context.readState(
                exchange,
                state -> StationLayout.drawStation(
                        state.getModel(), state.getEncodedModel().hash(), state.requireStation(station)));
    }

    private CompletableFuture<Content> resolveElement(Exchange exchange) {
        String name = exchange.getParameter("name");
        Set<SearchHit.Kind> allKinds = EnumSet.allOf(SearchHit.Kind.class);
        Set<SearchHit.Kind> kinds = exchange.parseEnumListParameter("kinds", SearchHit.Kind.class);
        return context.readState(
                exchange,
                state -> ElementResolver.requireElement(state.getModel(), kinds == null ? allKinds : kinds, name));
    }

    private CompletableFuture<Content> searchModel(Exchange exchange) {
        String text = exchange.getParameter("text");
        return context.readState(exchange, state -> ModelSearch.findElements(state.getModel(), text));
    }

    private CompletableFuture<Content> nameElements(Exchange exchange) {
        ElementIds selection = exchange.bindBody(ElementIds.class);
        return context.readState(exchange, state -> ModelSearch.findElements(state.getModel(), selection));
    }
}
