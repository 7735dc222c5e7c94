package io.interlock.server.http.events;

import static java.util.Objects.requireNonNullElse;

import io.interlock.server.http.routing.Exchange;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One open event stream, and how far it has been served. */
final class Subscriber {
    final long startNs = System.nanoTime();
    final HttpServerResponse response;
    final Set<EventType> types;
    final String station;
    long incarnation;
    long cursor;
    long lastRound = -1;
    volatile boolean isWritePending;
    private final Supplier<CompletableFuture<?>> authorizer;
    private CompletableFuture<?> authorization;

    Subscriber(Exchange exchange) {
        String expected = "a list of " + Arrays.toString(EventType.values()).toLowerCase(Locale.ROOT);
        types = requireNonNullElse(
                exchange.parseParameter("types", expected, EventType::parseList), EventType.getDefaults());
        if (exchange.findParameter("station") != null) {
            types.add(EventType.STATION);
        }
        station = types.contains(EventType.STATION) ? exchange.getParameter("station") : "";
        response = exchange.request().response();
        authorizer = exchange.authorizer();
        authorization = authorizer.get();
    }

    /** Returns whether the token is known to be valid now, without waiting. Ends the stream if it is invalid. */
    boolean checkAuthorization() {
        if (!authorization.isDone()) {
            return false;
        }
        // The result of an earlier round may precede a revocation.
        if (!authorization.isCompletedExceptionally()) {
            authorization = authorizer.get();
        }
        if (!authorization.isDone()) {
            return false;
        }
        if (authorization.isCompletedExceptionally()) {
            response.end();
            return false;
        }
        return true;
    }

    Future<Void> writeEvents(Buffer events) {
        isWritePending = true;
        return response.write(events).andThen(result -> isWritePending = false);
    }
}
