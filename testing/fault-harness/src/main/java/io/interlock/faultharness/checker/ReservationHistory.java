package io.interlock.faultharness.checker;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.RecordedExchange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The devices that may have had an outstanding permit, of any client. The record does not prove when a dispatched one ends. */
final class ReservationHistory {
    private final Map<Grid.Point, NavigableMap<Long, RecordedDecision>> acceptancesByDevice = new HashMap<>();
    private final Map<String, List<RecordedExchange>> cancellationsByPermit;

    ReservationHistory(ClientHistory clients) {
        cancellationsByPermit = clients.groupExchangesById("DELETE", "/v1/permits/.*");
        clients.getDecisions().stream()
                .filter(RecordedDecision::isAccepted)
                .forEach(decision -> acceptancesByDevice
                        .computeIfAbsent(decision.device(), device -> new TreeMap<>())
                        .put(decision.version(), decision));
    }

    /** Returns false only if the record proves that {@code device} had no outstanding permit at {@code timed}. */
    boolean mayHavePermit(Grid.Point device, TimedDecision timed) {
        NavigableMap<Long, RecordedDecision> acceptances = acceptancesByDevice.get(device);
        if (acceptances == null) {
            return false;
        }
        for (RecordedDecision acceptance : acceptances
                .headMap(timed.decision().version(), false)
                .reversed()
                .values()) {
            if (cancellationsByPermit.getOrDefault(acceptance.permitId(), List.of()).stream()
                    .noneMatch(attempt -> attempt.hasSucceeded() && attempt.receiveNs() < timed.earliestNs())) {
                return true;
            }
            // Only an opening is accepted while an earlier permit reserves its device.
            if (!acceptance.isLoadBreakingOpening()) {
                return false;
            }
        }
        return false;
    }
}
