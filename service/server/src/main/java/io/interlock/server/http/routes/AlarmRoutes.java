package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.AlarmList;
import io.interlock.core.api.Request;
import io.interlock.server.http.routing.Route;
import java.util.List;
import java.util.function.Predicate;

/** The alarm list. */
final class AlarmRoutes {
    private AlarmRoutes() {}

    static List<Route> createRoutes(RouteContext context) {
        return List.of(
                defineList(
                        context,
                        "/v1/alarms",
                        "List the active alarms of the grid, by code and station",
                        alarm -> alarm.state() == Alarm.State.ACTIVE
                                && !alarm.code().isSystem()),
                defineList(
                        context,
                        "/v1/alarm-summary",
                        "List all active or unacknowledged alarms, system alarms included",
                        alarm -> true),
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

    private static Route defineList(RouteContext context, String path, String summary, Predicate<Alarm> selector) {
        return Route.define(GET, path, summary)
                .addQueryParameter("code", "An alarm code.")
                .addQueryParameter("station", NameFilters.STATION_HELP)
                .replyWithList(Alarm.class, exchange -> {
                    AlarmCode code = exchange.parseEnumParameter("code", AlarmCode.class);
                    return context.readFilteredState(
                            exchange,
                            (state, filters) -> state.getListedAlarms().stream()
                                    .filter(selector)
                                    .filter(alarm -> (code == null || alarm.code() == code)
                                            && (filters.station() == null
                                                    || alarm.station().equals(filters.station())))
                                    .toList());
                });
    }
}
