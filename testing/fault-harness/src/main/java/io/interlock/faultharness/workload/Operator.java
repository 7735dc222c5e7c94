package io.interlock.faultharness.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.faultharness.client.ServiceClient;
import io.interlock.faultharness.grid.Grid;
import java.util.Optional;

/** The requests of one user. */
record Operator(ServiceClient client, String user) {
    /** Requests a permit, and returns its id. */
    Optional<String> requestPermit(Grid.Point device, boolean isClose) {
        return submitCommand(createCommand(device, isClose)).flatMap(Operator::findPermitId);
    }

    /** Checks and dispatches in one request. */
    void operateDevice(Grid.Point device, boolean isClose) {
        submitCommand(createCommand(device, isClose).put("dispatch", true));
    }

    ObjectNode createCommand(Grid.Point device, boolean isClose) {
        return client.createBody().put("device", device.id()).put("action", isClose ? "CLOSE" : "OPEN");
    }

    Optional<JsonNode> submitCommand(JsonNode command) {
        return postRequest("/v1/commands", command);
    }

    void dispatchPermit(String permitId) {
        postRequest("/v1/permits/" + permitId + "/dispatch", client.createBody());
    }

    void cancelPermit(String permitId) {
        deleteResource("/v1/permits/" + permitId);
    }

    /** Adds a tag on the {@code device}, {@code node} or {@code line} that {@code targetField} selects, and returns its id. */
    Optional<String> addTag(String kind, String targetField, String targetId) {
        return createResource(
                "/v1/tags",
                client.createBody().put("kind", kind).put(targetField, targetId).put("note", "fault check"));
    }

    void removeTag(String tagId) {
        deleteResource("/v1/tags/" + tagId);
    }

    void deleteResource(String path) {
        client.sendRequest(user, "DELETE", path, client.createBody());
    }

    Optional<JsonNode> postRequest(String path, JsonNode body) {
        return client.sendRequest(user, "POST", path, body);
    }

    /** Returns the id of the created resource. */
    Optional<String> createResource(String path, JsonNode body) {
        return postRequest(path, body).map(reply -> reply.path("id").asText());
    }

    static Optional<String> findPermitId(JsonNode decision) {
        return Optional.ofNullable(decision.path("permit").path("id").textValue());
    }
}
