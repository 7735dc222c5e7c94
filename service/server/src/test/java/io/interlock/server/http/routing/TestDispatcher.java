package io.interlock.server.http.routing;

import io.interlock.core.api.Role;
import io.interlock.core.api.User;
import io.interlock.protocol.http.LogTime;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves routes through a {@link RequestDispatcher}. Each user's token is the user's name. */
final class TestDispatcher implements AutoCloseable {
    final Set<String> revokedTokens = ConcurrentHashMap.newKeySet();
    final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    final AtomicInteger authenticationCount = new AtomicInteger();
    private final Vertx vertx = Vertx.vertx();
    private final HttpClientAgent client;
    private final int port;

    TestDispatcher(Route... routes) {
        port = vertx.createHttpServer(new HttpServerOptions()
                        .setInitialSettings(new Http2Settings()
                                .setMaxConcurrentStreams(100_000)
                                .setMaxHeaderListSize(32 << 10)))
                .requestHandler(new RequestDispatcher(
                        List.of(routes),
                        (token, access) -> authenticateToken(token),
                        () -> "LEADER",
                        () -> new LogTime(1, 0),
                        registry))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        client = vertx.createHttpClient(createClientOptions());
    }

    HttpClientRequest createRequest(HttpMethod method, String path, String token) {
        return client.request(method, path).await().putHeader("Authorization", "Bearer " + token);
    }

    /** Returns an HTTP/2 client with one connection, whose flow control admits no response body. */
    HttpClientAgent createStalledClient() {
        return vertx.createHttpClient(
                createClientOptions().setInitialSettings(new Http2Settings().setInitialWindowSize(0)));
    }

    private HttpClientOptions createClientOptions() {
        return new HttpClientOptions()
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false)
                .setDefaultHost("127.0.0.1")
                .setDefaultPort(port);
    }

    private CompletableFuture<Authentication> authenticateToken(String token) {
        boolean isRevoked = revokedTokens.contains(token);
        authenticationCount.incrementAndGet();
        return isRevoked
                ? CompletableFuture.failedFuture(new ProblemException(401, "revoked"))
                : CompletableFuture.completedFuture(new Authentication(
                        new User(token, List.of(Role.OPERATOR), true, List.of(), false), null, null));
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
