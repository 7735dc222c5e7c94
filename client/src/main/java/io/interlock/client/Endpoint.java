package io.interlock.client;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.http.ApiHeaders;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.concurrent.TimeUnit;

/** One replica and what its responses say about its health. Confined to the client's event loop. */
final class Endpoint {
    private static final long CONNECT_TIMEOUT_MS = 3000;
    private static final long PROBE_TIMEOUT_MS = 3000;

    private final HttpClient httpClient;
    private final URI url;
    private boolean isLeader;
    private boolean isHealthy = true;
    private boolean isProbePending;
    private long lastResponseNs = System.nanoTime();

    Endpoint(HttpClient httpClient, URI url) {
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

    Future<HttpClientRequest> openRequest(ApiCall call, long responseTimeoutMs) {
        return httpClient.request(createOptions(call.uri(), responseTimeoutMs)
                .setMethod(call.method())
                .putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + call.token())
                .putHeader(HttpHeaders.CONTENT_TYPE, call.contentType()));
    }

    /** Requests the readiness endpoint. This also keeps a connection open, so that a failover needs no handshake. */
    void sendProbe() {
        if (isProbePending) {
            return;
        }
        isProbePending = true;
        httpClient
                .request(createOptions("/health/ready", PROBE_TIMEOUT_MS))
                // After a partition, TCP's retransmission backoff would stall the old connection for many seconds.
                .compose(request ->
                        request.send().onFailure(error -> request.connection().close()))
                .onComplete(result -> {
                    isProbePending = false;
                    if (result.succeeded()) {
                        recordResponse(result.result());
                    } else {
                        recordFailure();
                    }
                });
    }

    void recordResponse(HttpClientResponse response) {
        lastResponseNs = System.nanoTime();
        isHealthy = response.statusCode() != ApiException.UNAVAILABLE;
        isLeader = "LEADER".equals(response.getHeader(ApiHeaders.ROLE));
    }

    void recordFailure() {
        isHealthy = false;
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

    private RequestOptions createOptions(String uri, long responseTimeoutMs) {
        boolean isHttps = url.getScheme().equals("https");
        int defaultPort = isHttps ? 443 : 80;
        return new RequestOptions()
                .setSsl(isHttps)
                .setHost(url.getHost())
                .setPort(url.getPort() < 0 ? defaultPort : url.getPort())
                .setURI(uri)
                .setConnectTimeout(CONNECT_TIMEOUT_MS)
                .setIdleTimeout(responseTimeoutMs);
    }
}
