package io.interlock.faultharness.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordDirectory;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.Recorder;
import io.interlock.faultharness.recording.ScadaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes the record of an imagined run. Times are in seconds. All switches start open, and both stations answer a
 * probe every 200 ms.
 *
 * <pre>
 * station A                                                    station B
 * G1 -- a0 -[A.Q0]- a1 -/A.Q9- a2 ======= L ======= b2 -/B.Q9- b1 -[B.Q0]- b0 -- G2
 *                              |                   |
 *                            A.Q8 (earth)        [B.QE]- b3 -- B.Q8 (earth)
 *
 * a0 -[A.QC]- c -- load, and in parallel a0 -/A.Q2- c
 * </pre>
 */
final class ScriptedRecord {
    private static final String MODEL = """
            {"nodes": [{"id": "a0"}, {"id": "a1"}, {"id": "a2"}, {"id": "b0"}, {"id": "b1"}, {"id": "b2"}, {"id": "b3"}, {"id": "c"}],
             "switches": [
               {"id": "A.Q0", "station": "A", "kind": "BREAKER", "node1": "a0", "node2": "a1"},
               {"id": "A.Q9", "station": "A", "kind": "DISCONNECTOR", "node1": "a1", "node2": "a2"},
               {"id": "A.Q8", "station": "A", "kind": "EARTHING_SWITCH", "node1": "a2"},
               {"id": "A.QC", "station": "A", "kind": "BREAKER", "node1": "a0", "node2": "c"},
              {"id": "A.Q2", "station": "A", "kind": "DISCONNECTOR", "node1": "a0", "node2": "c"},
              {"id": "B.Q8", "station": "B", "kind": "EARTHING_SWITCH", "node1": "b3"},
              {"id": "B.QE", "station": "B", "kind": "BREAKER", "node1": "b2", "node2": "b3"},
              {"id": "B.Q0", "station": "B", "kind": "BREAKER", "node1": "b0", "node2": "b1"},
               {"id": "B.Q9", "station": "B", "kind": "DISCONNECTOR", "node1": "b1", "node2": "b2"}],
             "lines": [{"id": "L", "nodes": ["a2", "b2"]}],
             "loads": [{"node": "c"}],
             "sources": [{"node": "a0"}, {"node": "b0"}]}""";
    private static final double LATENCY_SECONDS = 0.01;

    private final List<RecordedObservation> observations = new ArrayList<>();
    private final List<JsonNode> fieldEvents = new ArrayList<>();
    private final List<JsonNode> export = new ArrayList<>();
    private final List<JsonNode> movements = new ArrayList<>();
    private final JsonNode model = JsonFiles.parseText(MODEL);
    private int version;
    private final ObjectNode simulatorConfiguration = JsonFiles.createObject();

    ScriptedRecord() {
        Stream.of("A.Q0", "A.Q9", "A.Q8", "A.QC", "A.Q2", "B.Q0", "B.Q9", "B.QE", "B.Q8")
                .forEach(device -> reportPosition(0, device, "OPEN"));
        reportHealthy(60);
        for (int probe = 0; probe < 300; probe++) {
            addFieldEvent(probe * 0.2, "echo").put("station", "A");
            addFieldEvent(probe * 0.2, "echo").put("station", "B");
        }
    }

    static long toNanos(double seconds) {
        return (long) (seconds * 1e9);
    }

    void setBehavior(String station, String... behaviors) {
        ArrayNode names = simulatorConfiguration
                .withArrayProperty("stations")
                .addObject()
                .put("id", station)
                .putObject("iec104")
                .putArray("behaviors");
        Stream.of(behaviors).forEach(names::add);
    }

    void setAutoReclose(String breaker, int delayMs) {
        model.path("switches")
                .valueStream()
                .filter(device -> device.path("id").asText().equals(breaker))
                .forEach(device -> ((ObjectNode) device).put("autoRecloseMs", delayMs));
    }

    void addLoad(String node) {
        model.withArrayProperty("loads").addObject().put("node", node);
    }

    void closeAtStart(String... devices) {
        Stream.of(devices).forEach(device -> reportPosition(0, device, "CLOSED"));
    }

    void reportPosition(double time, String device, String position) {
        reportPosition(time, device, position, position.equals("CLOSED"));
    }

    void reportPosition(double time, String device, String position, boolean isClosed) {
        addFieldEvent(time, "device")
                .put("device", device)
                .put("closed", isClosed)
                .put("position", position);
    }

    void delayStation(String station, double start, double end, long delayMs) {
        addObservation(new RecordedObservation.TelemetryDelay(station, toNanos(start), toNanos(end), delayMs));
    }

