package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.interlock.protocol.http.ApiHeaders;
import io.interlock.replica.ReplicaService;
import io.interlock.server.http.events.EventHub;
import io.interlock.server.http.openapi.OpenApiDocument;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Route;
import io.interlock.server.http.routing.Route.Access;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** All routes of a replica. */
public final class RouteTable {
    private RouteTable() {}

    public static List<Route> createRoutes(
            ReplicaService service,
            Executor workers,
            EventHub eventHub,
            PrometheusMeterRegistry registry,
            List<String> peerUrls) {
        RouteContext context = new RouteContext(service, workers, new Downloads(), new UploadParser(workers));
        ClusterRoutes clusterRoutes = new ClusterRoutes(context);
        List<Route> routes = new ArrayList<>();
        routes.addAll(CommandRoutes.createPermitRoutes(context));
        routes.addAll(CommandRoutes.createOverrideRoutes(context));
        routes.addAll(CommandRoutes.createTagRoutes(context));
        routes.addAll(AlarmRoutes.createRoutes(context));
        routes.addAll(MovementRoutes.createRoutes(context));
        routes.addAll(CommissioningRoutes.createRoutes(context));
        routes.addAll(new DecisionRoutes(context).createRoutes());
        routes.addAll(new JournalRoutes(context).createRoutes());
        routes.addAll(new ReplayRoutes(context).createRoutes());
        routes.addAll(new GridRoutes(context).createRoutes(eventHub));
        routes.addAll(AdministrationRoutes.createChangeRoutes(context));
        routes.addAll(AdministrationRoutes.createUserRoutes(context));
        routes.addAll(new ModelRoutes(context).createRoutes());
        routes.addAll(new OrderRoutes(context).createRoutes());
        routes.addAll(new PlanRoutes(context).createRoutes());
        routes.addAll(clusterRoutes.createMonitoringRoutes(registry, peerUrls));
        routes.addAll(clusterRoutes.createManagementRoutes());
        routes.addAll(new ConsoleRoutes(workers, peerUrls).createRoutes());
        routes.add(Route.define(GET, "/openapi.json", "Get this description")
                .setAccess(Access.PUBLIC)
                .replyWithMedia(
                        List.of(ApiHeaders.JSON),
                        exchange -> supplyAsync(
                                () -> Content.encodeJson(OpenApiDocument.describeRoutes(routes)), workers)));
        return List.copyOf(routes);
    }
}
