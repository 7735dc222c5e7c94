package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.console.view.ElementResolver;
import io.interlock.core.api.OpenSwitchList;
import io.interlock.core.api.Request;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.Remedy;
import io.interlock.core.api.schedule.RemedyRequest;
import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleReport;
import io.interlock.core.api.schedule.SourceStatus;
import io.interlock.core.api.schedule.SupplyPlan;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.ScheduleChecker;
import io.interlock.core.planning.ScheduleReverser;
import io.interlock.core.planning.outage.Planner;
import io.interlock.core.planning.remedy.RemedyPlanner;
import io.interlock.core.planning.supply.SupplyPlanner;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.codec.ScheduleFiles;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.replica.QueryClass;
import io.interlock.server.http.routing.Route;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Schedules, plans and remedies, which run on a copy of the state, and the releases that plans depend on. */
final class PlanRoutes {
    private static final int HELPER_THREAD_COUNT = 2;

    private final RouteContext context;

    /**
     * Runs parts of a whole-grid plan. Only one such plan runs at a time, which bounds the queue. The threads have the priority of
     * queries by their name, and end when idle.
     */
    private final ThreadPoolExecutor planHelpers = new ThreadPoolExecutor(
            HELPER_THREAD_COUNT,
            HELPER_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("query-plan-", 1).daemon().factory());

    PlanRoutes(RouteContext context) {
        this.context = context;
        planHelpers.allowCoreThreadTimeOut(true);
    }

    List<Route> createRoutes() {
        return List.of(
                defineScheduleRoute(
                        "/v1/schedules",
                        "Check steps cumulatively on a copy of the live state",
                        ScheduleReport.class,
                        ScheduleChecker::checkSchedule),
                defineScheduleRoute(
                        "/v1/reversals",
                        "Find the steps that undo a schedule, as far as it has run",
                        Plan.class,
                        ScheduleReverser::reverseSchedule),
                defineJsonRoute(
                        "/v1/plans",
                        "Find a schedule that isolates and earths equipment, or restores it",
                        PlanRequest.class,
                        Plan.class,
                        QueryClass.STUDY,
                        Planner::createPlan),
                defineJsonRoute(
                        "/v1/supply-plans",
                        "Find the orders that restore supply to a load, a station or the whole grid",
                        SupplyRequest.class,
                        SupplyPlan.class,
                        QueryClass.GRID_STUDY,
                        (state, request) -> SupplyPlanner.createPlan(state, request, planHelpers)),
                defineJsonRoute(
                        "/v1/remedies",
                        "Find the steps that clear the refusal of a command",
                        RemedyRequest.class,
                        Remedy.class,
                        QueryClass.STUDY,
                        RemedyPlanner::findRemedy),
                Route.define(GET, "/v1/open-switches", "List the tripped and switched-off devices, with their releases")
                        .addQueryParameter("station", NameFilters.STATION_HELP)
                        .replyWith(
                                OpenSwitchList.class,
                                exchange -> context.readFilteredState(
                                        exchange, (state, filters) -> listOpenSwitches(state, filters.station()))),
                context.defineLoggedRequest(
                        Route.define(
                                POST,
                                "/v1/switch-releases",
                                "Let plans close tripped or switched-off devices, or withdraw that"),
                        Request.ReleaseSwitches.class,
                        SwitchRelease.class),
                Route.define(GET, "/v1/sources", "List the sources, with their capacities and marks")
                        .addQueryParameter("station", NameFilters.STATION_HELP)
                        .replyWithList(
                                SourceStatus.class,
                                exchange -> context.readFilteredState(
                                        exchange, (state, filters) -> listSources(state, filters.station()))),
                context.defineLoggedRequest(
                        Route.define(
                                POST, "/v1/source-marks", "Mark a source as unavailable to supply plans, or end that"),
                        Request.MarkSource.class,
                        SourceMark.class));
    }

    private static List<SourceStatus> listSources(InterlockState state, @Nullable String station) {
        GridModel model = state.getModel();
        return IntStream.range(0, model.getSources().size())
                .mapToObj(index -> {
                    ModelDefinition.Source source =
                            model.getDefinition().sources().get(index);
                    return new SourceStatus(
                            source.id(),
                            model.getSources().getName(index),
                            model.getNode(model.getSourceNode(index)).station(),
                            source.gridFollowing(),
                            source.maxPowerMw(),
                            state.findSourceMark(source.id()));
                })
                .filter(source -> station == null || source.station().equals(station))
                .toList();
    }

    private static OpenSwitchList listOpenSwitches(InterlockState state, @Nullable String station) {
        GridModel model = state.getModel();
        IntStream devices = station == null
                ? IntStream.range(0, model.getSwitchCount())
                : model.getStationPoints(state.requireStation(station))
                        .intStream()
                        .filter(model::isSwitch);
        return new OpenSwitchList(
                state.getVersion(),
                devices.boxed()
                        .flatMap(device -> Stream.ofNullable(state.findOpenSwitch(device)))
                        .toList());
    }

    private <T> Route defineScheduleRoute(
            String path, String summary, Class<T> replyType, BiFunction<InterlockState, Schedule, T> study) {
        return Route.define(POST, path, summary)
                .acceptBody(Schedule.class, ScheduleFiles.MAX_BYTES, ApiHeaders.JSON, ApiHeaders.CSV)
                .replyWith(
                        replyType,
                        exchange -> context.uploads()
                                .parseBody(
                                        exchange,
                                        () -> ScheduleFiles.parseSchedule(
                                                exchange.body().getBytes()))
                                .thenCompose(schedule -> context.readState(
                                        exchange,
                                        QueryClass.STUDY,
                                        state -> study.apply(
                                                state, ElementResolver.resolveDevices(state.getModel(), schedule)))));
    }

    private <R, T> Route defineJsonRoute(
            String path,
            String summary,
            Class<R> requestType,
            Class<T> replyType,
            QueryClass queryClass,
            BiFunction<InterlockState, R, T> study) {
        return Route.define(POST, path, summary).acceptJson(requestType).replyWith(replyType, exchange -> {
            R request = exchange.bindBody(requestType);
            return context.readState(exchange, queryClass, state -> study.apply(state, request));
        });
    }
}
