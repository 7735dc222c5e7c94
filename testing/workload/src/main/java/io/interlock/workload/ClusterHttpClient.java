package io.interlock.workload;

import io.interlock.client.ClientSettings;
import io.interlock.client.ClientVertx;
import io.interlock.client.ClusterFile;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Sends single HTTP requests, without retries, to processes that have certificates of one cluster. */
public final class ClusterHttpClient implements AutoCloseable {
    /** The simulator confirms each change with its station, so only concurrent requests are fast. */
    public static final int MAX_CONNECTIONS = 200;

    private final Vertx vertx = ClientVertx.createInstance();
    private final Context context = vertx.getOrCreateContext();
    private final HttpClient httpClient;

    public ClusterHttpClient(ClusterFile cluster) {
        HttpClientOptions options = new HttpClientOptions();
        ClientSettings.of(cluster).applyTrust(options);
        // The requests on a broken connection fail too. Without a handler, Vert.x would also log the error.
        httpClient = vertx.httpClientBuilder()
                .with(options)
                .with(new PoolOptions().setHttp1MaxSize(MAX_CONNECTIONS))
                .withConnectHandler(connection -> connection.exceptionHandler(error -> {}))
                .build();
    }

    /** Returns the body of the response. Any status but 200 fails with {@link UncheckedIOException}. */
    public CompletableFuture<byte[]> sendRequest(RequestOptions options, String url, byte[] body) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        options.setAbsoluteURI(url);
        context.runOnContext(unused -> httpClient
                .request(options)
                .compose(request -> request.send(Buffer.buffer(body)).compose(ClusterHttpClient::readResponse))
                .onSuccess(buffer -> reply.complete(buffer.getBytes()))
                .onFailure(error -> reply.completeExceptionally(new UncheckedIOException(
                        "%s %s failed: %s".formatted(options.getMethod(), url, error.getMessage()),
                        new IOException(error)))));
        return reply;
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    private static Future<Buffer> readResponse(HttpClientResponse response) {
        return response.body()
                .compose(body -> response.statusCode() == 200
                        ? Future.succeededFuture(body)
                        : Future.failedFuture(new IOException("HTTP " + response.statusCode() + " " + body)));
    }
}
