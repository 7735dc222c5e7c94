package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.GET;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.interlock.core.api.RejectedException;
import io.interlock.server.http.routing.Content;
import io.interlock.server.http.routing.Exchange;
import io.interlock.server.http.routing.Route;
import io.interlock.server.http.routing.Route.Access;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The console's static files, under a content security policy that allows only them and the replicas' APIs. */
final class ConsoleRoutes {
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.([a-z]+)");
    private static final Map<String, String> MEDIA_TYPES = new TreeMap<>(
            Map.of("html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml"));

    private final Map<String, Content> files = new ConcurrentHashMap<>();
    private final Executor workers;
    private final String contentSecurityPolicy;

    ConsoleRoutes(Executor workers, List<String> peerUrls) {
        this.workers = workers;
        contentSecurityPolicy =
                "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none';"
                        + " form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; connect-src 'self' "
                        + String.join(" ", peerUrls);
    }

    List<Route> createRoutes() {
        return List.of(
                Route.define(GET, "/", "Get the control-room console")
                        .setAccess(Access.PUBLIC)
                        .replyWithMedia(List.of("text/html"), exchange -> serveFile(exchange, "index.html")),
                Route.define(GET, "/console/{file}", "Get a script, style sheet or image of the console")
                        .setAccess(Access.PUBLIC)
                        .replyWithMedia(
                                List.copyOf(MEDIA_TYPES.values()),
                                exchange -> serveFile(exchange, exchange.getParameter("file"))));
    }

    private CompletableFuture<Content> serveFile(Exchange exchange, String name) {
        exchange.request().response().putHeader("content-security-policy", contentSecurityPolicy.strip());
        return supplyAsync(() -> files.computeIfAbsent(name, ConsoleRoutes::loadFile), workers);
    }

    private static Content loadFile(String name) {
        Matcher matcher = FILE_NAME.matcher(name);
        String mediaType = matcher.matches() ? MEDIA_TYPES.get(matcher.group(1)) : null;
        if (mediaType != null) {
            try (InputStream input = ConsoleRoutes.class.getResourceAsStream("/console/" + name)) {
                if (input != null) {
                    return new Content(mediaType + "; charset=utf-8", Buffer.buffer(input.readAllBytes()));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        throw RejectedException.createNotFound("console file", name);
    }
}
