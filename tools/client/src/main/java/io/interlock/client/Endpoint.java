package io.interlock.client;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.protocol.http.LogTime;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One replica and what its responses say about its health. Confined to the client's event loop. */
final class Endpoint {
    private static final long CONNECT_TIMEOUT_MS = 3000;
    private static final int MAX_SILENT_CHECKS = 6;

    /** Keeps the streams of a replica that has stopped answering free for requests. */
    private static final int MAX_PENDING_COPIES = 512;

    private final HttpClient httpClient;
    private final URI url;
    private final DeadlineClock clock;
    private @Nullable HttpConnection connection;

    /** The IP address of the last connection. After each failed attempt, the next alternates between it and the name. */
    private @Nullable String lastAddress;

    private boolean usesLastAddress;
    private int silentCheckCount;
    private int pendingCopyCount;
    private boolean isLeader;
    private boolean isHealthy = true;
    private boolean hasResponded;
    private Future<?> probe = Future.succeededFuture();
    private long lastResponseNs = System.nanoTime();

    Endpoint(HttpClient httpClient, URI url, DeadlineClock clock) {
        this.clock = clock;
        this.httpClient = httpClient;
        this.url = url;
    }

    static URI parseUrl(String text) {
        try {
            URI url = new URI(text.strip());
            if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
                throw new URISyntaxException(text, "missing scheme or host");
            }
            return url;
        } catch (URISyntaxException e) {
            throw new InvalidInputException("replica URL \"" + text + "\" is not http(s)://host:port", e);
        }
    }

    /**
     * Opens an attempt of {@code call}. A logged one has no effect after {@code expiryNs}. Its deadline needs the log time, so
     * the client's first call waits for a response of this replica.
     */
    Future<HttpClientRequest> openRequest(ApiCall call, long expiryNs) {
        if (call.retryPolicy() != ApiCall.RetryPolicy.COPIED) {
            return openRequest(call);
        }
        Future<HttpClientRequest> opened = hasResponded || clock.hasTime()
                ? openRequest(call)
                : startProbe().compose(response -> openRequest(call));
        return opened.map(request -> {
            LogTime deadline = clock.findDeadline(expiryNs);
            return deadline == null ? request : request.putHeader(ApiHeaders.DEADLINE, deadline.formatHeader());
        });
    }

    /** The request has no timeout of its own: resetting streams in bulk makes a server close the connection. */
    private Future<HttpClientRequest> openRequest(ApiCall call) {
        return openStream(createOptions(call.uri())
                .setMethod(call.method())
                .putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + call.token())
                .putHeader(HttpHeaders.CONTENT_TYPE, call.contentType()));
    }

    /** Sends {@code call} with the header {@link ApiHeaders#COPY}. */
    Future<HttpClientResponse> sendCopy(ApiCall call, long expiryNs) {
        pendingCopyCount++;
        return openRequest(call, expiryNs)
                .compose(request -> request.putHeader(ApiHeaders.COPY, "1").send(call.body()))
                .andThen(outcome -> pendingCopyCount--);
    }

    boolean acceptsCopy() {
        return isHealthy && pendingCopyCount < MAX_PENDING_COPIES;
    }

    /**
     * Requests the readiness endpoint, which also keeps a connection open for a failover. Closes a silent connection,
     * because after a partition TCP's retransmission backoff would stall it for many seconds.
     */
    void checkHealth() {
        if (probe.isComplete()) {
            startProbe();
        } else if (connection != null && ++silentCheckCount >= MAX_SILENT_CHECKS) {
            connection.close();
            connection = null;
            silentCheckCount = 0;
        }
    }

    /** Returns the pending request of the readiness endpoint, or a new one. */
    private Future<?> startProbe() {
        if (probe.isComplete()) {
            probe = openStream(createOptions("/health/ready"))
                    .compose(HttpClientRequest::send)
                    .andThen(result -> {
                        if (result.succeeded()) {
                            recordResponse(result.result());
                        } else {
                            recordFailure();
                        }
                    });
        }
        return probe;
    }

    private Future<HttpClientRequest> openStream(RequestOptions options) {
        boolean dialsLastAddress = usesLastAddress;
        if (dialsLastAddress) {
            options.setServer(SocketAddress.inetSocketAddress(options.getPort(), lastAddress));
        }
        Future<HttpClientRequest> opened = httpClient.request(options).andThen(result -> {
            if (result.failed()) {
                usesLastAddress = !dialsLastAddress && lastAddress != null && !lastAddress.equals(url.getHost());
            }
        });
        return opened.map(request -> {
            if (!request.connection().equals(connection)) {
                connection = request.connection();
                lastAddress = connection.remoteAddress().hostAddress();
            }
            // The response's future fails with the same error. Without a handler, Vert.x would also log it.
            return request.exceptionHandler(error -> {});
        });
    }

    void recordResponse(HttpClientResponse response) {
        lastResponseNs = System.nanoTime();
        hasResponded = true;
        String logTime = response.getHeader(ApiHeaders.LOG_TIME);
        if (logTime != null) {
            clock.recordTime(LogTime.parseHeader(ApiHeaders.LOG_TIME, logTime), lastResponseNs);
        }
        silentCheckCount = 0;
        isHealthy = response.statusCode() != ApiException.UNAVAILABLE;
        isLeader = "LEADER".equals(response.getHeader(ApiHeaders.ROLE));
    }

    void recordFailure() {
        isHealthy = false;
    }

    boolean isHealthyLeader() {
        return isHealthy && isLeader;
    }

    /** Records that another replica has responded as the leader. A paused leader cannot report its own replacement. */
    void recordOtherLeader() {
        isLeader = false;
    }

    boolean hasRespondedWithin(long intervalMs) {
        return System.nanoTime() - lastResponseNs < TimeUnit.MILLISECONDS.toNanos(intervalMs);
    }

    /** Returns 0 for a healthy leader, 1 for another healthy replica, and 2 otherwise. */
    int getRank() {
        if (!isHealthy) {
            return 2;
        }
        return isLeader ? 0 : 1;
    }

    ApiException describeFailure(Throwable cause) {
        return new ApiException(ApiException.UNAVAILABLE, url + ": " + cause.getMessage());
    }

    private RequestOptions createOptions(String uri) {
        boolean isHttps = url.getScheme().equals("https");
        int defaultPort = isHttps ? 443 : 80;
        return new RequestOptions()
                .setSsl(isHttps)
                .setHost(url.getHost())
                .setPort(url.getPort() < 0 ? defaultPort : url.getPort())
                .setURI(uri)
                .setConnectTimeout(CONNECT_TIMEOUT_MS);
    }
}
