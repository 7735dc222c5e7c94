package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.AlarmList;
import io.interlock.core.api.Request;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The alarm list. */
final class AlarmRoutes {
    private AlarmRoutes() {}

    static List<Route> createRoutes(RouteContext context) {
        return List.of(
                Route.define(GET, "/v1/alarms", "List the active alarms, by code and station")
                        .addQueryParameter("code", "An alarm code.")
                        .addQueryParameter("station", NameFilters.STATION_HELP)
                        .replyWithList(Alarm.class, exchange -> listAlarms(context, exchange)),
                Route.define(GET, "/v1/alarms/{alarmId}", "Get an active or ended alarm")
                        .replyWith(
                                Alarm.class, exchange -> context.readArchivedResource(exchange, "alarm", Alarm.class)),
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/alarms/{alarmId}/acknowledge", "Acknowledge an alarm"),
                        Request.AcknowledgeAlarm.class,
                        Alarm.class),
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/alarm-acknowledgements", "Acknowledge up to 1,000 matching alarms"),
                        Request.AcknowledgeAlarms.class,
                        AlarmList.class),
                context.defineLoggedRequest(
                        Route.define(
                                POST,
                                "/v1/alarms/{alarmId}/clear",
                                "Sign the clearing of an alarm; a second operator's signature clears it"),
                        Request.ClearAlarm.class,
                        Alarm.class));
    }

    private static CompletableFuture<Content> listAlarms(RouteContext context, Exchange exchange) {
        AlarmCode code = exchange.parseEnumParameter("code", AlarmCode.class);
        return context.readFilteredState(
                exchange,
                (state, filters) -> state.getAlarms().stream()
                        .filter(alarm -> (code == null || alarm.code() == code)
                                && (filters.station() == null || alarm.station().equals(filters.station())))
                        .toList());
    }
}
