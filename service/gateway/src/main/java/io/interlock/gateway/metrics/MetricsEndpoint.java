package io.interlock.gateway.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.interlock.transport.DescriptorBudget;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;

/** Serves {@code /metrics} in the Prometheus text format, off the event loops. */
public final class MetricsEndpoint implements AutoCloseable {
    static {
        // Without a limit, idle clients could take the file descriptors that the stations need.
        System.getProperties()
                .putIfAbsent(
                        "jdk.httpserver.maxConnections", String.valueOf(DescriptorBudget.HTTP_CONNECTIONS.getLimit()));
    }

    private final HttpServer server;

    public MetricsEndpoint(InetSocketAddress address, PrometheusMeterRegistry registry) {
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot listen on metricsAddress " + address, exception);
        }
        server.createContext("/metrics", exchange -> sendMetrics(exchange, registry));
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    private static void sendMetrics(HttpExchange exchange, PrometheusMeterRegistry registry) throws IOException {
        try (exchange) {
            byte[] body = registry.scrape().getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, hasBody ? body.length : -1);
            if (hasBody) {
                exchange.getResponseBody().write(body);
            }
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
