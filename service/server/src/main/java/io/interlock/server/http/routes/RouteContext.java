package io.interlock.server.http.routes;

import io.interlock.archive.Archive;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Submission;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.replica.QueryClass;
import io.interlock.replica.ReplicaService;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.ExchangeTimer;
import io.interlock.server.http.routing.Route;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;

/** What the routes share: the replica, worker threads for parsing and encoding, and the ways to read and write state. */
record RouteContext(ReplicaService service, Executor workers, Downloads downloads, UploadParser uploads) {
    static final String REQUEST_ID_DESCRIPTION = "The idempotency key, as an alternative to the field in the body.";

    /** Completes {@code route} as one that binds a {@code requestType} and returns its committed reply. */
    Route defineLoggedRequest(Route.Builder route, Class<? extends Request> requestType, Class<?> replyType) {
        return route.addQueryParameter("requestId", REQUEST_ID_DESCRIPTION)
                .acceptJson(requestType)
                .replyWith(replyType, exchange -> submitRequest(exchange, bindRequest(exchange, requestType)));
    }

    static Request bindRequest(Exchange exchange, Class<? extends Request> requestType) {
        Request request = exchange.bindBody(requestType);
        if (request.requestId() != null) {
            return request;
        }
        if (exchange.isCopy()) {
            throw new InvalidInputException(
                    "A request with the header \"" + ApiHeaders.COPY + "\" needs the requestId of its original");
        }
        return exchange.bindBody(requestType, Map.of("requestId", generateRequestId()));
    }

    /** Returns a key for a request that has none, so that this replica can repeat it at the next leader. */
    static String generateRequestId() {
        return UUID.randomUUID().toString();
    }

    CompletableFuture<Resource> submitRequest(Exchange exchange, Request request) {
        Submission submission = new Submission(exchange.getUser().name(), request);
        if (exchange.isCopy()) {
            return bindService(exchange).submitCopy(submission);
        }
        ExchangeTimer timer = exchange.timer();
        timer.setEndListener(service.getTracer().startTrace(submission, timer.getElapsedNs()));
        return bindService(exchange).submitRequest(submission);
    }

    /** Returns the service for a write of {@code exchange}, whose credential the leader then checks. */
    ReplicaService bindService(Exchange exchange) {
        return service.withCredential(exchange.createCredential());
    }

    /** Runs {@code query}, which takes milliseconds, on a copy of the state. */
    CompletableFuture<Content> readState(Exchange exchange, Function<InterlockState, ?> query) {
        return readState(exchange, QueryClass.INTERACTIVE, query);
    }

    CompletableFuture<Content> readState(Exchange exchange, QueryClass queryClass, Function<InterlockState, ?> query) {
        return service.queryVersion(exchange.getUser().name(), queryClass, query.andThen(Content::encodeJson));
    }

    CompletableFuture<Content> readFilteredState(Exchange exchange, BiFunction<InterlockState, NameFilters, ?> query) {
        return NameFilters.resolveParameters(this, exchange)
                .thenCompose(filters -> readState(exchange, state -> query.apply(state, filters)));
    }

    /** Returns the last value of the resource in the path parameter {@code name + "Id"}, even if it has ended. */
    CompletableFuture<Content> readArchivedResource(Exchange exchange, String name, Class<? extends Resource> type) {
        String id = exchange.getParameter(name + "Id");
        return readArchive(
                exchange,
                archive -> Optional.ofNullable(archive.findResource(type, id))
                        .orElseThrow(() -> RejectedException.createNotFound(name, id)));
    }

    CompletableFuture<Content> readArchive(Exchange exchange, Function<Archive, ?> query) {
        return service.queryArchive(exchange.getUser().name(), query.andThen(Content::encodeJson));
    }
}
