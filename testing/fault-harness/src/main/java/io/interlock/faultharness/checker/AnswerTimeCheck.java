package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation.HealedFault;
import io.interlock.faultharness.recording.ScadaCommand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that each command and dispatch, also of a SCADA, is decided within 250 ms, retries included. For the Java client,
 * only a partition, the loss of a majority or overload excuses a late answer, until the recovery is due. The other
 * clients have no fast failover, so for them every fault does.
 */
record AnswerTimeCheck(ClientHistory clients, Report report) {
    static final long DEADLINE_MS = 250;

    /** {@code latencyMs} is infinite if no attempt got a final reply. */
    private record TimedRequest(String key, long sendNs, double latencyMs, boolean hasFastFailover) {
        boolean overlapsFault(HealedFault fault) {
            return fault.startNs() <= sendNs + TimeUnit.MILLISECONDS.toNanos(DEADLINE_MS)
                    && (sendNs - fault.healedNs()) / 1e9 <= AvailabilityCheck.MAX_RECOVERY_SECONDS;
        }
    }

    void checkAnswerTimes() {
        List<HealedFault> faults = clients.listObservations(HealedFault.class);
        List<Double> latenciesMs = new ArrayList<>();
        Map<String, Integer> lateCountByFaults = new TreeMap<>();
        for (TimedRequest request : listRequestsSlowestFirst()) {
            List<HealedFault> concurrentFaults =
                    faults.stream().filter(request::overlapsFault).toList();
            if (concurrentFaults.stream().anyMatch(fault -> fault.allowsDelay() || !request.hasFastFailover())) {
                continue;
            }
            String faultText = concurrentFaults.stream()
                    .map(HealedFault::description)
                    .toList()
                    .toString();
            boolean isTimely = request.latencyMs() <= DEADLINE_MS;
            latenciesMs.add(request.latencyMs());
            if (!isTimely) {
                lateCountByFaults.merge(faultText, 1, Integer::sum);
            }
            report.addCase(
                    Promise.ANSWER_TIME,
                    isTimely,
                    () -> "request %s took %.0f ms; faults: %s"
                            .formatted(request.key(), request.latencyMs(), faultText));
        }
        if (!latenciesMs.isEmpty()) {
            report.addNote("Answer times: median %.1f ms, p99 %.1f ms, maximum %.1f ms"
                    .formatted(
                            latenciesMs.get(latenciesMs.size() / 2),
                            latenciesMs.get(latenciesMs.size() / 100),
                            latenciesMs.getFirst()));
        }
        lateCountByFaults.forEach((faultText, count) -> report.addNote(count + " late answers; faults: " + faultText));
    }

    private List<TimedRequest> listRequestsSlowestFirst() {
        Stream<TimedRequest> httpRequests = clients
                .listExchanges("POST", "/v1/commands|/v1/permits/.*/dispatch")
                .stream()
                .collect(Collectors.groupingBy(RecordedExchange::formatRequestKey))
                .values()
                .stream()
                .map(AnswerTimeCheck::mergeAttempts);
        Stream<TimedRequest> scadaRequests = clients.listObservations(ScadaCommand.class).stream()
                .filter(command -> !command.step().equals("DESELECT")
                        && (command.hasPositiveConfirmation() || command.hasNegativeConfirmation()))
                .map(command -> new TimedRequest(
                        command.formatRequestKey(),
                        command.issueNs(),
                        (command.receiveNs() - command.issueNs()) / 1e6,
                        false));
        return Stream.concat(httpRequests, scadaRequests)
                .sorted(Comparator.comparingDouble(TimedRequest::latencyMs).reversed())
                .toList();
    }

    private static TimedRequest mergeAttempts(List<RecordedExchange> attempts) {
        RecordedExchange first = attempts.stream()
                .min(Comparator.comparingLong(RecordedExchange::sendNs))
                .orElseThrow();
        double latencyMs = attempts.stream()
                .filter(RecordedExchange::hasFinalReply)
                .mapToDouble(attempt -> (attempt.receiveNs() - first.sendNs()) / 1e6)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        return new TimedRequest(
                first.formatRequestKey(),
                first.sendNs(),
                latencyMs,
                first.replica().equals(RecordedExchange.ANY_REPLICA));
    }
}