    void answerFirstPoll(double time, String station) {
        addFieldEvent(time, "echo").put("station", station).put("probeId", 1);
    }

    void signalOverflow(double time, String station) {
        addFieldEvent(time, "overflow").put("station", station);
    }

    void acceptCommand(double time, String operationId) {
        addFieldEvent(time, "commandReceived").put("permitId", operationId).put("state", "ACCEPTED");
    }

    void rejectCommand(double time, String device) {
        addFieldEvent(time, "commandReceived").put("device", device).put("state", "NOT_EXECUTED");
    }

    void startClosing(double time, String operationId, String device) {
        addFieldEvent(time, "commandStarted")
                .put("permitId", operationId)
                .put("device", device)
                .put("close", true);
    }

    void finishClosing(double time, String operationId, String device) {
        reportPosition(time, device, "CLOSED");
        addFieldEvent(time, "commandExecuted").put("permitId", operationId).put("device", device);
    }

    /** Adds the acceptance of an opening at {@code time}, and its end after {@code durationSeconds}. */
    void executeOpening(double time, double durationSeconds, String operationId, String device) {
        acceptCommand(time, operationId);
        addFieldEvent(time, "commandStarted")
                .put("permitId", operationId)
                .put("device", device)
                .put("close", false);
        reportPosition(time + durationSeconds, device, "OPEN");
        addFieldEvent(time + durationSeconds + 0.001, "commandExecuted")
                .put("permitId", operationId)
                .put("device", device);
    }

    /** Adds a movement to the service's record, with the next version. A null {@code permitId} makes it uncommanded. */
    void recordMovement(String device, String action, String permitId) {
        movements.addFirst(JsonFiles.createObject()
                .put("networkVersion", ++version)
                .put("device", device)
                .put("action", action)
                .put("cause", permitId == null ? "UNCOMMANDED" : "PERMIT")
                .put("permitId", permitId));
    }

    void reportAccident(double time, String operationId) {
        addFieldEvent(time, "accident").put("permitId", operationId);
    }

    /** Adds samples just before and after {@code time} in which every station but {@code lateStation} is fresh. */
    void sampleLinksAround(double time, String lateStation) {
        for (long timeNs : List.of(toNanos(time - 0.2), toNanos(time + 0.2))) {
            addObservation(new RecordedObservation.LinkSample(
                    timeNs, timeNs, Set.of(lateStation), Set.of(lateStation), Map.of()));
        }
    }

    /** Adds a sample in which {@code station} has readings of {@code ageMs}, and the other station is not late. */
    void sampleLink(double time, String station, long ageMs) {
        Map<String, Long> lateAgesMs = ageMs > 1_000 ? Map.of(station, ageMs) : Map.of();
        addObservation(new RecordedObservation.LinkSample(
                toNanos(time),
                toNanos(time),
                lateAgesMs.keySet(),
                ageMs > 2_000 ? Set.of(station) : Set.of(),
                lateAgesMs));
    }

    /** Removes the polls of {@code station} between the two times. */
    void removePolls(String station, double start, double end) {
        fieldEvents.removeIf(event -> event.path("type").asText().equals("echo")
                && event.path("station").asText().equals(station)
                && toNanos(start) < event.path("timeNs").asLong()
                && event.path("timeNs").asLong() < toNanos(end));
    }

    void reportLeadership(long term, double start, double end) {
        for (double time : List.of(start, end)) {
            reportHealthy(time).put("role", "LEADER").put("term", term);
        }
    }

    void decideOpen(double time, String outcome, String device, String permitId) {
        ObjectNode decision = createDecision(outcome, device, permitId).put("action", "OPEN");
        if (outcome.equals("REFUSED")) {
            decision.putArray("reasons").addObject().put("code", "BYPASS_REMOVAL");
        }
        logAndAnswer(time, decision);
    }

    /** Refuses an opening, and returns its only reason. */
    ObjectNode refuseOpen(double time, String device, String code, String conflictingPermitId) {
        ObjectNode decision = createDecision("REFUSED", device, "").put("action", "OPEN");
        ObjectNode reason = decision.putArray("reasons").addObject().put("code", code);
        reason.putObject("conflict").put("permitId", conflictingPermitId);
        logAndAnswer(time, decision);
        return reason;
    }

    /** Returns a decision on closing {@code device}, with the next version. */
    ObjectNode createDecision(String outcome, String device, String permitId) {
        version++;
        return JsonFiles.createObject()
                .put("decisionId", "d" + version)
                .put("networkVersion", version - 1)
                .put("user", "operator1")
                .put("requestId", "request" + version)
                .put("outcome", outcome)
                .put("device", device)
                .put("action", "CLOSE")
                .put("permitId", permitId);
    }

