package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.archive.Archive;
import io.interlock.core.api.Movement;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.schedule.OrderCheck;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.planning.OrderStudies;
import io.interlock.core.state.order.OrderRules;
import io.interlock.protocol.codec.CsvRows;
import io.interlock.protocol.codec.ScheduleFiles;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.replica.QueryClass;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stored switching orders. */
final class OrderRoutes {
    private final RouteContext context;

    private enum Awaited {
        APPROVAL
    }

    OrderRoutes(RouteContext context) {
        this.context = context;
    }

    List<Route> createRoutes() {
        return List.of(
                Route.define(
                                GET,
                                "/v1/orders",
                                "List the active and the last 1,000 ended switching orders, without their steps")
                        .addQueryParameter(
                                "awaiting",
                                "APPROVAL lists only those that need one, also if their approver has lost authority.")
                        .replyWithList(SwitchingOrder.class, this::listOrders),
                Route.define(POST, "/v1/orders", "Store a switching order")
                        .addQueryParameter("requestId", RouteContext.REQUEST_ID_DESCRIPTION)
                        .acceptBody(OrderRequest.CreateOrder.class, ScheduleFiles.MAX_BYTES, ApiHeaders.JSON)
                        .replyWith(
                                SwitchingOrder.class,
                                exchange -> context.uploads()
                                        .parseBody(
                                                exchange,
                                                () -> RouteContext.bindRequest(
                                                        exchange, OrderRequest.CreateOrder.class))
                                        .thenCompose(request -> context.submitRequest(exchange, request))),
                Route.define(GET, "/v1/orders/{orderId}", "Get an active or ended order with its steps")
                        .replyWith(
                                SwitchingOrder.class,
                                exchange ->
                                        readRecord(exchange).thenApplyAsync(Content::encodeJson, context.workers())),
                Route.define(
                                GET,
                                "/v1/orders/{orderId}/check",
                                "Check the remaining steps of an order on the live state")
                        .replyWith(OrderCheck.class, this::checkOrder),
                Route.define(GET, "/v1/orders/{orderId}/reversal", "Find the steps that undo an order")
                        .replyWith(
                                Plan.class,
                                exchange -> readOrder(exchange)
                                        .thenCompose(order -> context.readState(
                                                exchange,
                                                QueryClass.STUDY,
                                                state -> OrderStudies.reverseOrder(state, order)))),
                Route.define(
                                GET,
                                "/v1/orders/{orderId}/export",
                                "Export an order with its progress, as a schedule in CSV")
                        .replyWithMedia(
                                List.of(ApiHeaders.CSV),
                                exchange ->
                                        readRecord(exchange).thenApplyAsync(OrderRoutes::formatCsv, context.workers())),
                defineRequest(POST, "/approve", "Approve another user's order", OrderRequest.ApproveOrder.class),
                defineRequest(POST, "/start", "Become the operator of an order", OrderRequest.StartOrder.class),
                defineRequest(POST, "/handover", "Pass an order to another operator", OrderRequest.HandOverOrder.class),
                defineRequest(POST, "/resume", "Continue a stopped order", OrderRequest.ResumeOrder.class),
                defineRequest(
                        DELETE,
                        "",
                        "Cancel or reject an order, and cancel those that wait for it",
                        OrderRequest.CancelOrder.class));
    }

    private CompletableFuture<Content> listOrders(Exchange exchange) {
        boolean needsApproval = exchange.parseEnumParameter("awaiting", Awaited.class) == Awaited.APPROVAL;
        return context.readState(
                exchange,
                state -> state.getOrders().getOrders().stream()
                        .filter(order ->
                                !needsApproval || (order.state().isActive() && OrderRules.awaitsApproval(state, order)))
                        .map(SwitchingOrder::withoutSteps)
                        .toList());
    }

