package io.interlock.server.http.routes;

import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Submission;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.ReplicaService;
import io.interlock.replica.ReplicaService.Consistency;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;

/** What the routes share: the replica, worker threads for parsing and encoding, and the ways to read and write state. */
record RouteContext(ReplicaService service, Executor workers, Downloads downloads) {
    /** Completes {@code route} as one that binds a {@code requestType} and returns its committed reply. */
    Route defineLoggedRequest(Route.Builder route, Class<? extends Request> requestType, Class<?> replyType) {
        return route.addQueryParameter("requestId", "The idempotency key, as an alternative to the field in the body.")
                .acceptJson(requestType)
                .replyWith(replyType, exchange -> submitRequest(exchange, bindRequest(exchange, requestType)));
    }

    private static Request bindRequest(Exchange exchange, Class<? extends Request> requestType) {
        Request request = exchange.bindBody(requestType);
        return request.requestId() != null
                ? request
                : exchange.bindBody(requestType, Map.of("requestId", generateRequestId()));
    }

    /** Returns a key for a request that has none, so that this replica can repeat it at the next leader. */
    static String generateRequestId() {
        return UUID.randomUUID().toString();
    }

    CompletableFuture<Resource> submitRequest(Exchange exchange, Request request) {
        return service.submitRequest(new Submission(exchange.getUser().name(), request));
    }

    /** Runs a short {@code query} with an immutable result on the state thread. */
    CompletableFuture<Content> readState(Function<InterlockState, ?> query) {
        return service.queryState(Consistency.LINEARIZABLE, query).thenApplyAsync(Content::encodeJson, workers);
    }

    /** Runs a long {@code query} on a copy of the state. */
    CompletableFuture<Content> readStateCopy(Function<InterlockState, ?> query) {
        return service.queryStateCopy(Consistency.LINEARIZABLE, query.andThen(Content::encodeJson));
    }

    /** Runs {@code query} on a worker, with the active model and its hash. */
    CompletableFuture<Content> readModel(BiFunction<GridModel, String, ?> query) {
        return service.queryState(
                        Consistency.LINEARIZABLE,
                        state -> Map.entry(
                                state.getModel(), state.getEncodedModel().hash()))
                .thenApplyAsync(active -> Content.encodeJson(query.apply(active.getKey(), active.getValue())), workers);
    }
}
