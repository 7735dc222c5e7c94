package io.interlock.client;

import io.interlock.client.ApiCall.RetryPolicy;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Request.OrderRequest;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.schedule.OrderCheck;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.protocol.http.PathSegments;
import io.vertx.core.http.HttpMethod;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One user's requests about stored switching orders. A step is run by a command that names its order. */
public final class SwitchingOrders {
    private final Caller caller;

    SwitchingOrders(Caller caller) {
        this.caller = caller;
    }

    public CompletableFuture<List<SwitchingOrder>> listOrders() {
        return caller.getList("/v1/orders", SwitchingOrder[].class);
    }

    public CompletableFuture<SwitchingOrder> getOrder(String orderId) {
        return caller.getResource(formatPath(orderId), SwitchingOrder.class);
    }

    public CompletableFuture<SwitchingOrder> createOrder(
            String title, List<ScheduleStep> steps, boolean requiresApproval, List<String> waitsFor) {
        List<OrderStep> orderSteps = steps.stream()
                .map(step -> new OrderStep(step.device(), step.action(), step.synchronize(), step.note()))
                .toList();
        return caller.postJson(
                "/v1/orders",
                new OrderRequest.CreateOrder(caller.createRequestId(), title, orderSteps, requiresApproval, waitsFor),
                SwitchingOrder.class);
    }

    public CompletableFuture<SwitchingOrder> approveOrder(String orderId) {
        return caller.sendAction(HttpMethod.POST, formatPath(orderId) + "/approve", SwitchingOrder.class);
    }

    public CompletableFuture<SwitchingOrder> startOrder(String orderId, boolean acceptsPartialAuthority) {
        return caller.postJson(
                formatPath(orderId) + "/start",
                new OrderRequest.StartOrder(caller.createRequestId(), orderId, acceptsPartialAuthority),
                SwitchingOrder.class);
    }

    public CompletableFuture<SwitchingOrder> handOverOrder(
            String orderId, String operator, boolean acceptsPartialAuthority) {
        return caller.postJson(
                formatPath(orderId) + "/handover",
                new OrderRequest.HandOverOrder(caller.createRequestId(), orderId, operator, acceptsPartialAuthority),
                SwitchingOrder.class);
    }

    public CompletableFuture<SwitchingOrder> cancelOrder(String orderId) {
        return caller.sendAction(HttpMethod.DELETE, formatPath(orderId), SwitchingOrder.class);
    }

    /** Cancels an order with a {@code reason}, which also lets a user who could approve it reject it. */
    public CompletableFuture<SwitchingOrder> cancelOrder(String orderId, String reason) {
        return caller.sendJson(
                HttpMethod.DELETE,
                formatPath(orderId),
                new OrderRequest.CancelOrder(caller.createRequestId(), orderId, reason),
                RetryPolicy.HEDGED,
                SwitchingOrder.class);
    }

    public CompletableFuture<SwitchingOrder> resumeOrder(String orderId, String justification) {
        return caller.postJson(
                formatPath(orderId) + "/resume",
                new OrderRequest.ResumeOrder(caller.createRequestId(), orderId, justification),
                SwitchingOrder.class);
    }

    public CompletableFuture<OrderCheck> checkOrder(String orderId) {
        return caller.getLargeResource(formatPath(orderId) + "/check", OrderCheck.class);
    }

    public CompletableFuture<Plan> reverseOrder(String orderId) {
        return caller.getLargeResource(formatPath(orderId) + "/reversal", Plan.class);
    }

    public CompletableFuture<Void> exportOrder(String orderId, OutputStream output) {
        return caller.downloadTo(formatPath(orderId) + "/export", output);
    }

    private static String formatPath(String orderId) {
        return "/v1/orders/" + PathSegments.encodeSegment(orderId);
    }
}
