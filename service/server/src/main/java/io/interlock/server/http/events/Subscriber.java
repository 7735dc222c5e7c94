package io.interlock.server.http.events;

import static java.util.Objects.requireNonNullElse;

import io.interlock.server.http.routing.Exchange;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.http.HttpServerRequestInternal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One open event stream, and how far it has been served. */
final class Subscriber {
    private static final long MAX_LIVE_LAG_NS = TimeUnit.SECONDS.toNanos(2);

    final long startNs = System.nanoTime();
    final String user;
    final HttpServerRequest request;
    final HttpServerResponse response;
    final Set<EventType> types;
    final String station;
    long incarnation;
    long cursor;
    long lastRound = -1;
    boolean isQueuedForReplay;
    volatile boolean isWritePending;

    private long liveUntilNs = startNs;
    private final Context context;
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
        user = exchange.getUser().name();
        request = exchange.request();
        response = request.response();
        context = ((HttpServerRequestInternal) exchange.request()).context();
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
            endStream();
            return false;
        }
        return true;
    }

    boolean isClosed() {
        return response.closed() || response.ended();
    }

    void markCaughtUp() {
        liveUntilNs = System.nanoTime() + MAX_LIVE_LAG_NS;
    }

    /** Returns whether the stream was at the end of the log recently. Otherwise it replays history. */
    boolean isLive() {
        return System.nanoTime() - liveUntilNs < 0;
    }

    /** Returns whether the client has read everything so far, and lacks a part of {@code publication}. */
    boolean canReceive(Publication publication) {
        return !isWritePending
                && !isClosed()
                && publication.startNs() - startNs >= 0
                && (lastRound != publication.round() || cursor < publication.lastVersion());
    }

    /**
     * Writes {@code parts}, of which the last must not be empty. It uses the connection's thread, because Vert.x fails an
     * assertion if another thread writes while the connection closes.
     */
    Future<Void> writeEvents(List<Buffer> parts) {
        isWritePending = true;
        Promise<Void> promise = Promise.promise();
        context.runOnContext(ignored -> {
            if (isClosed()) {
                promise.fail("the stream is closed");
                return;
            }
            parts.subList(0, parts.size() - 1).stream()
                    .filter(part -> part.length() > 0)
                    .forEach(response::write);
            response.write(parts.getLast()).onComplete(promise);
        });
        return promise.future().andThen(result -> isWritePending = false);
    }

    void endStream() {
        isWritePending = true;
        context.runOnContext(ignored -> {
            if (!isClosed()) {
                response.end();
            }
        });
    }
}
