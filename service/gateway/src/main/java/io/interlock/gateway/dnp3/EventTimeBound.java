package io.interlock.gateway.dnp3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Gives the events of one outstation address their earliest possible time on the gateway's clock. An event follows the last request
 * that found the queue empty. Each time tag therefore bounds the offset of the outstation's clock, which may be wrong by any amount,
 * and the tightest recent bound dates later events.
 */
final class EventTimeBound {
    /** In this time, two clocks with an error of 100 ppm each drift apart by 12 ms. */
    private static final long MAX_SAMPLE_AGE_NS = SECONDS.toNanos(60);

    private @Nullable Long emptyQueueNs;

    /** The event that has followed its {@link #emptyQueueNs} most closely. */
    private @Nullable Sample sample;

    private record Sample(long timeTagMs, long earliestNs) {}

    /** The response to the request of {@code sendTimeNs} has left no event queued. */
    void recordEmptyQueue(long sendTimeNs) {
        emptyQueueNs = sendTimeNs;
    }

    /** Call it for each event that arrives at {@code nowNs}, before its response is recorded. */
    long computeEarliestTimeNs(@Nullable Long timeTagMs, long nowNs) {
        if (emptyQueueNs == null) {
            return nowNs - MAX_SAMPLE_AGE_NS;
        }
        if (timeTagMs == null) {
            return emptyQueueNs;
        }
        if (sample != null && nowNs - sample.earliestNs() <= MAX_SAMPLE_AGE_NS) {
            long sinceSampleNs = MILLISECONDS.toNanos(timeTagMs - sample.timeTagMs());
            // A time after the arrival shows that the outstation's clock was set forward.
            if (sinceSampleNs > emptyQueueNs - sample.earliestNs() && sinceSampleNs <= nowNs - sample.earliestNs()) {
                return sample.earliestNs() + sinceSampleNs;
            }
        }
        sample = new Sample(timeTagMs, emptyQueueNs);
        return emptyQueueNs;
    }
}
