package io.interlock.faultharness.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.Timing;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Calls the simulator's control API. */
public final class FieldControl {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    private final HttpTransport transport;
    private final String url;
    private final String token;
    private final Map<String, List<Impairment>> impairmentsByStation = new ConcurrentHashMap<>();

    private record Impairment(boolean isSilent, long lagMs) {}

    public FieldControl(JsonNode clusterFile, HttpTransport transport) {
        this.transport = transport;
        url = clusterFile.path("simulatorUrl").asText();
        token = clusterFile.path("simulatorToken").asText();
    }

    public boolean isClosed(String device) {
        return getDevice(device).path("closed").asBoolean();
    }

    public boolean isOperating(String device) {
        return getDevice(device).path("operating").asBoolean();
    }

    /** Opens {@code breaker} without a command, as its protection does. */
    public void tripBreaker(String breaker) {
        sendRequest(
                "PUT", "/devices/" + encodeId(breaker), JsonFiles.createObject().put("position", "OPEN"));
    }

    /** Makes the report of {@code device} alternate with INTERMEDIATE; a period of 0 ends that. */
    public void setChatter(String device, int periodMs) {
        sendRequest(
                "PUT", "/devices/" + encodeId(device), JsonFiles.createObject().put("chatterPeriodMs", periodMs));
    }

    /** Runs {@code action} while {@code station} is silent or lags. The end of one impairment does not end another. */
    public void runWithImpairment(String station, boolean isSilent, long lagMs, Runnable action) {
        Impairment impairment = new Impairment(isSilent, lagMs);
        updateImpairments(station, impairments -> impairments.add(impairment));
        action.run();
        updateImpairments(station, impairments -> impairments.remove(impairment));
    }

    private void updateImpairments(String station, Consumer<List<Impairment>> change) {
        List<Impairment> impairments = impairmentsByStation.computeIfAbsent(station, key -> new ArrayList<>());
        synchronized (impairments) {
            change.accept(impairments);
            sendRequest(
                    "PUT",
                    "/stations/" + encodeId(station),
                    JsonFiles.createObject()
                            .put("silent", impairments.stream().anyMatch(Impairment::isSilent))
                            .put(
                                    "lagMs",
                                    impairments.stream()
                                            .mapToLong(Impairment::lagMs)
                                            .max()
                                            .orElse(0)));
        }
    }

    public void restartStation(String station, long downtimeMs) {
        sendRequest(
                "POST",
                "/stations/" + encodeId(station) + "/restart",
                JsonFiles.createObject().put("downtimeMs", downtimeMs));
    }

    public void dropLinks(String station) {
        sendRequest("POST", "/stations/" + encodeId(station) + "/drop-links", JsonFiles.createObject());
    }

    public void putSetting(String name, int value) {
        sendRequest("PUT", "/settings", JsonFiles.createObject().put(name, value));
    }

    public long getSentUpdateCount() {
        return sendRequest("GET", "/counters", NullNode.getInstance())
                .path("sentUpdateCount")
                .asLong();
    }

    public int getSetting(String name) {
        return sendRequest("GET", "/settings", NullNode.getInstance())
                .path(name)
                .asInt();
    }

    private JsonNode getDevice(String device) {
        return sendRequest("GET", "/devices/" + encodeId(device), NullNode.getInstance());
    }

    private JsonNode sendRequest(String method, String path, JsonNode body) {
        long deadlineNs = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            HttpTransport.Reply reply = transport.sendRequest(method, url + path, token, body);
            if (reply.status() == 200) {
                return reply.body();
            }
            if (reply.status() / 100 == 4 || System.nanoTime() > deadlineNs) {
                throw new IllegalStateException("the simulator answered %s %s with %s".formatted(method, path, reply));
            }
            Timing.sleepMs(500);
        }
    }

    public static String encodeId(String id) {
        return URLEncoder.encode(id, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
