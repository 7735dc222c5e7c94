package io.interlock.workload.bench;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.Request;
import io.interlock.workload.bench.BenchReport.Latencies;
import io.interlock.workload.bench.BenchReport.Latency;
import io.interlock.workload.bench.BenchReport.Outcomes;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Summarizes exchanges. Those scheduled before {@link #startMeasurement} count only as warm-up latency. */
final class ExchangeStatistics {
    private static final int BUSY_STATION_COUNT = 10;

    private final Episodes episodes = new Episodes();
    private final OpeningStatistics openings = new OpeningStatistics();
    private final LatencyRecorder overallRecorder = new LatencyRecorder();
    private final LatencyRecorder warmUpRecorder = new LatencyRecorder();
    private final Map<Purpose, LatencyRecorder> recorders = new EnumMap<>(Purpose.class);
    private final Map<String, Long> refusalsByReason = new TreeMap<>();
    private final Map<String, Long> voidedPermitsByReason = new TreeMap<>();
    private final Map<String, Long> burstOutcomes = new TreeMap<>();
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
    private long decisionCount;
    private long undecidedCount;

    Episodes getEpisodes() {
        return episodes;
    }

    synchronized void startMeasurement(long timeNs) {
        startTimeNs = timeNs;
        gapDetector = new GapDetector(timeNs);
    }

    synchronized void recordExchange(TimedExchange exchange) {
        if (exchange.purpose() == Purpose.COMMAND && exchange.scheduledTimeNs() < firstCommandTimeNs) {
            firstCommandTimeNs = exchange.scheduledTimeNs();
            firstCommandMs = LatencyRecorder.computeLatencyUs(exchange) / 1000.0;
        }
        Purpose purpose =
                exchange.purpose() == Purpose.REPEATED_OPENING ? Purpose.EMERGENCY_OPENING : exchange.purpose();
        if (purpose == Purpose.EMERGENCY_OPENING && exchange.request() instanceof Request.Command command) {
            openings.recordExchange(exchange, command, startTimeNs);
        }
        if (exchange.scheduledTimeNs() < startTimeNs) {
            warmUpRecorder.recordExchange(exchange);
            return;
        }
        getRecorder(purpose).recordExchange(exchange);
        if (purpose.isOperatorRequest()) {
            overallRecorder.recordExchange(exchange);
            episodes.recordExchange(exchange);
        }
        gapDetector.recordExchange(exchange);
        if (exchange.reply() == null) {
            failuresByStatus.merge(String.valueOf(exchange.httpStatus()), 1L, Long::sum);
        } else if (exchange.reply() instanceof Decision decision) {
            decisionCount++;
            undecidedCount += exchange.isUndecided() ? 1 : 0;
            if (purpose == Purpose.COMMAND || purpose == Purpose.DISPATCH) {
                countDecision(decision, purpose == Purpose.DISPATCH);
            } else if (purpose == Purpose.BURST) {
                burstOutcomes.merge(decision.outcome().name(), 1L, Long::sum);
            }
        }
    }

    synchronized Latencies summarizeLatencies() {
        return new Latencies(
                overallRecorder.summarizeLatency(),
                summarizeLatency(Purpose.COMMAND),
                summarizeLatency(Purpose.DISPATCH),
                summarizeLatency(Purpose.EMPTY_ENTRY),
                summarizeLatency(Purpose.CANCELLATION),
                summarizeLatency(Purpose.HELD_PERMIT),
                summarizeLatency(Purpose.EMERGENCY_OPENING),
                summarizeLatency(Purpose.OVERRIDE),
                summarizeLatency(Purpose.TAG),
                summarizeLatency(Purpose.RECLOSING),
                summarizeLatency(Purpose.BURST),
                summarizeLatency(Purpose.BURST_CANCELLATION),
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
                decisionCount,
                undecidedCount,
                burstOutcomes,
                busyStationCommandCount,
                refusalsByReason,
                voidedPermitsByReason,
                failuresByStatus);
    }

    synchronized List<BenchReport.Episode> summarizeEpisodes() {
        return episodes.summarizeEpisodes(startTimeNs);
    }

    synchronized BenchReport.Openings summarizeOpenings() {
        return openings.summarizeOpenings();
    }

    static void countReasons(Stream<Reason> reasons, Map<String, Long> countsByCode) {
        reasons.map(Reason::code).distinct().forEach(code -> countsByCode.merge(code.name(), 1L, Long::sum));
    }

    private void countDecision(Decision decision, boolean isDispatch) {
        countReasons(decision.reasons().stream(), isDispatch ? voidedPermitsByReason : refusalsByReason);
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
