package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.core.api.OrderStep;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.planning.ScheduleReverser;
import io.interlock.core.schedule.OrderCheck;
import io.interlock.core.schedule.Plan;
import io.interlock.core.schedule.Schedule;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stored switching orders. */
final class OrderRoutes {
    private final RouteContext context;

    OrderRoutes(RouteContext context) {
        this.context = context;
    }

    List<Route> createRoutes() {
        return List.of(
                Route.define(
                                GET,
                                "/v1/orders",
                                "List the active and the last 1,000 ended switching orders, without their steps")
                        .replyWithList(
                                SwitchingOrder.class,
                                exchange -> context.readState(
                                        exchange,
                                        state -> state.getOrders().getOrders().stream()
                                                .map(SwitchingOrder::withoutSteps)
                                                .toList())),
                Route.define(POST, "/v1/orders", "Store a switching order")
                        .acceptBody(OrderRequest.CreateOrder.class, ScheduleFiles.MAX_BYTES, ApiHeaders.JSON)
                        .replyWith(
                                SwitchingOrder.class,
                                exchange -> CompletableFuture.supplyAsync(
                                                () -> RouteContext.bindRequest(
                                                        exchange, OrderRequest.CreateOrder.class),
                                                context.workers())
                                        .thenCompose(request -> context.submitRequest(exchange, request))),
                Route.define(GET, "/v1/orders/{orderId}", "Get an active or ended order with its steps")
                        .replyWith(
                                SwitchingOrder.class,
                                exchange -> readOrder(exchange).thenApplyAsync(Content::encodeJson, context.workers())),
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
                                                state -> ScheduleReverser.reverseSchedule(
                                                        state, selectReversibleSteps(order))))),
                Route.define(
                                GET,
                                "/v1/orders/{orderId}/export",
                                "Export an order with its progress, as a schedule in CSV")
                        .replyWithMedia(
                                List.of(ApiHeaders.CSV),
                                exchange ->
                                        readOrder(exchange).thenApplyAsync(OrderRoutes::formatCsv, context.workers())),
                defineRequest(POST, "/approve", "Approve another user's order", OrderRequest.ApproveOrder.class),
                defineRequest(POST, "/start", "Become the operator of an order", OrderRequest.StartOrder.class),
                defineRequest(POST, "/handover", "Pass an order to another operator", OrderRequest.HandOverOrder.class),
                defineRequest(
                        DELETE, "", "Cancel an order and those that wait for it", OrderRequest.CancelOrder.class));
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
                        .orElseGet(() -> context.service()
                                .queryArchive(
                                        user,
                                        archive -> Optional.ofNullable(archive.findResource(SwitchingOrder.class, id))
                                                .orElseThrow(() -> RejectedException.createNotFound("order", id)))));
    }

    private CompletableFuture<Content> checkOrder(Exchange exchange) {
        String id = exchange.getParameter("orderId");
        return context.readState(exchange, QueryClass.STUDY, state -> {
            SwitchingOrder order = state.getOrders().findOrder(id);
            if (order == null || order.state() == SwitchingOrder.State.CANCELLED) {
                throw RejectedException.createNotFound("active order", id);
            }
            return OrderCheck.checkOrder(state, order, exchange.getUser());
        });
    }

    /** Returns all steps of an order that has yet to start, and otherwise those that moved their device. */
    private static Schedule selectReversibleSteps(SwitchingOrder order) {
        if (order.operator() == null && order.state().isActive()) {
            return Schedule.of(order.steps());
        }
        List<OrderStep> steps = order.steps().stream()
                .filter(step -> step.completion() != null && step.completion().moved())
                .toList();
        if (steps.isEmpty()) {
            throw RejectedException.createConflict("Order " + order.id() + " has moved no device");
        }
        return Schedule.of(steps);
    }

    private static Content formatCsv(SwitchingOrder order) {
        Buffer csv = Buffer.buffer(
                CsvRows.formatRow("step", "device", "action", "synchronize", "note", "completed_at", "moved_by"));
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
                    completion == null ? null : completion.user()));
        }
        return new Content(ApiHeaders.CSV, csv);
    }
}