    private Route defineRequest(HttpMethod method, String suffix, String summary, Class<? extends OrderRequest> type) {
        return context.defineLoggedRequest(
                Route.define(method, "/v1/orders/{orderId}" + suffix, summary), type, SwitchingOrder.class);
    }

    private CompletableFuture<SwitchingOrder> readOrder(Exchange exchange) {
        String id = exchange.getParameter("orderId");
        String user = exchange.getUser().name();
        return context.service()
                .queryState(
                        user,
                        Consistency.LINEARIZABLE,
                        state -> Optional.ofNullable(state.getOrders().findActiveOrder(id)))
                .thenCompose(active -> active.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> context.service().queryArchive(user, archive -> readEndedOrder(archive, id))));
    }

    /** Also marks the steps whose devices have left their position since the order ended. */
    private CompletableFuture<SwitchingOrder> readRecord(Exchange exchange) {
        return readOrder(exchange)
                .thenCompose(order -> context.service()
                        .queryVersion(
                                exchange.getUser().name(),
                                QueryClass.INTERACTIVE,
                                state -> OrderRules.markDepartures(state, order)));
    }

    private static SwitchingOrder readEndedOrder(Archive archive, String id) {
        SwitchingOrder order = archive.findResource(SwitchingOrder.class, id);
        if (order == null) {
            throw RejectedException.createNotFound("order", id);
        }
        List<OrderStep> steps = order.steps().stream()
                .map(step -> addLateCompletion(archive, step))
                .toList();
        int completedCount = (int)
                steps.stream().takeWhile(step -> step.completion() != null).count();
        return order.withSteps(steps, completedCount);
    }

    /** A command that was in the field when its order was cancelled can still move its device. */
    private static OrderStep addLateCompletion(Archive archive, OrderStep step) {
        Permit permit =
                step.completion() != null || step.permitId() == null ? null : archive.findEndedPermit(step.permitId());
        if (permit == null || permit.state() == PermitState.FAILED) {
            return step;
        }
        Movement movement = archive.findMovementDuring(permit);
        if (movement != null) {
            return step.withCompletion(new OrderStep.Completion(movement.wallTimeMs(), true, movement.user(), false));
        }
        if (permit.state() != PermitState.COMPLETED) {
            return step;
        }
        long wallTimeMs = Objects.requireNonNull(archive.findLastChange(permit.id()))
                .decodeEntry()
                .wallTimeMs();
        return step.withCompletion(new OrderStep.Completion(wallTimeMs, false, null, false));
    }

    private CompletableFuture<Content> checkOrder(Exchange exchange) {
        return readOrder(exchange)
                .thenCompose(earlier -> context.readState(exchange, QueryClass.STUDY, state -> {
                    SwitchingOrder current = state.getOrders().findOrder(earlier.id());
                    SwitchingOrder order = earlier.state().isActive() && current != null ? current : earlier;
                    if (order.state() == SwitchingOrder.State.CANCELLED) {
                        throw RejectedException.createNotFound("active order", order.id());
                    }
                    return OrderStudies.checkOrder(state, order, exchange.getUser());
                }));
    }

    private static Content formatCsv(SwitchingOrder order) {
        Buffer csv = Buffer.buffer(CsvRows.formatRow(
                "step",
                "device",
                "action",
                "synchronize",
                "note",
                "completed_at",
                "moved_by",
                "out_of_turn",
                "interruption"));
        int number = 0;
        for (OrderStep step : order.steps()) {
            OrderStep.Completion completion = step.completion();
            csv.appendString(CsvRows.formatRow(
                    ++number,
                    step.device(),
                    step.action(),
                    step.synchronize() ? "yes" : "",
                    step.note(),
                    completion == null ? null : Instant.ofEpochMilli(completion.wallTimeMs()),
                    completion == null ? null : completion.user(),
                    completion != null && completion.outOfTurn() ? "yes" : "",
                    step.interruption() == null ? null : step.interruption().message()));
        }
        return new Content(ApiHeaders.CSV, csv);
    }
}
