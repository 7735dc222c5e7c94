package io.interlock.faultharness.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that a tag that was in force during a model update still exists at its removal, on the same equipment. */
final class TagLocationCheck {
    private final ClientHistory clients;
    private final Report report;
    private final List<RecordedObservation.ModelChange> modelChanges;
    private final List<RecordedObservation.IdExchange> idExchanges;

    TagLocationCheck(ClientHistory clients, Report report) {
        this.clients = clients;
        this.report = report;
        modelChanges = clients.listObservations(RecordedObservation.ModelChange.class);
        idExchanges = clients.listObservations(RecordedObservation.IdExchange.class);
    }

    void checkTags() {
        Map<String, List<RecordedExchange>> removals = clients.groupExchangesById("DELETE", "/v1/tags/.*");
        clients.listExchanges("POST", "/v1/tags").stream()
                .filter(RecordedExchange::hasSucceeded)
                .collect(Collectors.toMap(
                        addition -> addition.reply().path("id").asText(),
                        addition -> addition,
                        (first, second) -> first.receiveNs() < second.receiveNs() ? first : second))
                .forEach((id, addition) -> checkTag(addition, removals.getOrDefault(id, List.of())));
    }

    private void checkTag(RecordedExchange addition, List<RecordedExchange> removals) {
        long startNs = addition.receiveNs();
        long endNs = removals.stream().mapToLong(RecordedExchange::sendNs).min().orElse(startNs);
        List<RecordedObservation.IdExchange> exchanges = idExchanges.stream()
                .filter(exchange -> startNs < exchange.startNs() && exchange.endNs() < endNs)
                .toList();
        if (exchanges.isEmpty()
                && modelChanges.stream().noneMatch(change -> startNs < change.startNs() && change.endNs() < endNs)) {
            return;
        }
        String expectedId = renameTarget(getTargetId(addition.request()), exchanges);
        removals.stream()
                .filter(RecordedExchange::hasFinalReply)
                .findFirst()
                .ifPresent(removal -> report.addCase(
                        Promise.TAG_LOCATION,
                        getTargetId(removal.reply()).equals(expectedId),
                        () -> "%s must be on %s after a model update, but its removal returned %s"
                                .formatted(addition.reply(), expectedId, removal.reply())));
    }

    private static String renameTarget(String originalId, List<RecordedObservation.IdExchange> exchanges) {
        String id = originalId;
        for (RecordedObservation.IdExchange exchange : exchanges) {
            if (exchange.isActivated()) {
                id = Map.of(exchange.firstId(), exchange.secondId(), exchange.secondId(), exchange.firstId())
                        .getOrDefault(id, id);
            }
        }
        return id;
    }

    private static String getTargetId(JsonNode tag) {
        return Stream.of("device", "line", "node")
                .filter(tag::hasNonNull)
                .map(field -> tag.path(field).asText())
                .findFirst()
                .orElse("");
    }
}
