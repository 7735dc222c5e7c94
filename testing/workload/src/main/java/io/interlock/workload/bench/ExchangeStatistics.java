package io.interlock.workload.bench;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.rules.Reason;
import io.interlock.workload.bench.BenchReport.Latencies;
import io.interlock.workload.bench.BenchReport.Latency;
import io.interlock.workload.bench.BenchReport.Outcomes;
import io.interlock.workload.operator.Exchange;
import io.interlock.workload.operator.Exchange.Purpose;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Summarizes exchanges. Those scheduled before {@link #startMeasurement} count only as warm-up latency. */
final class ExchangeStatistics {
    private static final int BUSY_STATION_COUNT = 10;

    private final LatencyRecorder warmUpRecorder = new LatencyRecorder();
    private final Map<Purpose, LatencyRecorder> recorders = new EnumMap<>(Purpose.class);
    private final Map<String, Long> refusalsByReason = new TreeMap<>();
    private final Map<String, Long> voidedPermitsByReason = new TreeMap<>();
    private final Map<String, Long> failuresByStatus = new TreeMap<>();
    private final Map<String, Long> commandCountsByStation = new HashMap<>();
    private long startTimeNs = Long.MAX_VALUE;
    private GapDetector gapDetector = new GapDetector(0);
    private long firstCommandTimeNs = Long.MAX_VALUE;
    private double firstCommandMs;
    private long permittedCount;
    private long refusedCount;
    private long dispatchedCount;
    private long voidedCount;

    synchronized void startMeasurement(long timeNs) {
        startTimeNs = timeNs;
        gapDetector = new GapDetector(timeNs);
    }

    synchronized void recordExchange(Exchange exchange) {
        if (exchange.purpose() == Purpose.COMMAND && exchange.scheduledTimeNs() < firstCommandTimeNs) {
            firstCommandTimeNs = exchange.scheduledTimeNs();
            firstCommandMs = LatencyRecorder.computeLatencyUs(exchange) / 1000.0;
        }
        if (exchange.scheduledTimeNs() < startTimeNs) {
            warmUpRecorder.recordExchange(exchange);
            return;
        }
        getRecorder(exchange.purpose()).recordExchange(exchange);
        gapDetector.recordExchange(exchange);
        if (exchange.reply() == null) {
            failuresByStatus.merge(String.valueOf(exchange.httpStatus()), 1L, Long::sum);
        } else if (exchange.reply() instanceof Decision decision && exchange.purpose() != Purpose.HELD_PERMIT) {
            countDecision(decision, exchange.purpose() == Purpose.DISPATCH);
        }
    }

    synchronized Latencies summarizeLatencies() {
        return new Latencies(
                summarizeLatency(Purpose.COMMAND),
                summarizeLatency(Purpose.DISPATCH),
                summarizeLatency(Purpose.EMPTY_ENTRY),
                summarizeLatency(Purpose.CANCELLATION),
                summarizeLatency(Purpose.HELD_PERMIT),
                warmUpRecorder.summarizeLatency(),
                firstCommandMs,
                gapDetector.getLongestGapMs());
    }

    synchronized Outcomes summarizeOutcomes() {
        long busyStationCommandCount = commandCountsByStation.values().stream()
                .sorted(Comparator.reverseOrder())
                .limit(BUSY_STATION_COUNT)
                .mapToLong(Long::longValue)
                .sum();
        return new Outcomes(
                permittedCount,
                refusedCount,
                dispatchedCount,
                voidedCount,
                busyStationCommandCount,
                refusalsByReason,
                voidedPermitsByReason,
                failuresByStatus);
    }

    private void countDecision(Decision decision, boolean isDispatch) {
        Map<String, Long> countsByReason = isDispatch ? voidedPermitsByReason : refusalsByReason;
        decision.reasons().stream()
                .map(Reason::code)
                .distinct()
                .forEach(code -> countsByReason.merge(code.name(), 1L, Long::sum));
        int refusal = decision.outcome() == Outcome.REFUSED ? 1 : 0;
        if (isDispatch) {
            voidedCount += refusal;
            dispatchedCount += 1 - refusal;
        } else {
            refusedCount += refusal;
            permittedCount += 1 - refusal;
            commandCountsByStation.merge(decision.station(), 1L, Long::sum);
        }
    }

    private Latency summarizeLatency(Purpose purpose) {
        return getRecorder(purpose).summarizeLatency();
    }

    private LatencyRecorder getRecorder(Purpose purpose) {
        return recorders.computeIfAbsent(purpose, unused -> new LatencyRecorder());
    }
}