    void decideClose(double time, String outcome, String device, String permitId) {
        logAndAnswer(time, createDecision(outcome, device, permitId));
    }

    /** Adds the SCADA's execute of a close and its dispatch. The confirmation follows after 0.2 s. */
    void dispatchScadaClose(double time, String device, String permitId, String confirmation) {
        logDecision(createDecision("DISPATCHED", device, permitId)
                .put("user", ScadaCommand.USER)
                .put("requestId", permitId));
        addObservation(new ScadaCommand(permitId, "EXECUTE", toNanos(time), toNanos(time + 0.2), confirmation));
    }

    void logAndAnswer(double time, ObjectNode decision) {
        logDecision(decision);
        answerCommand(time, decision);
    }

    void logDecision(ObjectNode decision) {
        export.add(decision);
    }

    void answerCommand(double time, ObjectNode decision) {
        addPost(time, "operator1", "/v1/commands", decision, decision);
    }

    /** Adds a successful request whose reply has {@code id}. */
    void createResource(double time, String user, String path, Map<String, String> fields, String id) {
        ObjectNode request = JsonFiles.createObject();
        fields.forEach(request::put);
        addPost(time, user, path, request, JsonFiles.createObject().put("id", id));
    }

    ObjectNode reportHealthy(double time) {
        ObjectNode status = JsonFiles.createObject()
                .put("ready", true)
                .put("stationCount", 2)
                .put("freshStationCount", 2);
        addObservation(new RecordedExchange(
                toNanos(time),
                toNanos(time),
                "r1",
                "operator1",
                "GET",
                "/v1/status",
                NullNode.getInstance(),
                200,
                status));
        return status;
    }

    private void addPost(double time, String user, String path, JsonNode request, JsonNode reply) {
        addExchange(time, user, "POST " + path, request, 200, reply);
    }

    /** {@code route} is a method and a path. The bodies are JSON with single quotes. */
    void addExchange(double time, String route, String request, int status, String reply) {
        addExchange(
                time,
                "operator1",
                route,
                JsonFiles.parseText(request.replace('\'', '"')),
                status,
                JsonFiles.parseText(reply.replace('\'', '"')));
    }

    private void addExchange(double time, String user, String route, JsonNode request, int status, JsonNode reply) {
        String[] parts = route.split(" ", 2);
        addObservation(new RecordedExchange(
                toNanos(time),
                toNanos(time + LATENCY_SECONDS),
                "r1",
                user,
                parts[0],
                parts[1],
                request,
                status,
                reply));
    }

    /** Adds an attempt of the one command that has no {@code requestId} and no decision. */
    void addCommandAttempt(long sendNs, long receiveNs, String replica, int status) {
        ObjectNode body = JsonFiles.createObject();
        addObservation(new RecordedExchange(
                sendNs, receiveNs, replica, "operator1", "POST", "/v1/commands", body, status, body));
    }

    void addObservation(RecordedObservation observation) {
        observations.add(observation);
    }

    private ObjectNode addFieldEvent(double time, String type) {
        ObjectNode event = JsonFiles.createObject().put("timeNs", toNanos(time)).put("type", type);
        fieldEvents.add(event);
        return event;
    }

    /** Asserts that {@code expected}, or with null nothing, is violated. Scripts are too short for PROGRESS. */
    void assertViolation(Path root, Promise expected) throws IOException {
        Report report = checkRecord(root);
        assertThat(report.getViolatedPromises())
                .as(report.formatText())
                .filteredOn(promise -> promise != Promise.PROGRESS)
                .containsExactlyElementsOf(Stream.ofNullable(expected).toList());
    }

    Report checkRecord(Path root) throws IOException {
        RecordDirectory directory = new RecordDirectory(root);
        Path fieldDirectory = Files.createDirectories(root.resolve("field"));
        try (Recorder recorder = new Recorder(directory, fieldDirectory, 0)) {
            observations.forEach(recorder::addObservation);
        }
        Files.writeString(directory.getModelFile(), model.toString());
        Files.writeString(fieldDirectory.resolve("simulator.json"), simulatorConfiguration.toString());
        Files.write(
                fieldDirectory.resolve("simulator.jsonl"),
                fieldEvents.stream().map(JsonNode::toString).toList());
        Files.write(
                directory.getExportFile("r1"),
                export.stream().map(JsonNode::toString).toList());
        if (!movements.isEmpty()) {
            ObjectNode page = JsonFiles.createObject();
            page.putArray("movements").addAll(movements);
            Files.createDirectories(directory.getMovementFile(0).getParent());
            Files.writeString(directory.getMovementFile(0), page.toString());
        }
        return RecordChecker.checkRecord(directory);
    }
}
