package io.interlock.workload.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.client.ApiException;
import io.interlock.client.ClientSettings;
import io.interlock.protocol.http.ApiHeaders;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The connection of one browser: HTTP/2 to one replica, and to the next one after a failure. Unlike the Java client, it
 * neither prefers the leader nor sends copies, and it parses nothing. Used on one event loop.
 */
final class SimulatedConsole {
    /** A replica sends five heartbeats a second. */
    private static final long STREAM_IDLE_TIMEOUT_MS = 3000;

    private static final long RECONNECT_DELAY_MS = 1000;

    private final Vertx vertx;
    private final HttpClient httpClient;
    private final List<String> urls;
    private final String token;
    private int urlIndex;
    private long lastEventTimeNs = System.nanoTime();
    private long longestSilenceNs;
    private long streamBytes;
    private long streamFailureCount;

    SimulatedConsole(Vertx vertx, ClientSettings settings, int firstUrlIndex, String token) {
        this.vertx = vertx;
        this.token = token;
        urls = settings.urls();
        urlIndex = firstUrlIndex % urls.size();
        HttpClientOptions options = new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setUseAlpn(true);
        // The requests on a broken connection fail too. Without a handler, Vert.x would also log the error.
        httpClient = vertx.httpClientBuilder()
                .with(settings.applyTrust(options))
                .withConnectHandler(connection -> connection.exceptionHandler(error -> {}))
                .build();
    }

    /** Follows the event stream at {@code uri} until the event loop is closed. */
    void followEvents(String uri) {
        int streamUrlIndex = urlIndex;
        sendRequest(uri, null, STREAM_IDLE_TIMEOUT_MS)
                .compose(response -> response.statusCode() == 200
                        ? readStream(response)
                        : response.body().mapEmpty())
                .onComplete(end -> {
                    streamFailureCount++;
                    leaveReplica(streamUrlIndex);
                    vertx.setTimer(RECONNECT_DELAY_MS, timerId -> followEvents(uri));
                });
    }

    /** Returns the final HTTP status. A read that gets no response is repeated at another replica while it has time. */
    Future<Integer> sendRead(String uri, byte @Nullable [] body, long deadlineNs, int retryCount) {
        int readUrlIndex = urlIndex;
        long timeoutMs = NANOSECONDS.toMillis(deadlineNs - System.nanoTime());
        if (timeoutMs <= 0 || retryCount < 0) {
            return Future.succeededFuture(ApiException.UNAVAILABLE);
        }
        return sendRequest(uri, body, timeoutMs)
                .compose(response -> response.body().map(response.statusCode()))
                .recover(error -> {
                    leaveReplica(readUrlIndex);
                    return sendRead(uri, body, deadlineNs, retryCount - 1);
                });
    }

    void resetStreamCounters() {
        longestSilenceNs = 0;
        streamBytes = 0;
        streamFailureCount = 0;
    }

    long getLongestSilenceNs() {
        return Math.max(longestSilenceNs, System.nanoTime() - lastEventTimeNs);
    }

    long getStreamBytes() {
        return streamBytes;
    }

    long getStreamFailureCount() {
        return streamFailureCount;
    }

    private Future<Void> readStream(HttpClientResponse response) {
        long timerId = vertx.setPeriodic(STREAM_IDLE_TIMEOUT_MS, unused -> {
            if (NANOSECONDS.toMillis(System.nanoTime() - lastEventTimeNs) >= STREAM_IDLE_TIMEOUT_MS) {
                response.request().reset();
            }
        });
        return response.exceptionHandler(error -> {})
                .handler(chunk -> {
                    longestSilenceNs = getLongestSilenceNs();
                    lastEventTimeNs = System.nanoTime();
                    streamBytes += chunk.length();
                })
                .end()
                .andThen(end -> vertx.cancelTimer(timerId));
    }

    private void leaveReplica(int failedUrlIndex) {
        if (urlIndex == failedUrlIndex) {
            urlIndex = (urlIndex + 1) % urls.size();
        }
    }

    /** A request with a {@code body} is a POST. */
    private Future<HttpClientResponse> sendRequest(String uri, byte @Nullable [] body, long timeoutMs) {
        RequestOptions options = new RequestOptions()
                .setAbsoluteURI(urls.get(urlIndex) + uri)
                .setMethod(body == null ? HttpMethod.GET : HttpMethod.POST)
                .setTimeout(timeoutMs)
                .putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token)
                .putHeader(HttpHeaders.CONTENT_TYPE, ApiHeaders.JSON);
        return httpClient.request(options).compose(request -> {
            request.exceptionHandler(error -> {});
            return body == null ? request.send() : request.send(Buffer.buffer(body));
        });
    }
}
