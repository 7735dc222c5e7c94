package io.interlock.faultharness.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.recording.RecordedExchange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks that every read of an order, active or ended, has all its steps, and all progress that was seen before. */
record OrderRecordCheck(ClientHistory clients, Report report) {
    void checkOrders() {
        Map<String, JsonNode> requestsByOrder = new HashMap<>();
        clients.listExchanges("POST", "/v1/orders").stream()
                .filter(RecordedExchange::hasSucceeded)
                .forEach(creation ->
                        requestsByOrder.put(creation.reply().path("id").asText(), creation.request()));
        Map<String, List<RecordedExchange>> completedPermitsByOrder =
                clients.listExchanges("GET", "/v1/permits/.+").stream()
                        .filter(read -> read.reply().path("state").asText().equals("COMPLETED"))
                        .collect(Collectors.groupingBy(
                                read -> read.reply().at("/orderStep/orderId").asText()));
        Map<String, List<RecordedExchange>> readsByOrder = clients.groupExchangesById("GET", "/v1/orders/[^/]+");
        requestsByOrder.forEach((id, request) -> {
            List<RecordedExchange> reads = readsByOrder.getOrDefault(id, List.of());
            reads.stream()
                    .filter(RecordedExchange::hasFinalReply)
                    .forEach(read ->
                            checkRead(read, request, reads, completedPermitsByOrder.getOrDefault(id, List.of())));
        });
        long completedCount = readsByOrder.values().stream()
                .filter(reads -> reads.stream()
                        .anyMatch(read -> read.reply().path("state").asText().equals("COMPLETED")))
                .count();
        report.addNote("Orders: %d created, %d completed".formatted(requestsByOrder.size(), completedCount));
    }

    private void checkRead(
            RecordedExchange read,
            JsonNode request,
            List<RecordedExchange> reads,
            List<RecordedExchange> completedPermits) {
        int doneCount = Math.max(
                findEarlierMaximum(reads, "/completedStepCount", read),
                findEarlierMaximum(completedPermits, "/orderStep/number", read));
        JsonNode steps = read.reply().path("steps");
        report.addCase(
                Promise.ORDER_RECORDS,
                listCommands(steps).equals(listCommands(request.path("steps")))
                        && steps.valueStream().limit(doneCount).allMatch(step -> step.hasNonNull("completion")),
                () -> "%s has %d steps, of which %d were done, but %s returned %s"
                        .formatted(read.path(), request.path("steps").size(), doneCount, read.replica(), read.reply()));
    }

    private static int findEarlierMaximum(List<RecordedExchange> exchanges, String pointer, RecordedExchange later) {
        return exchanges.stream()
                .filter(exchange -> exchange.receiveNs() < later.sendNs())
                .mapToInt(exchange -> exchange.reply().at(pointer).asInt())
                .max()
                .orElse(0);
    }

    private static List<String> listCommands(JsonNode steps) {
        return steps.valueStream()
                .map(step ->
                        step.path("action").asText() + " " + step.path("device").asText())
                .toList();
    }
}
