package io.interlock.systemtests.harness;

import static io.interlock.core.testing.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Sends single HTTP/1.1 requests without the product's client, as an integrator's program would. */
public final class RawHttp {
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** An HTTP response. */
    public record Response(int status, String contentType, String body) {
        public JsonNode parseJson() {
            try {
                return MAPPER.readTree(body);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Returns the text at a JSON pointer. */
        public String getText(String pointer) {
            return parseJson().at(pointer).asText();
        }
    }

    private RawHttp() {}

    /** Repeats an idempotent request after status 429 or 503, as the API requires of a client. */
    public static Response sendUntilAnswered(String method, String url, String token, String body) {
        return waitUntil(
                () -> sendRequest(method, url, token, body),
                response -> response.status() != 429 && response.status() != 503);
    }

    /** Single quotes in {@code body} stand for double quotes. */
    public static Response sendRequest(String method, String url, String token, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                .timeout(Duration.ofSeconds(60))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        HttpResponse<String> response =
                CLIENT.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
        return new Response(
                response.statusCode(),
                response.headers().firstValue("Content-Type").orElse(""),
                response.body());
    }
}
