package io.interlock.workload.bench;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Request;
import io.interlock.workload.bench.BenchReport.Openings;
import io.interlock.workload.operator.OpeningResult;
import io.interlock.workload.operator.TimedExchange;
import io.interlock.workload.operator.TimedExchange.Purpose;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Follows each emergency opening through its override and its repetitions. One device has one opening at a time. */
final class OpeningStatistics {
    private final Map<String, Opening> openingsByDevice = new HashMap<>();
    private final Map<String, Long> blockedByReason = new TreeMap<>();
    private long count;
    private long dispatchedCount;
    private long overriddenCount;
    private long blockedCount;
    private long longestBlockedNs;

    private static final class Opening {
        final long startTimeNs;
        boolean wasBlocked;

        Opening(long startTimeNs) {
            this.startTimeNs = startTimeNs;
        }
    }

    /** Counts only openings that start at or after {@code measurementStartNs}. Earlier ones add to the longest time. */
    void recordExchange(TimedExchange exchange, Request.Command command, long measurementStartNs) {
        if (exchange.purpose() == Purpose.EMERGENCY_OPENING) {
            openingsByDevice.put(command.device(), new Opening(exchange.scheduledTimeNs()));
        }
        Opening opening = Objects.requireNonNull(openingsByDevice.get(command.device()));
        OpeningResult result = OpeningResult.classifyExchange(exchange);
        if (result == OpeningResult.BLOCKED) {
            longestBlockedNs = Math.max(longestBlockedNs, exchange.answerTimeNs() - opening.startTimeNs);
        }
        if (opening.startTimeNs < measurementStartNs) {
            return;
        }
        count += exchange.purpose() == Purpose.EMERGENCY_OPENING ? 1 : 0;
        if (result == OpeningResult.DISPATCHED) {
            dispatchedCount++;
            overriddenCount += command.overrideId() == null ? 0 : 1;
        } else if (result == OpeningResult.BLOCKED
                && !opening.wasBlocked
                && exchange.reply() instanceof Decision refusal) {
            opening.wasBlocked = true;
            blockedCount++;
            ExchangeStatistics.countReasons(
                    refusal.reasons().stream().filter(reason -> !reason.allowsOverride()), blockedByReason);
        }
    }

    Openings summarizeOpenings() {
        return new Openings(
                count,
                dispatchedCount,
                overriddenCount,
                blockedCount,
                blockedByReason,
                TimeUnit.NANOSECONDS.toMillis(longestBlockedNs));
    }
}
