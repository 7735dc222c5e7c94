package io.interlock.simulator.control;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.Problem;
import io.interlock.simulator.grid.Field;
import io.interlock.simulator.grid.UnknownElementException;
import io.interlock.transport.Addresses;
import io.interlock.transport.TlsFiles;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.PemKeyCertOptions;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the control API: authentication, limits, and errors as RFC 9457 problem documents. */
public final class ControlServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlServer.class);
    private static final int MAX_BODY_BYTES = 4096;
    private static final int MAX_REQUEST_LINE_BYTES = 64 << 10;
    private static final int TIMEOUT_SECONDS = 30;

    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            .setEventLoopPoolSize(1)
            .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    private final ControlRoutes routes;
    private final Executor fieldLoop;
    private final byte[] expectedAuthorization;

    public ControlServer(Field field, Executor fieldLoop, String token) {
        routes = new ControlRoutes(field);
        this.fieldLoop = fieldLoop;
        expectedAuthorization = ("Bearer " + token).getBytes(StandardCharsets.UTF_8);
    }

    /** Binds {@code address}. Unless it is a loopback address, the server uses HTTPS with {@code tlsFiles}. */
    public void listen(String address, TlsFiles tlsFiles) {
        InetSocketAddress socketAddress = Addresses.parse(address);
        HttpServerOptions options = new HttpServerOptions()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setHttp2ClearTextEnabled(false);
        if (!Addresses.isLoopbackLiteral(socketAddress.getHostString())) {
            options.setSsl(true)
                    .setKeyCertOptions(new PemKeyCertOptions()
                            .setCertPath(tlsFiles.certificate().toString())
                            .setKeyPath(tlsFiles.privateKey().toString()));
        }
        try {
            vertx.createHttpServer(options)
                    .requestHandler(this::readRequest)
                    .listen(socketAddress.getPort(), socketAddress.getHostString())
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException error) {
            throw new InvalidInputException(
                    "cannot listen at controlAddress " + address + ": " + error.getMessage(), error);
        }
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    private void readRequest(HttpServerRequest request) {
        String authorization = String.valueOf(request.getHeader(HttpHeaders.AUTHORIZATION));
        if (!MessageDigest.isEqual(expectedAuthorization, authorization.getBytes(StandardCharsets.UTF_8))) {
            request.response().putHeader("WWW-Authenticate", "Bearer");
            sendProblem(
                    request.response(), 401, "the Authorization header must carry simulatorToken as a bearer token");
            return;
        }
        Buffer body = Buffer.buffer();
        request.handler(chunk -> {
            if (body.length() <= MAX_BODY_BYTES) {
                body.appendBuffer(chunk);
            }
        });
        request.endHandler(unused -> {
            if (body.length() > MAX_BODY_BYTES) {
                sendProblem(request.response(), 413, "the body exceeds " + MAX_BODY_BYTES + " bytes");
            } else {
                answerRequest(request, (body.length() == 0 ? Buffer.buffer("{}") : body).getBytes());
            }
        });
    }

    private void answerRequest(HttpServerRequest request, byte[] body) {
        String method = request.method().name();
        String path = request.path();
        CompletableFuture<?> reply = CompletableFuture.completedFuture(body)
                .thenComposeAsync(content -> routes.handleRequest(method, path, content), fieldLoop)
                .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        Future.fromCompletionStage(reply, vertx.getOrCreateContext())
                .onSuccess(value -> sendJson(request.response(), "application/json", value))
                .onFailure(error -> sendError(request.response(), error));
    }

    private static void sendError(HttpServerResponse response, Throwable error) {
        Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
        String message = String.valueOf(cause.getMessage());
        if (cause instanceof HttpStatusException statusError) {
            sendProblem(response, statusError.getStatus(), message);
        } else if (cause instanceof InvalidInputException) {
            sendProblem(response, cause instanceof UnknownElementException ? 404 : 400, message);
        } else if (cause instanceof TimeoutException) {
            sendProblem(response, 503, "a station process did not answer within " + TIMEOUT_SECONDS + " s");
        } else {
            LOGGER.error("A control request failed", cause);
            sendProblem(response, 500, "the request failed; see the log of the grid process");
        }
    }

    private static void sendProblem(HttpServerResponse response, int status, String detail) {
        response.setStatusCode(status);
        sendJson(response, Problem.MEDIA_TYPE, new Problem("about:blank", response.getStatusMessage(), status, detail));
    }

    private static void sendJson(HttpServerResponse response, String contentType, Object body) {
        response.putHeader(HttpHeaders.CONTENT_TYPE, contentType).end(Buffer.buffer(Json.write(body)));
    }
}
