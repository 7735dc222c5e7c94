package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.RecordedExchange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What happened to one permit.
 *
 * @param dispatches the decisions that dispatched it; the issuing decision may be one
 * @param cancellations all attempts to cancel it
 */
record PermitHistory(TimedDecision issue, List<TimedDecision> dispatches, List<RecordedExchange> cancellations) {
    /** Returns the permits by id, in the order of their issue. */
    static Map<String, PermitHistory> collectPermits(ClientHistory clients) {
        Map<String, List<RecordedExchange>> cancellations = clients.groupExchangesById("DELETE", "/v1/permits/.*");
        Map<String, PermitHistory> permits = new LinkedHashMap<>();
        for (TimedDecision timed : clients.getTimedDecisions()) {
            if (timed.decision().isAccepted()) {
                PermitHistory permit = permits.computeIfAbsent(
                        timed.decision().permitId(),
                        id -> new PermitHistory(timed, new ArrayList<>(), cancellations.getOrDefault(id, List.of())));
                if (timed.decision().isDispatched()) {
                    permit.dispatches().add(timed);
                }
            }
        }
        return permits;
    }

    boolean isCancelled() {
        return cancellations.stream().anyMatch(RecordedExchange::hasSucceeded);
    }

    /** Returns whether the record proves that this permit was still outstanding at the later decision {@code timed}. */
    boolean isOutstandingAt(TimedDecision timed, FieldHistory field) {
        return dispatches.stream()
                        .anyMatch(dispatch ->
                                dispatch.decision().version() > timed.decision().version())
                || field.findEndTimeNs(issue.decision().permitId())
                        .filter(endNs -> endNs > timed.latestNs())
                        .isPresent()
                || (isCancelled() && cancellations.stream().allMatch(attempt -> attempt.sendNs() > timed.latestNs()));
    }
}
