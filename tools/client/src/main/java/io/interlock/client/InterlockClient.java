package io.interlock.client;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * An asynchronous, thread-safe client of a cluster, with one HTTP/2 connection to each replica. It prefers the leader,
 * and repeats an unanswered request on another replica with the same {@code requestId}.
 *
 * <p>Futures complete on the client's only I/O thread, so their callbacks must not block. They fail with
 * {@link ApiException}.
 */
public final class InterlockClient implements AutoCloseable {
    /** Below a replica's stream limit, because calls that queue for a stream time out before they are sent. */
    private static final int MAX_PENDING_CALLS = 4_000;

    private static final int CONNECTION_WINDOW_BYTES = 16 << 20;
    private static final long PROBE_INTERVAL_MS = 500;

    private final ClientSettings settings;
    private final Vertx vertx;
    private final Context context;
    private final List<Endpoint> endpoints;
    private final Map<Endpoint, DeferredCopies> deferredCopies = new HashMap<>();
    private final RetryBudget budget = new RetryBudget();
    private final Set<PendingCall<?>> pendingCalls = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    private InterlockClient(ClientSettings settings) {
        this.settings = settings;
        List<URI> urls = settings.urls().stream().map(Endpoint::parseUrl).toList();
        HttpClientOptions options = createHttpOptions(settings);
        vertx = ClientVertx.createInstance();
        context = vertx.getOrCreateContext();
        HttpClient httpClient = vertx.httpClientBuilder()
                .with(options)
                .with(new PoolOptions().setMaxWaitQueueSize(MAX_PENDING_CALLS))
                // The requests on a broken connection fail too. Without a handler, Vert.x would also log the error.
                .withConnectHandler(connection -> connection.exceptionHandler(error -> {}))
                .build();
        DeadlineClock clock = new DeadlineClock();
        endpoints =
                urls.stream().map(url -> new Endpoint(httpClient, url, clock)).toList();
        endpoints.forEach(endpoint ->
                deferredCopies.put(endpoint, new DeferredCopies(vertx, endpoint, settings.getCopyDelayMs())));
        context.runOnContext(ignored -> vertx.setPeriodic(0, PROBE_INTERVAL_MS, id -> checkHealth()));
    }

    /** Returns at once; connections are opened in the background. */
    public static InterlockClient connect(ClientSettings settings) {
        return new InterlockClient(settings);
    }

    public static InterlockClient connect(ClusterFile cluster) {
        return connect(ClientSettings.of(cluster));
    }

    /** Returns the API for the user of {@code token}. Sessions are cheap and share this client's connections. */
    public Session openSession(String token) {
        return new Session(new Caller(this, token));
    }

    /** Fails all pending calls and closes the connections. */
    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        // After this task, nothing on the event loop uses the HTTP client.
        CompletableFuture.runAsync(this::failPendingCalls, task -> context.runOnContext(ignored -> task.run()))
                .join();
        vertx.close().toCompletionStage().toCompletableFuture().join();
    }

    <T> CompletableFuture<T> executeCall(ApiCall call, Function<HttpClientResponse, Future<T>> bodyReader) {
        if (pendingCalls.size() >= MAX_PENDING_CALLS) {
            return CompletableFuture.failedFuture(new ApiException(
                    ApiException.OVERLOADED, "the client has " + MAX_PENDING_CALLS + " pending calls"));
        }
        PendingCall<T> pending =
                new PendingCall<>(vertx, settings, endpoints, deferredCopies, budget, call, bodyReader);
        CompletableFuture<T> result = pending.getResult();
        pendingCalls.add(pending);
        if (isClosed) {
            result.completeExceptionally(createClosedError());
        } else {
            context.runOnContext(ignored -> pending.startCall());
        }
        return result.whenComplete((value, error) -> pendingCalls.remove(pending));
    }

    private void checkHealth() {
        budget.recordElapsedTime(PROBE_INTERVAL_MS);
        if (!isClosed) {
            endpoints.forEach(Endpoint::checkHealth);
        }
    }

    private void failPendingCalls() {
        pendingCalls.forEach(pending -> pending.getResult().completeExceptionally(createClosedError()));
    }

    private static ApiException createClosedError() {
        return new ApiException(ApiException.UNAVAILABLE, "the client is closed");
    }

    private static HttpClientOptions createHttpOptions(ClientSettings settings) {
        HttpClientOptions options = new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setHttp2ConnectionWindowSize(CONNECTION_WINDOW_BYTES)
                .setUseAlpn(true)
                .setConnectTimeout(1000);
        if (settings.urls().stream().anyMatch(url -> url.strip().startsWith("https:"))
                && OpenSSLEngineOptions.isAvailable()) {
            // BoringSSL, as on the cluster links.
            options.setSslEngineOptions(new OpenSSLEngineOptions());
        }
        return settings.applyTrust(options);
    }
}
