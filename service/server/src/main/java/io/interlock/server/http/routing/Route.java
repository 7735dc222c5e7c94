package io.interlock.server.http.routing;

import io.interlock.protocol.http.ApiHeaders;
import io.vertx.core.http.HttpMethod;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path a template whose {@code {name}} segments are path parameters
 * @param queryParameters the description of each accepted query parameter, by name
 * @param handler runs on the event loop; yields a {@link Content}, or a record to send as JSON
 */
public record Route(
        HttpMethod method,
        String path,
        String summary,
        Access access,
        Map<String, String> queryParameters,
        @Nullable Body requestBody,
        int maxBodyBytes,
        Body responseBody,
        Function<Exchange, CompletableFuture<?>> handler) {
    public static final int DEFAULT_MAX_BODY_BYTES = 64 << 10;

    /** Who may call a route. The replicated state checks the roles and stations of logged requests itself. */
    public enum Access {
        PUBLIC,
        USER,
        /** A user with a local token. A JWT must not yield a credential that outlives the provider's account. */
        LOCAL_USER,
        /** An administrator with a local token. Whoever controls an OIDC provider could otherwise act as two. */
        ADMINISTRATOR
    }

    /** The media types of a body, and the record type of its JSON form if it has one. */
    public record Body(List<String> mediaTypes, @Nullable Class<?> type, boolean isList) {}

    public static Builder define(HttpMethod method, String path, String summary) {
        return new Builder(method, path, summary);
    }

    /** Load balancers also probe with HEAD and OPTIONS. No browser sends a preflight request for a health route. */
    boolean acceptsMethod(HttpMethod requested) {
        return requested.equals(method)
                || (requested.equals(HttpMethod.HEAD) && method.equals(HttpMethod.GET) && access == Access.PUBLIC)
                || (requested.equals(HttpMethod.OPTIONS) && path.startsWith("/health/"));
    }

    boolean acceptsGzip() {
        return requestBody != null && requestBody.mediaTypes().contains(ApiHeaders.GZIP);
    }

    public List<String> getPathParameters() {
        return Arrays.stream(path.split("/"))
                .filter(segment -> segment.startsWith("{"))
                .map(segment -> segment.substring(1, segment.length() - 1))
                .toList();
    }

    /** Collects the optional parts of a route. */
    public static final class Builder {
        private final HttpMethod method;
        private final String path;
        private final String summary;
        private final Map<String, String> queryParameters = new LinkedHashMap<>();
        private Access access = Access.USER;
        private @Nullable Body requestBody;
        private int maxBodyBytes = DEFAULT_MAX_BODY_BYTES;

        private Builder(HttpMethod method, String path, String summary) {
            this.method = method;
            this.path = path;
            this.summary = summary;
        }

        public Builder setAccess(Access newAccess) {
            access = newAccess;
            return this;
        }

        public Builder addQueryParameter(String name, String description) {
            queryParameters.put(name, description);
            return this;
        }

        public Builder acceptJson(Class<?> type) {
            return acceptBody(type, DEFAULT_MAX_BODY_BYTES, ApiHeaders.JSON);
        }

        public Builder acceptBody(Class<?> type, int maxBytes, String... mediaTypes) {
            requestBody = new Body(List.of(mediaTypes), type, false);
            maxBodyBytes = maxBytes;
            return this;
        }

        public Route replyWith(Class<?> type, Function<Exchange, CompletableFuture<?>> handler) {
            return buildRoute(new Body(List.of(ApiHeaders.JSON), type, false), handler);
        }

        public Route replyWithList(Class<?> elementType, Function<Exchange, CompletableFuture<?>> handler) {
            return buildRoute(new Body(List.of(ApiHeaders.JSON), elementType, true), handler);
        }

        public Route replyWithMedia(List<String> mediaTypes, Function<Exchange, CompletableFuture<?>> handler) {
            return buildRoute(new Body(mediaTypes, null, false), handler);
        }

        private Route buildRoute(Body responseBody, Function<Exchange, CompletableFuture<?>> handler) {
            return new Route(
                    method, path, summary, access, queryParameters, requestBody, maxBodyBytes, responseBody, handler);
        }
    }
}
