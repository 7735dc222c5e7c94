package io.interlock.benchmarks.trace;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;

/** Runs actions in virtual time. Each is one version of the network. */
final class TraceTimeline {
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::sequenceNumber));
    private final long durationMs;
    private long nowMs;
    private long eventCount;
    private long version;

    private record Event(long timeMs, long sequenceNumber, Runnable action) {}

    TraceTimeline(long durationMs) {
        this.durationMs = durationMs;
    }

    long getDurationMs() {
        return durationMs;
    }

    long getNowMs() {
        return nowMs;
    }

    long getVersion() {
        return version;
    }

    void scheduleEvent(long delayMs, Runnable action) {
        events.add(new Event(nowMs + delayMs, eventCount++, action));
    }

    void scheduleRepeatedEvent(double periodMs, Runnable action) {
        for (double timeMs = periodMs; timeMs < durationMs; timeMs += periodMs) {
            scheduleEvent((long) timeMs, action);
        }
    }

    /** Passes the version of each event to {@code versionListener} before the event runs. */
    void runEvents(LongConsumer versionListener) {
        for (Event event = events.poll(); event != null && event.timeMs < durationMs; event = events.poll()) {
            nowMs = event.timeMs;
            versionListener.accept(++version);
            event.action.run();
        }
    }
}
