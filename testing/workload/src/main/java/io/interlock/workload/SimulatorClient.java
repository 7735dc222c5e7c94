package io.interlock.workload;

import static io.interlock.protocol.http.PathSegments.encodeSegment;

import io.interlock.client.ClientVertx;
import io.interlock.client.ClusterFile;
import io.interlock.core.model.ModelDefinition;
import io.interlock.protocol.codec.Json;
import io.interlock.protocol.simulator.ControlMessages.Accidents;
import io.interlock.protocol.simulator.ControlMessages.Counters;
import io.interlock.protocol.simulator.ControlMessages.DeviceState;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.protocol.simulator.ControlMessages.ScenarioRequest;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.protocol.simulator.ControlMessages.TrueState;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A blocking, thread-safe client of the simulator's control API. A failure throws {@link UncheckedIOException}. */
public final class SimulatorClient implements AutoCloseable {
    private static final long TIMEOUT_MS = 60_000;

    private final Vertx vertx = ClientVertx.createInstance();
    private final HttpClient httpClient;
    private final ClusterFile cluster;

    public SimulatorClient(ClusterFile cluster) {
        this.cluster = cluster;
        HttpClientOptions options = new HttpClientOptions();
        if (cluster.caCertificate() != null) {
            options.setTrustOptions(new PemTrustOptions().addCertPath(cluster.caCertificate()));
        }
        httpClient = vertx.createHttpClient(options);
    }

    public void updateDevice(String deviceId, DeviceUpdate update) {
        sendJson(HttpMethod.PUT, "/devices/" + encodeSegment(deviceId), update);
    }

    public void updateStation(String stationId, StationUpdate update) {
        sendJson(HttpMethod.PUT, "/stations/" + encodeSegment(stationId), update);
    }

    /** Applies {@code update}, and returns the resulting settings. */
    public Settings updateSettings(Settings update) {
        return Json.read(sendJson(HttpMethod.PUT, "/settings", update), Settings.class);
    }

    public GridSummary applyScenario(ScenarioRequest request) {
        return Json.read(sendJson(HttpMethod.POST, "/scenarios", request), GridSummary.class);
    }

    public DeviceState getDeviceState(String deviceId) {
        return getResource("/devices/" + encodeSegment(deviceId), DeviceState.class);
    }

    public ModelDefinition getModel() {
        return getResource("/model", ModelDefinition.class);
    }

    public TrueState getTrueState() {
        return getResource("/state", TrueState.class);
    }

    public Accidents getAccidents() {
        return getResource("/accidents", Accidents.class);
    }

    public Counters getCounters() {
        return getResource("/counters", Counters.class);
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    private <T> T getResource(String path, Class<T> type) {
        return Json.read(sendRequest(HttpMethod.GET, path, Buffer.buffer()), type);
    }

    private byte[] sendJson(HttpMethod method, String path, Object body) {
        return sendRequest(method, path, Buffer.buffer(Json.write(body)));
    }

    private byte[] sendRequest(HttpMethod method, String path, Buffer body) {
        RequestOptions options = new RequestOptions()
                .setMethod(method)
                .setAbsoluteURI(cluster.simulatorUrl() + path)
                .setTimeout(TIMEOUT_MS)
                .putHeader("Authorization", "Bearer " + cluster.simulatorToken());
        CompletableFuture<Buffer> reply = new CompletableFuture<>();
        vertx.runOnContext(unused -> httpClient
                .request(options)
                .compose(request -> request.send(body).compose(SimulatorClient::readResponse))
                .onSuccess(reply::complete)
                .onFailure(reply::completeExceptionally));
        try {
            return reply.join().getBytes();
        } catch (CompletionException error) {
            String message = "%s %s%s failed: %s".formatted(method, cluster.simulatorUrl(), path, error.getMessage());
            throw new UncheckedIOException(message, new IOException(error));
        }
    }

    private static Future<Buffer> readResponse(HttpClientResponse response) {
        return response.body()
                .compose(body -> response.statusCode() == 200
                        ? Future.succeededFuture(body)
                        : Future.failedFuture(new IOException("HTTP " + response.statusCode() + " " + body)));
    }
}
