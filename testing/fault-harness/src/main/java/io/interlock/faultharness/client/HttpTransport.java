package io.interlock.faultharness.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordedExchange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Sends JSON requests with a bearer token over the JDK's HTTP client. */
public final class HttpTransport implements AutoCloseable {
    /** Longer than any pause, so that the late reply of a resumed process is recorded. */
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(20);

    private final HttpClient client;

    /** An HTTP status and body. After an I/O error, they are {@link RecordedExchange#NO_REPLY} and the error. */
    public record Reply(int status, JsonNode body) {}

    /** Trusts the certificate that {@code cluster}, the content of {@code clusterFile}, contains or else names. */
    public HttpTransport(JsonNode cluster, Path clusterFile) throws IOException {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (cluster.hasNonNull("caCertificatePem")) {
            builder.sslContext(createSslContext(cluster.path("caCertificatePem").asText(), clusterFile));
        } else if (cluster.hasNonNull("caCertificate")) {
            Path file = clusterFile.resolveSibling(cluster.path("caCertificate").asText());
            builder.sslContext(createSslContext(Files.readString(file), file));
        }
        client = builder.build();
    }

    private static SSLContext createSslContext(String pem, Path origin) {
        try (InputStream input = new ByteArrayInputStream(pem.getBytes(StandardCharsets.UTF_8))) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("cannot load the CA certificate in " + origin, e);
        }
    }

    public Reply sendRequest(String method, String url, String token, JsonNode body) {
        try {
            HttpResponse<String> response =
                    client.send(createRequest(method, url, token, body), HttpResponse.BodyHandlers.ofString());
            return new Reply(response.statusCode(), JsonFiles.parseText(response.body()));
        } catch (IOException | InterruptedException e) {
            return new Reply(RecordedExchange.NO_REPLY, TextNode.valueOf(e.toString()));
        }
    }

    /** Returns whether the complete body of a successful reply is in {@code file}. */
    boolean downloadFile(String url, String token, Path file) {
        try {
            Files.deleteIfExists(file);
            return client.send(
                                    createRequest("GET", url, token, NullNode.getInstance()),
                                    HttpResponse.BodyHandlers.ofFile(file))
                            .statusCode()
                    == 200;
        } catch (IOException | InterruptedException e) {
            return false;
        }
    }

    private static HttpRequest createRequest(String method, String url, String token, JsonNode body) {
        return HttpRequest.newBuilder(URI.create(url))
                .timeout(REPLY_TIMEOUT)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(
                        method,
                        body.isNull()
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(body.toString()))
                .build();
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
