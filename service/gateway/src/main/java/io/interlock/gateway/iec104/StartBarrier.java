package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.iec104.link.LinkLayer;

/**
 * Delays the first interrogation of a connection. After STARTDT, some outstations repeat every ASDU that the previous connection
 * left unacknowledged, and an old reply would count for a new poll. They precede all others, and
 * have arrived once a test frame, which was sent after the start, is confirmed on an idle line. If the line does not become idle,
 * the last reply of the previous connection may still be queued.
 */
final class StartBarrier {
    /** The silence after the start and after each ASDU, for an outstation that confirms test frames at once, but sends its queue from a periodic task. */
    private static final long MIN_DURATION_NS = MILLISECONDS.toNanos(50);

    private static final long EXTENDED_DURATION_NS = SECONDS.toNanos(1);

    /** Exceeds the transmission time of a test frame at 9.6 kbit/s. A confirmation that follows an ASDU this closely may have overtaken others. */
    private static final long MIN_IDLE_NS = MILLISECONDS.toNanos(100);

    /** The longest round trip at which readings can stay fresh. */
    private static final long MAX_ROUND_TRIP_NS = SECONDS.toNanos(1);

    /** The default k. It covers the replies that had arrived on the previous connection, without an acknowledgement. */
    private static final int MIN_BUSY_FRAME_COUNT = 12;

    /** A backlog at 9.6 kbit/s has longer intervals. It is awaited, because an undated reply costs such a line several seconds. */
    private static final long FAST_FRAME_INTERVAL_NS = MILLISECONDS.toNanos(45);

    private static final long MAX_BUSY_DURATION_NS = SECONDS.toNanos(2);

    private final LinkLayer link;
    private final long minDurationNs;
    private long startNs;
    private long earliestEndNs;
    private long testSentNs;
    private long receivedCountAtTest;
    private long lastAsduNs;
    private boolean isPassed;
    private boolean wasLineBusy;

    /** {@code isExtended} is for an outstation that has sent more replies than polls on the previous connection. */
    StartBarrier(LinkLayer link, boolean isExtended) {
        this.link = link;
        minDurationNs = isExtended ? EXTENDED_DURATION_NS : MIN_DURATION_NS;
    }

    /** Call it when STARTDT is confirmed. Returns the delay after which {@link #tryPass} is due. */
    long startWaiting(long nowNs) {
        startNs = nowNs;
        earliestEndNs = nowNs + minDurationNs;
        sendTestFrame(nowNs);
        return minDurationNs;
    }

    /** Call it for each ASDU until the barrier is passed. Returns the delay after which {@link #tryPass} is due. */
    long recordAsdu(long nowNs) {
        lastAsduNs = nowNs;
        long delayNs = Math.max(MIN_DURATION_NS, earliestEndNs - nowNs);
        earliestEndNs = nowNs + delayNs;
        return delayNs;
    }

    /** Returns true once polls may start. Call it after each frame and timer. */
    boolean tryPass(long nowNs) {
        if (isPassed || !link.isStarted()) {
            return isPassed;
        }
        long frameCount = link.getReceivedCount();
        if (frameCount >= MIN_BUSY_FRAME_COUNT
                && (nowNs - startNs < frameCount * FAST_FRAME_INTERVAL_NS || nowNs - startNs >= MAX_BUSY_DURATION_NS)) {
            wasLineBusy = true;
            isPassed = true;
        } else if (!link.isTestOutstanding() && nowNs - earliestEndNs >= 0) {
            isPassed = link.getReceivedCount() == receivedCountAtTest || nowNs - lastAsduNs >= MIN_IDLE_NS;
            // A station whose window is full is silent too.
            wasLineBusy = isPassed && link.hasReceivedWindow();
            if (!isPassed) {
                sendTestFrame(nowNs);
            }
        }
        return isPassed;
    }

    boolean isPassed() {
        return isPassed;
    }

    /** Returns true if the barrier was passed although an old reply may still follow. */
    boolean wasLineBusy() {
        return wasLineBusy;
    }

    boolean isOverdue(long nowNs) {
        return !isPassed && link.isTestOutstanding() && nowNs - testSentNs > MAX_ROUND_TRIP_NS;
    }

    private void sendTestFrame(long nowNs) {
        testSentNs = nowNs;
        receivedCountAtTest = link.getReceivedCount();
        link.sendTestFrame(nowNs);
    }
}
