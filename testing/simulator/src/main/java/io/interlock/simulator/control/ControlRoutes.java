package io.interlock.simulator.control;

import static io.interlock.protocol.http.PathSegments.decodeSegment;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.interlock.protocol.codec.Json;
import io.interlock.protocol.simulator.ControlMessages.DeviceUpdate;
import io.interlock.protocol.simulator.ControlMessages.DropLinksRequest;
import io.interlock.protocol.simulator.ControlMessages.PowerUpdate;
import io.interlock.protocol.simulator.ControlMessages.RestartRequest;
import io.interlock.protocol.simulator.ControlMessages.ScenarioRequest;
import io.interlock.protocol.simulator.ControlMessages.SensorUpdate;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.simulator.grid.Field;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Maps requests to the operations of {@link Field}. It splits the raw path itself, because a router would normalize ids
 * such as {@code ..}.
 */
final class ControlRoutes {
    private static final int ID_SEGMENT_INDEX = 2;

    private final Field field;

    ControlRoutes(Field field) {
        this.field = field;
    }

    /** Returns the body of the reply. Runs on the loop of the field. */
    CompletableFuture<?> handleRequest(String method, String rawPath, byte[] body) {
        String[] segments = rawPath.split("/", -1);
        String id = "";
        if (segments.length > ID_SEGMENT_INDEX) {
            id = decodeSegment(segments[ID_SEGMENT_INDEX]);
            segments[ID_SEGMENT_INDEX] = "{id}";
        }
        return switch (method + " " + String.join("/", segments)) {
            case "PUT /devices/{id}" -> requireApplied(field.updateDevice(id, Json.read(body, DeviceUpdate.class)));
            case "PUT /sensors/{id}" -> requireApplied(field.updateSensor(id, Json.read(body, SensorUpdate.class)));
            case "DELETE /sensors/{id}" -> requireApplied(field.updateSensor(id, null));
            case "PUT /power/{id}" -> requireApplied(field.updatePower(id, Json.read(body, PowerUpdate.class)));
            case "DELETE /power/{id}" -> requireApplied(field.updatePower(id, null));
            case "GET /power/{id}" -> completedFuture(field.getPowerState(id));
            case "PUT /stations/{id}" -> requireApplied(field.updateStation(id, Json.read(body, StationUpdate.class)));
            case "POST /stations/{id}/restart" ->
                requireApplied(field.restartStation(
                        id, Json.read(body, RestartRequest.class).downtimeMs()));
            case "POST /stations/{id}/drop-links" ->
                requireApplied(field.dropLinks(
                        id, Json.read(body, DropLinksRequest.class).gateway()));
            case "POST /lines/{id}/trip" -> replyWhenApplied(field.tripLine(id));
            case "POST /scenarios" -> replyWhenApplied(field.applyScenario(Json.read(body, ScenarioRequest.class)));
            case "PUT /settings" -> replyWhenApplied(field.updateSettings(Json.read(body, Settings.class)));
            case "GET /settings" -> completedFuture(field.getSettings());
            case "GET /devices/{id}" -> completedFuture(field.getDeviceState(id));
            case "GET /sensors/{id}" -> completedFuture(field.getSensorState(id));
            case "GET /state" -> completedFuture(field.getTrueState());
            case "GET /model" -> completedFuture(field.getModel());
            case "GET /accidents" -> completedFuture(field.getAccidents());
            case "GET /counters" -> field.collectCounters();
            default -> throw new HttpStatusException(404, "there is no route " + method + " " + rawPath);
        };
    }

    private CompletableFuture<?> replyWhenApplied(Object reply) {
        return field.awaitConnectedStations().thenApply(unused -> reply);
    }

    private static CompletableFuture<?> requireApplied(CompletableFuture<Boolean> result) {
        return result.thenApply(isApplied -> {
            if (!isApplied) {
                throw new HttpStatusException(
                        503, "the station's process is not connected; it applies the change when it is");
            }
            return Map.of();
        });
    }
}
