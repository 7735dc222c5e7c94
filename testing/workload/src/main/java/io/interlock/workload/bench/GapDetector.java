package io.interlock.workload.bench;

import io.interlock.workload.operator.TimedExchange;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds the longest time in which a request was waiting and no request was answered. The plain distance between answers
 * would mostly measure the idle time between random arrivals. Exchanges must arrive in the order of their answers.
 */
public final class GapDetector {
    private static final int MAX_SILENCE_COUNT = 10_000;

    /** Intervals between consecutive answers that could still contain a longer gap, newest first. */
    private final Deque<Silence> silences = new ArrayDeque<>();

    private long lastAnswerTimeNs;
    private long longestGapNs;

    private record Silence(long startTimeNs, long endTimeNs) {}

    public GapDetector(long startTimeNs) {
        lastAnswerTimeNs = startTimeNs;
    }

    public void recordExchange(TimedExchange exchange) {
        Silence current = new Silence(lastAnswerTimeNs, exchange.answerTimeNs());
        silences.addFirst(current);
        for (Silence silence : silences) {
            if (silence.endTimeNs() <= exchange.scheduledTimeNs()) {
                break;
            }
            longestGapNs = Math.max(
                    longestGapNs, silence.endTimeNs() - Math.max(silence.startTimeNs(), exchange.scheduledTimeNs()));
        }
        if (!exchange.isAnswered() || current.endTimeNs() - current.startTimeNs() <= longestGapNs) {
            silences.removeFirst();
        } else if (silences.size() > MAX_SILENCE_COUNT) {
            silences.removeLast();
        }
        if (exchange.isAnswered()) {
            lastAnswerTimeNs = exchange.answerTimeNs();
        }
    }

    public double getLongestGapMs() {
        return Math.round(longestGapNs / 1e3) / 1e3;
    }
}
