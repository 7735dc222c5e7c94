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
    /** A lag that outlasts any fault. The flag {@code silent} belongs to the storm, which would end a fault's silence early. */
    public static final long SILENCE_LAG_MS = 3_600_000;

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    private final HttpTransport transport;
    private final String url;
    private final String token;
    private final Map<String, List<Long>> lagsMsByStation = new ConcurrentHashMap<>();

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

    /** Runs {@code action} while {@code station} lags. The end of one lag does not end another. */
    public void runWithLag(String station, long lagMs, Runnable action) {
        updateLags(station, lagsMs -> lagsMs.add(lagMs));
        action.run();
        updateLags(station, lagsMs -> lagsMs.remove(Long.valueOf(lagMs)));
    }

    private void updateLags(String station, Consumer<List<Long>> change) {
        List<Long> lagsMs = lagsMsByStation.computeIfAbsent(station, key -> new ArrayList<>());
        synchronized (lagsMs) {
            change.accept(lagsMs);
            long longestMs = lagsMs.stream().reduce(0L, Math::max);
            sendRequest(
                    "PUT",
                    "/stations/" + encodeId(station),
                    JsonFiles.createObject().put("lagMs", longestMs));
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
