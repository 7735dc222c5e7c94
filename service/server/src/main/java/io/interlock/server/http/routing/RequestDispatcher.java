package io.interlock.server.http.routing;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Role;
import io.interlock.core.api.User;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.protocol.http.LogTime;
import io.interlock.protocol.http.Problem;
import io.interlock.server.http.routing.RequestQuota.Reservation;
import io.interlock.server.http.routing.Route.Access;
import io.interlock.server.http.routing.RouteMatcher.Match;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request through routing, authentication, its body and its handler to the response. For a known token,
 * everything but the replica's own work happens on the connection's event loop.
 */
public final class RequestDispatcher implements Handler<HttpServerRequest> {
    private static final String BEARER_PREFIX = "Bearer ";

    private static final String UNREAD_RESPONSES = "Too many bytes of earlier responses are unread";

    private final RouteMatcher router;
    private final BiFunction<String, Access, CompletableFuture<Authentication>> authenticator;
    private final Supplier<String> roleSupplier;
    private final Supplier<LogTime> logTimeSupplier;
    private final HttpMetrics metrics;
    private final BodyReader bodyReader = new BodyReader();
    private final RequestQuota requestQuota = new RequestQuota();
    private final ResponseQuota responseQuota = new ResponseQuota();

    public RequestDispatcher(
            List<Route> routes,
            BiFunction<String, Access, CompletableFuture<Authentication>> authenticator,
            Supplier<String> roleSupplier,
            Supplier<LogTime> logTimeSupplier,
            MeterRegistry registry) {
        this.router = new RouteMatcher(routes);
        this.authenticator = authenticator;
        this.roleSupplier = roleSupplier;
        this.logTimeSupplier = logTimeSupplier;
        this.metrics = new HttpMetrics(registry);
    }

    @Override
    public void handle(HttpServerRequest request) {
        HttpServerResponse response = request.response()
                .putHeader(ApiHeaders.ROLE, roleSupplier.get())
                .putHeader(ApiHeaders.LOG_TIME, logTimeSupplier.get().formatHeader())
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .putHeader("x-content-type-options", "nosniff");
        Reservation reservation = requestQuota.new Reservation(request);
        try {
            String path = requireNonNullElse(request.path(), "");
            if (path.startsWith("/v1/")) {
                // A console calls other replicas. Browsers never add a bearer token by themselves, so any origin is
                // safe.
                response.putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                        .putHeader(
                                HttpHeaders.ACCESS_CONTROL_EXPOSE_HEADERS,
                                ApiHeaders.ROLE + ", " + ApiHeaders.LOG_TIME);
            }
            routeRequest(request, path, reservation);
        } catch (RuntimeException e) {
            sendProblem(request, reservation, e);
        }
    }

    /** Answers a request that is not valid HTTP, or whose request line or header is too long. */
    public static void rejectInvalidRequest(HttpServerRequest request) {
        sendContent(
                request.response(),
                prepareProblem(
                        request.response(),
                        new ProblemException(400, "The request line or header is malformed or too long")));
        request.connection().close();
    }

