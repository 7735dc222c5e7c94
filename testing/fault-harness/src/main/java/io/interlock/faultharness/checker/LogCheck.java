package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks that the answers are those of one durable log, in which each request has one decision. */
record LogCheck(ClientHistory clients, Report report) {
    void checkLog() {
        checkDurability();
        checkOrder();
        checkIdempotency();
        for (RecordedObservation.Audit audit : clients.listObservations(RecordedObservation.Audit.class)) {
            report.addCase(Promise.AUDIT, audit.exitCode() == 0, audit::toString);
        }
        clients.listExchanges("GET", "/v1/status").stream()
                .collect(Collectors.toMap(
                        RecordedExchange::replica,
                        exchange -> exchange.reply()
                                .path("verificationMismatchCount")
                                .asLong(),
                        Math::max))
                .forEach((replica, count) -> report.addCase(
                        Promise.AUDIT, count == 0, () -> replica + " reported " + count + " verification mismatches"));
    }

    private void checkDurability() {
        report.addCase(
                Promise.DURABLE_DECISIONS, !clients.getExports().isEmpty(), () -> "no replica exported its decisions");
        for (TimedDecision timed : clients.getTimedDecisions()) {
            RecordedDecision decision = timed.decision();
            clients.getExports()
                    .forEach((file, export) -> report.addCase(
                            Promise.DURABLE_DECISIONS,
                            decision.equals(export.get(decision.id())),
                            () -> decision
                                    + (export.containsKey(decision.id()) ? " differs in " : " is missing from ")
                                    + file));
        }
        // The workload reads only decisions that it has received.
        for (RecordedExchange read : clients.listExchanges("GET", "/v1/decisions/.*")) {
            report.addCase(
                    Promise.DURABLE_DECISIONS,
                    read.status() != 404,
                    () -> read.replica() + " did not find " + read.path());
        }
    }

    private void checkOrder() {
        TreeMap<Long, TimedDecision> decisionsByVersion = new TreeMap<>();
        for (TimedDecision timed : clients.getTimedDecisions()) {
            boolean isUnique = decisionsByVersion.putIfAbsent(timed.decision().version(), timed) == null;
            // No decision from this one on was logged at the time of the check.
            Map.Entry<Long, TimedDecision> firstUnseen =
                    decisionsByVersion.ceilingEntry(timed.decision().checkVersion());
            report.addCase(
                    Promise.ONE_VERSION_ORDER,
                    isUnique
                            && firstUnseen != null
                            && timed.earliestNs() <= firstUnseen.getValue().latestNs(),
                    () -> timed.decision()
                            + (isUnique
                                    ? " has a version that contradicts the order of requests and replies"
                                    : " shares its log entry with another decision"));
        }
    }

    private void checkIdempotency() {
        clients.getDecisions().stream()
                .collect(Collectors.groupingBy(RecordedDecision::requestKey))
                .forEach((key, decisions) -> report.addCase(
                        Promise.IDEMPOTENT_REQUESTS,
                        decisions.size() == 1,
                        () -> "request " + key + " has the decisions " + decisions));
        for (ClientHistory.Answer answer : clients.getAnswers()) {
            RecordedExchange exchange = answer.exchange();
            if (exchange.matchesRoute("POST", "/v1/commands")) {
                RecordedDecision decision = answer.decision();
                report.addCase(
                        Promise.IDEMPOTENT_REQUESTS,
                        decision.requestKey().equals(exchange.formatRequestKey())
                                && decision.device()
                                        .id()
                                        .equals(exchange.request()
                                                .path("device")
                                                .asText())
                                && decision.isClose()
                                        == exchange.request()
                                                .path("action")
                                                .asText()
                                                .equals("CLOSE"),
                        () -> decision + " answered the different request " + exchange.request());
            }
        }
    }
}
