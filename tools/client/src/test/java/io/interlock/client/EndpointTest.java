package io.interlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EndpointTest {
    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            .setEventLoopPoolSize(1)
            .setAddressResolverOptions(
                    new AddressResolverOptions().setHostsValue(Buffer.buffer("127.0.0.1 replica.test"))));
    private boolean isNameServerDown;

    @AfterEach
    void closeVertx() {
        vertx.close().await();
    }

    @Test
    void reconnectsToTheLastAddressWhileLookupsFail() {
        int port = vertx.createHttpServer()
                .requestHandler(
                        request -> request.response().end(request.authority().host()))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        Endpoint endpoint =
                new Endpoint(createClient(), URI.create("http://replica.test:" + port), new DeadlineClock());
        assertThat(requestHost(endpoint)).isEqualTo("replica.test");

        isNameServerDown = true;

        assertThat(Stream.generate(() -> requestHost(endpoint)).limit(3))
                .containsExactly("", "replica.test", "replica.test");
    }

    /** Injects the failed lookup, because Vert.x caches a resolved origin for longer than a test may wait. */
    private HttpClient createClient() {
        HttpClient client = vertx.createHttpClient(new HttpClientOptions().setKeepAlive(false));
        return (HttpClient) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {HttpClient.class}, (proxy, method, arguments) -> {
                    RequestOptions options = (RequestOptions) arguments[0];
                    return isNameServerDown && options.getServer() == null
                            ? Future.failedFuture(new UnknownHostException(options.getHost()))
                            : client.request(options);
                });
    }

    /** Returns the host that the server saw, or an empty text after a failure. */
    private static String requestHost(Endpoint endpoint) {
        ApiCall call =
                new ApiCall(HttpMethod.GET, "/", "token", "text/plain", Buffer.buffer(), ApiCall.RetryPolicy.HEDGED);
        return endpoint.openRequest(call, 0)
                .compose(request -> request.send().compose(HttpClientResponse::body))
                .map(Buffer::toString)
                .otherwise("")
                .await();
    }
}