    private void routeRequest(HttpServerRequest request, String path, Reservation reservation) {
        List<Match> matches = router.findMatches(path);
        if (matches.isEmpty()) {
            throw new ProblemException(404, "There is no route " + path + "; see /openapi.json");
        }
        for (Match match : matches) {
            if (match.route().acceptsMethod(request.method())) {
                executeRoute(request, match.route(), collectParameters(request, match), reservation);
                return;
            }
        }
        String methods =
                matches.stream().map(match -> match.route().method().name()).collect(Collectors.joining(", "));
        request.response().putHeader(HttpHeaders.ALLOW, methods);
        if (!request.method().equals(HttpMethod.OPTIONS)) {
            throw new ProblemException(405, "The methods of " + path + " are " + methods);
        }
        request.response()
                .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_METHODS, methods)
                .putHeader(
                        HttpHeaders.ACCESS_CONTROL_ALLOW_HEADERS,
                        "authorization, content-type, last-event-id, " + ApiHeaders.COPY + ", " + ApiHeaders.DEADLINE)
                .putHeader(HttpHeaders.ACCESS_CONTROL_MAX_AGE, "7200")
                .setStatusCode(204);
        reservation.endResponse(0, 0, request.response()::end);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage sends every failure as a problem document.
    private void executeRoute(
            HttpServerRequest request, Route route, Map<String, String> parameters, Reservation reservation) {
        ExchangeTimer timer = new ExchangeTimer();
        Executor eventLoop = createEventLoopExecutor();
        String header = request.getHeader(HttpHeaders.AUTHORIZATION);
        CompletableFuture<Optional<Authentication>> authorized = authorizeRequest(header, route);
        reservation.admitRequest(
                authorized.isDone() && !authorized.isCompletedExceptionally()
                        ? authorized.join().map(found -> found.user().name()).orElse(null)
                        : null);
        Supplier<CompletableFuture<?>> authorizer = () -> authorizeRequest(header, route);
        request.pause();
        authorized
                .thenComposeAsync(
                        user -> bodyReader.readBody(
                                request,
                                route,
                                identifyClient(request, user),
                                body ->
                                        // A client can delay its body beyond the validity of its token.
                                        (route.method().equals(HttpMethod.GET) ? authorized : authorizer.get())
                                                .thenComposeAsync(
                                                        ignored -> runHandler(
                                                                route,
                                                                new Exchange(
                                                                        request,
                                                                        parameters,
                                                                        user.orElse(null),
                                                                        authorizer,
                                                                        body,
                                                                        timer),
                                                                eventLoop),
                                                        eventLoop)),
                        eventLoop)
                .whenCompleteAsync(
                        (reply, error) -> {
                            HttpServerResponse response = request.response();
                            boolean isCopy = Exchange.isCopy(request);
                            if (isCopy && !response.headWritten()) {
                                // A copy may have waited for the election of this replica.
                                response.putHeader(ApiHeaders.ROLE, roleSupplier.get());
                            }
                            if (error != null) {
                                discardBody(request);
                                sendProblem(request, reservation, error);
                            } else if (response.headWritten() || response.closed()) {
                                reservation.releaseAtClose();
                            } else {
                                sendReply(identifyClient(request, authorized.join()), request, reservation, reply);
                            }
                            if (isCopy) {
                                metrics.recordCopy(response.getStatusCode());
                            } else {
                                metrics.recordResponse(route, response.getStatusCode(), timer.stopTimer(), reply);
                            }
                        },
                        eventLoop);
    }

    /**
     * Checks the credential again after a read, because only the state behind its barrier has every confirmed revocation.
     * The leader checks that of a write, which may revoke its own token.
     */
    private static CompletableFuture<?> runHandler(Route route, Exchange exchange, Executor eventLoop) {
        CompletableFuture<?> result = route.handler().apply(exchange);
        // Relaying a failure captures a stack trace, which must not happen on an overloaded state thread.
        return result.handleAsync(
                        (reply, error) -> error == null
                                ? reply instanceof Content || route.method().equals(HttpMethod.GET)
                                : ProblemException.isRejection(error),
                        eventLoop)
                .thenCompose(isRead -> isRead && !exchange.request().response().headWritten()
                        ? exchange.authorizer().get().thenRun(() -> {})
                        : CompletableFuture.completedFuture(null))
                .thenCompose(ignored -> result);
    }

    private static String identifyClient(HttpServerRequest request, Optional<Authentication> authentication) {
        return authentication
                .map(found -> found.user().name())
                .orElseGet(() -> "address " + request.remoteAddress().hostAddress());
    }

