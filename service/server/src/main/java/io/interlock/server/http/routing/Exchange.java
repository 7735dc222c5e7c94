package io.interlock.server.http.routing;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.User;
import io.interlock.protocol.codec.Gzip;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ApiHeaders;
import io.interlock.protocol.http.LogTime;
import io.interlock.replica.RequestCredential;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated request with its complete body.
 *
 * @param parameters the path and query parameters
 * @param authentication null on a public route
 * @param authorizer checks the credentials again, on the state that this replica has then
 */
public record Exchange(
        HttpServerRequest request,
        Map<String, String> parameters,
        @Nullable Authentication authentication,
        Supplier<CompletableFuture<?>> authorizer,
        Buffer body,
        ExchangeTimer timer) {
    public User getUser() {
        return requireNonNull(authentication).user();
    }

    /** Returns the credential for an operation that is submitted now. */
    public RequestCredential createCredential() {
        RequestCredential credential = requireNonNull(authentication).createCredential();
        String deadline = request.getHeader(ApiHeaders.DEADLINE);
        return deadline == null
                ? credential
                : credential.withDeadline(LogTime.parseHeader(ApiHeaders.DEADLINE, deadline));
    }

    public boolean isCopy() {
        return isCopy(request);
    }

    static boolean isCopy(HttpServerRequest request) {
        return request.headers().contains(ApiHeaders.COPY);
    }

    public @Nullable String findParameter(String name) {
        return parameters.get(name);
    }

    public String getParameter(String name) {
        String value = parameters.get(name);
        if (value == null) {
            throw new InvalidInputException("Parameter \"" + name + "\" is required");
        }
        return value;
    }

    /** Returns null if the parameter is absent. {@code expected} describes the values that {@code parser} accepts. */
    public <T> @Nullable T parseParameter(String name, String expected, Function<String, T> parser) {
        String value = parameters.get(name);
        try {
            return value == null ? null : parser.apply(value);
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw new InvalidInputException(
                    "Parameter \"%s\" is \"%s\", expected %s".formatted(name, value, expected), e);
        }
    }

    /** Returns an RFC 3339 time in Unix milliseconds, or null if the parameter is absent. */
    public @Nullable Long parseTimeParameter(String name) {
        return parseParameter(
                name,
                "a time such as 2027-01-31T08:00:00Z",
                text -> OffsetDateTime.parse(text).toInstant().toEpochMilli());
    }

    public <T extends Enum<T>> @Nullable T parseEnumParameter(String name, Class<T> type) {
        return parseParameter(
                name,
                "one of " + Arrays.toString(type.getEnumConstants()),
                text -> Enum.valueOf(type, text.toUpperCase(Locale.ROOT)));
    }

    /** Returns the constants in a comma-separated list, or null if the parameter is absent. */
    public <T extends Enum<T>> @Nullable Set<T> parseEnumListParameter(String name, Class<T> type) {
        return parseParameter(
                name,
                "a list of " + Arrays.toString(type.getEnumConstants()),
                text -> Arrays.stream(text.split(",", -1))
                        .map(constant -> Enum.valueOf(type, constant.strip().toUpperCase(Locale.ROOT)))
                        .collect(Collectors.toSet()));
    }

    /** Returns the body, expanded to at most {@code maxBytes} if its media type or content encoding is gzip. */
    public byte[] expandBody(int maxBytes) {
        if (!request.headers().contains(HttpHeaders.CONTENT_ENCODING, "gzip", true)
                && !request.headers().contains(HttpHeaders.CONTENT_TYPE, ApiHeaders.GZIP, true)) {
            return body.getBytes();
        }
        byte[] content = Gzip.expand(body.getBytes(), maxBytes);
        if (content == null) {
            throw new ProblemException(413, "The body expands to more than " + maxBytes + " bytes");
        }
        return content;
    }

    /** Binds the JSON body, with the path and query parameters as further fields, to {@code type}. */
    public <T> T bindBody(Class<T> type) {
        return bindBody(type, Map.of());
    }

    /** As {@link #bindBody(Class)}, and sets {@code extraFields}. */
    public <T> T bindBody(Class<T> type, Map<String, String> extraFields) {
        if (parameters.isEmpty() && extraFields.isEmpty() && body.length() > 0) {
            return Json.read(body.getBytes(), type);
        }
        ObjectNode fields =
                body.length() == 0 ? Json.getMapper().createObjectNode() : Json.read(body.getBytes(), ObjectNode.class);
        parameters.forEach((name, value) -> {
            if (fields.hasNonNull(name) && !fields.get(name).asText().equals(value)) {
                throw new InvalidInputException("Field \"" + name + "\" differs between the URL and the body");
            }
            fields.put(name, value);
        });
        extraFields.forEach(fields::put);
        return Json.read(Json.write(fields), type);
    }
}
