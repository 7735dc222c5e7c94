package io.interlock.server.http.routes;

import static io.interlock.protocol.http.ApiHeaders.GZIP;
import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.http.MemberAddress;
import io.interlock.protocol.http.ReplicaProfile;
import io.interlock.replica.Backup;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaStatus;
import io.interlock.replication.ReplicationStatus;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.ProblemException;
import io.interlock.server.http.routing.Route;
import io.interlock.server.http.routing.Route.Access;
import io.interlock.server.profile.ProcessProfiler;
import io.interlock.transport.Addresses;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Status, health, metrics, membership and backup. */
final class ClusterRoutes {
    private static final String PLAIN_TEXT = "text/plain";
    private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

    private final RouteContext context;
    private final ReplicaService service;
    private final ProcessProfiler profiler;

    ClusterRoutes(RouteContext context) {
        this.context = context;
        this.service = context.service();
        profiler = new ProcessProfiler(service.getTracer());
    }

    List<Route> createMonitoringRoutes(PrometheusMeterRegistry registry, List<String> peerUrls) {
        return List.of(
                Route.define(GET, "/v1/status", "Get the role, version and health of this replica")
                        .replyWith(ReplicaStatus.class, exchange -> completedFuture(service.getStatus())),
                Route.define(GET, "/v1/cluster/urls", "List the configured base URLs of the replicas")
                        .replyWithList(String.class, exchange -> completedFuture(peerUrls)),
                Route.define(GET, "/health/live", "Succeed while the process serves requests")
                        .setAccess(Access.PUBLIC)
                        .replyWithMedia(List.of(PLAIN_TEXT), exchange -> replyWithText("live")),
                Route.define(GET, "/health/ready", "Succeed while this replica votes, has caught up and has a quorum")
                        .setAccess(Access.PUBLIC)
                        .replyWithMedia(List.of(PLAIN_TEXT), exchange -> checkReadiness()),
                Route.define(
                                GET,
                                "/v1/profile",
                                "Get the phases of recent requests, and the use of this replica's threads")
                        .setAccess(Access.ADMINISTRATOR)
                        .addQueryParameter("after", "The cursor of the previous reply. Default: all retained records.")
                        .replyWith(ReplicaProfile.class, this::createProfile),
                Route.define(GET, "/metrics", "Get the Prometheus metrics")
                        .setAccess(Access.PUBLIC)
                        .replyWithMedia(List.of(PLAIN_TEXT), exchange -> scrapeMetrics(registry)));
    }

    List<Route> createManagementRoutes() {
        return List.of(
                Route.define(PUT, "/v1/cluster/members/{replicaId}", "Add a replica, or change its address")
                        .setAccess(Access.ADMINISTRATOR)
                        .acceptJson(MemberAddress.class)
                        .replyWith(ReplicaStatus.class, this::addMember),
                Route.define(DELETE, "/v1/cluster/members/{replicaId}", "Remove a replica other than the leader")
                        .setAccess(Access.ADMINISTRATOR)
                        .replyWith(
                                ReplicaStatus.class,
                                exchange -> getStatusAfter(context.bindService(exchange)
                                        .removeMember(exchange.getUser().name(), exchange.getParameter("replicaId")))),
                Route.define(POST, "/v1/cluster/leadership-transfer", "Move leadership to another replica")
                        .setAccess(Access.ADMINISTRATOR)
                        .addQueryParameter(
                                "target", "The id of the new leader. Default: the most up-to-date ready voter.")
                        .replyWith(
                                ReplicaStatus.class,
                                exchange -> getStatusAfter(context.bindService(exchange)
                                        .transferLeadership(exchange.findParameter("target")))),
                Route.define(GET, "/v1/backup", "Download a backup of the state and the decision archive")
                        .setAccess(Access.ADMINISTRATOR)
                        .replyWithMedia(List.of(GZIP), this::downloadBackup));
    }

    private CompletableFuture<?> downloadBackup(Exchange exchange) {
        return context.downloads().streamResponse(exchange, GZIP, service::createBackup, Backup::writeTo);
    }

    private CompletableFuture<Content> createProfile(Exchange exchange) {
        long cursor = requireNonNullElse(exchange.parseParameter("after", "a cursor", Long::parseLong), 0L);
        boolean isLeader = service.getStatus().role() == ReplicationStatus.Role.LEADER;
        return supplyAsync(() -> Content.encodeJson(profiler.createProfile(cursor, isLeader)), context.workers());
    }

    private CompletableFuture<Content> checkReadiness() {
        ReplicaStatus status = service.getStatus();
        if (!status.ready()) {
            throw new ProblemException(503, status.detail());
        }
        return replyWithText("ready");
    }

    private CompletableFuture<Content> scrapeMetrics(PrometheusMeterRegistry registry) {
        return supplyAsync(() -> new Content(PROMETHEUS_TEXT, Buffer.buffer(registry.scrape())), context.workers());
    }

    private CompletableFuture<ReplicaStatus> addMember(Exchange exchange) {
        MemberAddress member = exchange.bindBody(MemberAddress.class);
        try {
            Addresses.parse(member.address());
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(String.valueOf(e.getMessage()), e);
        }
        return getStatusAfter(context.bindService(exchange)
                .addMember(exchange.getUser().name(), member.replicaId(), member.address()));
    }

    private CompletableFuture<ReplicaStatus> getStatusAfter(CompletableFuture<Void> operation) {
        return operation.thenApply(ignored -> service.getStatus());
    }

    private static CompletableFuture<Content> replyWithText(String line) {
        return completedFuture(new Content(PLAIN_TEXT, Buffer.buffer(line + "\n")));
    }
}