    /** Only a read yields {@link Content}, so unread downloads never withhold the reply to a logged request. */
    private void sendReply(String client, HttpServerRequest request, Reservation reservation, Object reply) {
        Content content = reply instanceof Content encoded ? encoded : Content.encodeJson(reply);
        int byteCount = content.body().length();
        Supplier<Future<Void>> write = () -> sendContent(request.response(), content);
        if (byteCount <= ResponseQuota.UNCOUNTED_BYTES || (!(reply instanceof Content) && reservation.hasCapacity())) {
            reservation.endResponse(byteCount, byteCount, write);
        } else if (!(reply instanceof Content)) {
            sendProblem(
                    request,
                    reservation,
                    new ProblemException(503, UNREAD_RESPONSES + "; repeat the request with the same requestId"));
        } else if (!responseQuota.tryWrite(
                client, request, byteCount, () -> reservation.endResponse(0, byteCount, write))) {
            sendProblem(request, reservation, new ProblemException(429, UNREAD_RESPONSES));
        }
    }

    private CompletableFuture<Optional<Authentication>> authorizeRequest(@Nullable String header, Route route) {
        if (route.access() == Access.PUBLIC) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        if (header == null || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new ProblemException(401, "The header \"Authorization: Bearer TOKEN\" is required");
        }
        return authenticator
                .apply(header.substring(BEARER_PREFIX.length()).strip(), route.access())
                .thenApply(authentication -> {
                    User user = authentication.user();
                    if (route.access() == Access.ADMINISTRATOR && !user.hasRole(Role.ADMINISTRATOR)) {
                        throw new ProblemException(403, "User '" + user.name() + "' lacks the role ADMINISTRATOR");
                    }
                    return Optional.of(authentication);
                });
    }

    /** Rejects unknown and repeated query parameters, so that a mistyped filter is never ignored. */
    private static Map<String, String> collectParameters(HttpServerRequest request, Match match) {
        Map<String, String> parameters = match.pathParameters();
        if (request.query() == null) {
            return parameters;
        }
        Set<String> expected = match.route().queryParameters().keySet();
        try {
            for (Map.Entry<String, String> entry : request.params(true)) {
                if (!expected.contains(entry.getKey()) || parameters.put(entry.getKey(), entry.getValue()) != null) {
                    throw new InvalidInputException("Query parameter \"%s\" is unknown or repeated; expected %s"
                            .formatted(entry.getKey(), expected));
                }
            }
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("The query has invalid percent-encoding", e);
        }
        return parameters;
    }

    /** Returns an executor for the current event loop that runs a task directly when it is already on that thread. */
    private static Executor createEventLoopExecutor() {
        Context context = Vertx.currentContext();
        Thread thread = Thread.currentThread();
        return task -> {
            if (Thread.currentThread().equals(thread)) {
                task.run();
            } else {
                context.runOnContext(ignored -> task.run());
            }
        };
    }

    private static void discardBody(HttpServerRequest request) {
        if (!request.isEnded()) {
            request.resume();
        }
    }

    private void sendProblem(HttpServerRequest request, Reservation reservation, Throwable error) {
        HttpServerResponse response = request.response();
        if (response.closed() || response.headWritten()) {
            if (!response.ended()) {
                // Only an aborted stream tells the client that the download is incomplete.
                ResponseQuota.abortResponse(request);
            }
            reservation.releaseAtClose();
            return;
        }
        Content content = prepareProblem(response, error);
        if (!Exchange.isCopy(request) || response.getStatusCode() != 429) {
            metrics.recordProblem(response.getStatusCode());
        }
        int byteCount = content.body().length();
        reservation.endResponse(byteCount, byteCount, () -> sendContent(response, content));
    }

    /** Sets the status and header of {@code response} for {@code error}, and returns its body. */
    private static Content prepareProblem(HttpServerResponse response, Throwable error) {
        Problem problem = ProblemException.toProblem(error);
        response.setStatusCode(problem.status());
        if (problem.status() == 401) {
            response.putHeader("www-authenticate", "Bearer");
        }
        return new Content(Problem.MEDIA_TYPE, Buffer.buffer(Json.write(problem)));
    }

    private static Future<Void> sendContent(HttpServerResponse response, Content content) {
        return response.putHeader(HttpHeaders.CONTENT_TYPE, content.mediaType()).end(content.body());
    }
}
