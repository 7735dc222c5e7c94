package io.interlock.faultharness.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.interlock.faultharness.client.ServiceClient;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.Optional;

/** Updates the model while a hold is in force. The service accepts one proposal at a time, so only one instance runs. */
record ModelUpdateScenario(WorkloadContext context) {
    private static final int MAX_HOLD_ATTEMPTS = 5;

    void updateModelUnderHold() {
        new PermitScenarios(context).dispatchAfter(this::addLoad);
        Grid grid = context.grid();
        Grid.Line held = context.pickElement(context.targets().circuits).line();
        Grid.Line other = context.pickElement(
                grid.listLines().stream().filter(line -> !line.equals(held)).toList());
        if (context.random().nextBoolean()) {
            exchangeIds("line", held.id(), other.id());
        } else {
            exchangeIds(
                    "node",
                    grid.getNodeId(held.nodes().getFirst()),
                    grid.getNodeId(other.nodes().getFirst()));
        }
    }

    /** Activates the original model plus one load at a terminal of {@code device}. That can end the isolation of a hold. */
    private void addLoad(Grid.Point device) {
        String node = context.grid().getNodeId(device.node2());
        ObjectNode model = context.model().deepCopy();
        model.withArrayProperty("loads")
                .addObject()
                .put("id", "load-" + context.client().createRequestId())
                .put("node", node);
        Optional<String> changeId = proposeModel(model);
        long startNs = System.nanoTime();
        if (changeId.isPresent() && approveChange(changeId.get())) {
            context.recorder().addObservation(new RecordedObservation.ModelChange(node, startNs, System.nanoTime()));
        }
    }

    /** Proposes the same network with two ids exchanged, before or after a hold is placed on {@code heldId}. */
    private void exchangeIds(String targetField, String heldId, String otherId) {
        JsonNode model = JsonFiles.parseText(context.model()
                .toString()
                .replace(quoteId(heldId), "\0")
                .replace(quoteId(otherId), quoteId(heldId))
                .replace("\0", quoteId(otherId)));
        Optional<String> earlyChangeId = context.random().nextBoolean() ? proposeModel(model) : Optional.empty();
        Operator owner = context.pickOperator();
        Optional<String> tagId = Optional.empty();
        for (int attempt = 0; attempt < MAX_HOLD_ATTEMPTS && tagId.isEmpty(); attempt++) {
            tagId = owner.addTag("HOLD", targetField, heldId);
        }
        if (tagId.isEmpty()) {
            earlyChangeId.ifPresent(this::withdrawChange);
            return;
        }
        long startNs = System.nanoTime();
        boolean isActivated = earlyChangeId
                .or(() -> proposeModel(model))
                .map(this::approveChange)
                .orElse(false);
        context.recorder()
                .addObservation(
                        new RecordedObservation.IdExchange(heldId, otherId, isActivated, startNs, System.nanoTime()));
        owner.removeTag(tagId.get());
    }

    private static String quoteId(String id) {
        return TextNode.valueOf(id).toString();
    }

    private Optional<String> proposeModel(JsonNode model) {
        ServiceClient client = context.client();
        RecordedExchange proposal = client.sendAttempt(
                context.pickElement(client.listReplicas()),
                "admin1",
                "POST",
                "/v1/model?justification=test&requestId=" + client.createRequestId(),
                model);
        return Optional.of(proposal)
                .filter(RecordedExchange::hasSucceeded)
                .map(exchange -> exchange.reply().path("id").asText());
    }

    /** Withdraws a proposal that was not activated, because it would block the next one. */
    private boolean approveChange(String changeId) {
        boolean isActivated = new Operator(context.client(), "admin2")
                .postRequest(
                        "/v1/changes/" + changeId + "/approve", context.client().createBody())
                .isPresent();
        if (!isActivated) {
            withdrawChange(changeId);
        }
        return isActivated;
    }

    private void withdrawChange(String changeId) {
        new Operator(context.client(), "admin1").deleteResource("/v1/changes/" + changeId);
    }
}
