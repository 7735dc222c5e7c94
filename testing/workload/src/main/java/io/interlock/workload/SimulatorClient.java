package io.interlock.workload;

import static io.interlock.protocol.http.PathSegments.encodeSegment;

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
import io.interlock.protocol.simulator.ControlMessages.TripResult;
import io.interlock.protocol.simulator.ControlMessages.TrueState;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** A thread-safe client of the simulator's control API. A failure throws {@link UncheckedIOException}. */
public final class SimulatorClient implements AutoCloseable {
    private static final long TIMEOUT_MS = 60_000;

    private final ClusterHttpClient httpClient;
    private final ClusterFile cluster;

    public SimulatorClient(ClusterFile cluster) {
        this.cluster = cluster;
        httpClient = new ClusterHttpClient(cluster);
    }

    public void updateDevice(String deviceId, DeviceUpdate update) {
        awaitReply(updateDeviceAsync(deviceId, update));
    }

    public CompletableFuture<?> updateDeviceAsync(String deviceId, DeviceUpdate update) {
        return sendRequest(HttpMethod.PUT, "/devices/" + encodeSegment(deviceId), Json.write(update));
    }

    public void updateStation(String stationId, StationUpdate update) {
        awaitReply(updateStationAsync(stationId, update));
    }

    public CompletableFuture<?> updateStationAsync(String stationId, StationUpdate update) {
        return sendRequest(HttpMethod.PUT, "/stations/" + encodeSegment(stationId), Json.write(update));
    }

    /** Returns the ids of the breakers that opened. */
    public CompletableFuture<List<String>> tripLineAsync(String lineId) {
        return sendRequest(HttpMethod.POST, "/lines/" + encodeSegment(lineId) + "/trip", new byte[0])
                .thenApply(reply -> Json.read(reply, TripResult.class).openedBreakers());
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
        httpClient.close();
    }

    private <T> T getResource(String path, Class<T> type) {
        return Json.read(awaitReply(sendRequest(HttpMethod.GET, path, new byte[0])), type);
    }

    private byte[] sendJson(HttpMethod method, String path, Object body) {
        return awaitReply(sendRequest(method, path, Json.write(body)));
    }

    private CompletableFuture<byte[]> sendRequest(HttpMethod method, String path, byte[] body) {
        RequestOptions options = new RequestOptions()
                .setMethod(method)
                .setTimeout(TIMEOUT_MS)
                .putHeader("Authorization", "Bearer " + cluster.simulatorToken());
        return httpClient.sendRequest(options, cluster.simulatorUrl() + path, body);
    }

    private static <T> T awaitReply(CompletableFuture<T> reply) {
        try {
            return reply.join();
        } catch (CompletionException error) {
            throw error.getCause() instanceof UncheckedIOException cause ? cause : error;
        }
    }
}
