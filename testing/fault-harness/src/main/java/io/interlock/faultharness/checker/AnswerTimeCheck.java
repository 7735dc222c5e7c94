package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.Exchange;
import io.interlock.faultharness.recording.Observation;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Checks that each command and dispatch of the storm is decided within 250 ms of its scheduled time, retries included.
 * Only a partition, the loss of a majority or overload excuses a late answer, until the recovery is due.
 */
record AnswerTimeCheck(ClientHistory clients, Report report) {
    private static final long DEADLINE_NS = TimeUnit.MILLISECONDS.toNanos(250);

    void checkAnswerTimes() {
        List<Observation.HealedFault> faults = clients.listObservations(Observation.HealedFault.class);
        List<Exchange> exchanges = clients.listExchanges("POST", "/v1/commands|/v1/permits/.*/dispatch").stream()
                .filter(exchange -> exchange.replica().equals(Exchange.ANY_REPLICA))
                .sorted(Comparator.comparingLong(exchange -> exchange.sendNs() - exchange.receiveNs()))
                .toList();
        for (Exchange exchange : exchanges) {
            List<Observation.HealedFault> concurrentFaults = faults.stream()
                    .filter(fault -> fault.startNs() <= exchange.sendNs() + DEADLINE_NS
                            && (exchange.sendNs() - fault.healedNs()) / 1e9 <= AvailabilityCheck.MAX_RECOVERY_SECONDS)
                    .toList();
            long latencyNs = exchange.receiveNs() - exchange.sendNs();
            if (concurrentFaults.stream().noneMatch(Observation.HealedFault::allowsDelay)) {
                report.addCase(
                        Promise.ANSWER_TIME,
                        exchange.hasFinalReply() && latencyNs <= DEADLINE_NS,
                        () -> "request %s got status %d after %.0f ms; faults: %s"
                                .formatted(
                                        exchange.formatRequestKey(),
                                        exchange.status(),
                                        latencyNs / 1e6,
                                        concurrentFaults.stream()
                                                .map(Observation.HealedFault::description)
                                                .toList()));
            }
        }
    }
}
