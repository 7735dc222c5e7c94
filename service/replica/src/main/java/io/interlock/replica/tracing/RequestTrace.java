package io.interlock.replica.tracing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.protocol.http.ReplicaProfile;
import io.interlock.protocol.http.ReplicaProfile.PhaseTime;
import io.interlock.protocol.http.RequestPhase;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The time of one request in each phase so far. Thread-safe, and rarely contended, because a request is on one thread at a time. */
final class RequestTrace {
    private static final RequestPhase[] PHASES = RequestPhase.values();

    private final String requestId;
    private final boolean isForwarded;
    private final long startNs;
    private final long[] durationsNs = new long[PHASES.length];
    private RequestPhase phase;
    private long phaseStartNs;

    RequestTrace(String requestId, boolean isForwarded, RequestPhase firstPhase, long startNs) {
        this.requestId = requestId;
        this.isForwarded = isForwarded;
        this.startNs = startNs;
        phase = firstPhase;
        phaseStartNs = startNs;
    }

    long getStartNs() {
        return startNs;
    }

    /** A {@code timeNs} before the start of the current phase counts as that start. */
    synchronized void enterPhase(RequestPhase nextPhase, long timeNs) {
        long durationNs = Math.max(0, timeNs - phaseStartNs);
        durationsNs[phase.ordinal()] += durationNs;
        phaseStartNs += durationNs;
        phase = nextPhase;
    }

    synchronized void changePhase(RequestPhase expectedPhase, RequestPhase nextPhase, long timeNs) {
        if (phase == expectedPhase) {
            enterPhase(nextPhase, timeNs);
        }
    }

    /** Ends the last phase at {@code endNs}, and records each entered phase in its timer. */
    synchronized void finishTrace(long endNs, Map<RequestPhase, Timer> timers) {
        enterPhase(phase, endNs);
        timers.forEach((each, timer) -> {
            if (durationsNs[each.ordinal()] > 0) {
                timer.record(durationsNs[each.ordinal()], NANOSECONDS);
            }
        });
    }

    synchronized ReplicaProfile.Trace describeTrace() {
        List<PhaseTime> phases = Stream.of(PHASES)
                .filter(each -> durationsNs[each.ordinal()] > 0)
                .map(each -> new PhaseTime(each, NANOSECONDS.toMicros(durationsNs[each.ordinal()])))
                .toList();
        return new ReplicaProfile.Trace(requestId, isForwarded, NANOSECONDS.toMicros(phaseStartNs), phases);
    }
}
