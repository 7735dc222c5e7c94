package io.interlock.gateway.iec104;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.link.LinkParameters;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how far the events of one connection lag behind its replies, which overtake them. Time tags show that. Without them, the
 * queue counts as stalled while the link is <em>saturated</em>: about a window of events arrives in each round trip.
 * A wrong estimate never affects a reading. See journal/bugs/starved-section-change.md.
 */
final class BacklogEstimator {
    /** Stations collect events for about this long before they send them. */
    private static final long MAX_IGNORED_DELAY_NS = MILLISECONDS.toNanos(100);

    /** After this long without an event, and at least a round trip, the queue is empty. */
    private static final long MIN_QUIET_NS = MILLISECONDS.toNanos(500);

    /** The polls of several common addresses end together. */
    private static final long MIN_SAMPLE_NS = MILLISECONDS.toNanos(250);

    /** While the link has room, a delay shrinks by one part in this many of the time, which absorbs the drift of a clock. */
    private static final int DRIFT_DIVISOR = 1_000;

    private final LongSupplier timeTagSupplier;
    private final LinkParameters link;

    private long sampleStartNs;
    private int eventFrameCount;
    private long lastEventNs;
    private boolean isSaturated;

    /** The latest tag of the current sample. Only the first, the last and those around a step back are decoded. */
    private @Nullable Long timeTag;

    private long timeTagArrivalNs;

    /** By how much the station's clock is behind the gateway's. */
    private long clockOffsetNs;

    /** The arrival and the delay of the last decoded tag. */
    private @Nullable Long measuredArrivalNs;

    private long measuredDelayNs;

    /** A time at which the queue was empty, which bounds the delay of a later event whatever its tag. */
    private @Nullable Long emptyQueueNs;

    /** Null without a backlog. */
    private @Nullable Long completeTimeNs;

    private long previousSendTimeNs;

    /** {@code timeTagSupplier} returns the current time as a tag in the zone of the station. */
    BacklogEstimator(LongSupplier timeTagSupplier, LinkParameters link, long nowNs) {
        this.timeTagSupplier = timeTagSupplier;
        this.link = link;
        sampleStartNs = nowNs;
        previousSendTimeNs = nowNs;
        lastEventNs = nowNs - MIN_QUIET_NS;
    }

    /** Records a frame of spontaneous or cyclic data. {@code asdu} is null if its type is not supported. */
    void recordEvent(@Nullable Asdu asdu, long nowNs) {
        eventFrameCount++;
        lastEventNs = nowNs;
        if (asdu != null && asdu.type().hasTimeTag()) {
            long newTag = asdu.objects().getLast().timeTag();
            boolean isFirst = timeTag == null;
            // Only the two tags around a step tell it from a delay that has grown over the whole sample.
            boolean mayBeSetBack = timeTag != null && TimeTag.isEarlierInHour(newTag, timeTag);
            if (mayBeSetBack) {
                measureDelayNs(nowNs);
            }
            timeTag = newTag;
            timeTagArrivalNs = nowNs;
            if (isFirst || mayBeSetBack) {
                measureDelayNs(nowNs);
            }
        }
    }

    /** Call it at the end of each poll. Returns the time from which on events may still be queued, or null if there is no backlog. */
    @Nullable
    Long estimateCompleteTimeNs(long sendTimeNs, long nowNs) {
        long roundTripNs = nowNs - sendTimeNs;
        boolean isSampleComplete = nowNs - sampleStartNs >= MIN_SAMPLE_NS;
        if (isSampleComplete) {
            // Far more than a window in one poll shows a station that delays its replies, and not a long round trip.
            double framesPerRoundTrip = (double) eventFrameCount * roundTripNs / (nowNs - sampleStartNs);
            isSaturated = framesPerRoundTrip >= link.w() / 2.0 && framesPerRoundTrip <= 2.0 * link.k();
            sampleStartNs = nowNs;
            eventFrameCount = 0;
        }
        boolean isQuiet = sendTimeNs - lastEventNs >= Math.max(MIN_QUIET_NS, roundTripNs);
        Long delayNs = measureDelayNs(nowNs);
        if (isQuiet) {
            completeTimeNs = null;
        } else if (delayNs != null) {
            completeTimeNs = delayNs <= MAX_IGNORED_DELAY_NS
                    ? null
                    : sendTimeNs + Math.min(0, Math.max(0, timeTagArrivalNs - sendTimeNs) - delayNs);
        } else if (lastEventNs - previousSendTimeNs >= 0 && isSampleComplete) {
            completeTimeNs =
                    !isSaturated ? null : completeTimeNs == null ? Long.valueOf(previousSendTimeNs) : completeTimeNs;
        }
        // A station that is never quiet may have a wrong clock too.
        if (isQuiet || (emptyQueueNs == null && !isSaturated && isSampleComplete)) {

            emptyQueueNs = sendTimeNs;
        }
        timeTag = null;
        previousSendTimeNs = sendTimeNs;
        return completeTimeNs;
    }

    /** Returns the delay of {@link #timeTag}, or null unless that is valid. An impossible delay corrects the offset of the clocks. */
    private @Nullable Long measureDelayNs(long nowNs) {
        Duration age = timeTag == null
                ? null
                : TimeTag.computeInterval(timeTag, timeTagSupplier.getAsLong()).orElse(null);
        if (age == null) {
            return null;
        }
        long differenceNs = age.toNanos() - (nowNs - timeTagArrivalNs);
        long maxDelayNs = emptyQueueNs == null ? Long.MAX_VALUE : Math.max(0, timeTagArrivalNs - emptyQueueNs);
        long delayNs = differenceNs - clockOffsetNs;
        if (measuredArrivalNs != null) {
            long elapsedNs = timeTagArrivalNs - measuredArrivalNs;
            // A queue keeps its order, so a tag before the previous one shows that the clock was set back.
            boolean isSetBack = delayNs - measuredDelayNs > elapsedNs + MAX_IGNORED_DELAY_NS;
            delayNs = (isSetBack ? measuredDelayNs : delayNs) - (isSaturated ? 0 : elapsedNs / DRIFT_DIVISOR);
        }
        measuredArrivalNs = timeTagArrivalNs;
        measuredDelayNs = Math.clamp(delayNs, 0, maxDelayNs);
        clockOffsetNs = differenceNs - measuredDelayNs;
        return measuredDelayNs;
    }
}
