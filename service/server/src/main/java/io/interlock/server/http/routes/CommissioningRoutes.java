package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.core.api.PointStatus;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.QueryClass;
import io.interlock.server.http.routing.Route;
import java.util.List;

/** The state of points, and the verification of their addresses. */
final class CommissioningRoutes {
    private CommissioningRoutes() {}

    static List<Route> createRoutes(RouteContext context) {
        return List.of(
                Route.define(
                                GET,
                                "/v1/points/{pointId}",
                                "Get the reading, last known value, last movement and verification of a point")
                        .replyWith(
                                PointStatus.class,
                                exchange -> context.readState(
                                        exchange, state -> state.getPointStatus(exchange.getParameter("pointId")))),
                context.defineLoggedRequest(
                        Route.define(
                                POST,
                                "/v1/points/{pointId}/verify",
                                "Attest a point's addresses; a second operator's attestation verifies it"),
                        Request.VerifyPoint.class,
                        PointVerification.class),
                context.defineLoggedRequest(
                        Route.define(
                                POST,
                                "/v1/stations/{station}/verify",
                                "Attest the addresses of every listed point of a station"),
                        Request.VerifyStation.class,
                        StationCommissioning.class),
                Route.define(
                                GET,
                                "/v1/commissioning",
                                "List the commissioning progress of each IEC 60870-5-104 station")
                        .replyWithList(
                                StationCommissioning.class,
                                exchange -> context.readState(
                                        exchange, QueryClass.STUDY, CommissioningRoutes::listProgress)),
                Route.define(
                                GET,
                                "/v1/commissioning/{station}",
                                "Get the commissioning progress of a station, with its points")
                        .replyWith(
                                StationCommissioning.class,
                                exchange -> context.readState(exchange, state -> {
                                    String station = exchange.getParameter("station");
                                    state.requireStation(station);
                                    return state.getCommissioningProgress(station);
                                })));
    }

    private static List<StationCommissioning> listProgress(InterlockState state) {
        return state.getModel().getDefinition().stations().stream()
                .filter(station -> state.getCommissioning(station.id()).isIec104())
                .map(station -> state.getCommissioningProgress(station.id()).withoutPoints())
                .toList();
    }
}
