package io.interlock.core.telemetry;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.state.log.MovementCursor;
import io.interlock.core.state.table.StationStream;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import org.jspecify.annotations.Nullable;

/** How far the leader has read one gateway's reports of one IEC 104 station, logged or not. Times are log times. */
final class PrivateStream {
    /** Replies overtake events, so a gateway can report a movement while its watermark advances by this much. */
    private static final long MAX_EVENT_LAG_MS = 1_500;

    /** The default t1. A link that outlasts its last watermark by more has no stream, and is a standby connection. */
    private static final long MAX_STALL_MS = 15_000;

    private final String gateway;
    private final StationStream previousTermStream;
    private final boolean wasLinkedAtTermStart;

    /** The watermarks after {@link #completeUntilMs}, in strictly increasing order. */
    private final LongArrayFIFOQueue recentWatermarksMs = new LongArrayFIFOQueue();

    private @Nullable Long epoch;
    private long sequence;
    private long watermarkMs = Long.MIN_VALUE;
    private long completeUntilMs = Long.MIN_VALUE;
    private long backlogStartMs = Long.MIN_VALUE;
    private long restartMs = Long.MIN_VALUE;
    private long lastLinkedMs;
    private boolean isRestarting;
    private boolean hasDiscardedClose;

    PrivateStream(String gateway, StationStream previousTermStream, long termStartMs, boolean wasLinkedAtTermStart) {
        this.gateway = gateway;
        this.previousTermStream = previousTermStream;
        this.wasLinkedAtTermStart = wasLinkedAtTermStart;
        lastLinkedMs = wasLinkedAtTermStart ? termStartMs : Long.MIN_VALUE;
    }

    /** Starts to read {@code report}, and returns true if it follows a gap. {@code applied} is the logged stream. */
    boolean startReport(StationReport report, StationStream applied, long logTimeMs) {
        if (epoch == null && previousTermStream.hasEpoch(report.epoch())) {
            epoch = report.epoch();
            sequence = previousTermStream.sequence();
        }
        boolean isSameEpoch = epoch != null && epoch == report.epoch();
        if (isSameEpoch && report.fromSequence() <= sequence) {
            return false;
        }
        epoch = report.epoch();
        sequence = report.fromSequence();
        if (report.snapshot() != null) {
            isRestarting = true;
            restartMs = logTimeMs;
            backlogStartMs = estimateBacklogStartMs(applied);
        }
        return true;
    }

    /**
     * A station repeats what it queued while this gateway had no link or, with a single active connection, what the previous
     * connection did not acknowledge.
     */
    private long estimateBacklogStartMs(StationStream applied) {
        if (completeUntilMs != Long.MIN_VALUE && lastLinkedMs <= watermarkMs + MAX_STALL_MS) {
            return completeUntilMs;
        }
        if (applied.watermark() == null) {
            return Long.MIN_VALUE;
        }
        long appliedMs = applied.watermark().logTimeMs();
        if (lastLinkedMs != Long.MIN_VALUE) {
            return Math.min(lastLinkedMs, appliedMs) - MAX_EVENT_LAG_MS;
        }
        boolean hasOtherStream = applied.activeGateway() != null && !gateway.equals(applied.activeGateway());
        return hasOtherStream ? Long.MIN_VALUE : appliedMs - MAX_EVENT_LAG_MS;
    }

    /** Records that the gateway has a link at {@code logTimeMs}, with or without a stream. */
    void markLinked(long logTimeMs) {
        lastLinkedMs = logTimeMs;
    }

    /** {@code reportWatermarkMs} is {@link Long#MIN_VALUE} unless the report has a valid watermark. */
    void finishReport(long toSequence, long reportWatermarkMs) {
        sequence = Math.max(sequence, toSequence);
        if (reportWatermarkMs <= watermarkMs) {
            return;
        }
        watermarkMs = reportWatermarkMs;
        recentWatermarksMs.enqueue(watermarkMs);
        long limitMs = isRestarting ? watermarkMs : watermarkMs - MAX_EVENT_LAG_MS;
        while (!recentWatermarksMs.isEmpty() && recentWatermarksMs.firstLong() <= limitMs) {
            completeUntilMs = recentWatermarksMs.dequeueLong();
        }
        isRestarting = false;
    }

    String getGateway() {
        return gateway;
    }

    /** Returns null before the gateway's first report of this term. */
    @Nullable
    Long getEpoch() {
        return epoch;
    }

    /** Returns true unless this leader has seen that {@code cursor} of an earlier term belongs to another stream. */
    boolean continuesCursor(MovementCursor cursor) {
        return !hasRestarted() && (epoch == null || epoch == cursor.epoch());
    }

    long getSequence() {
        return sequence;
    }

    long getWatermarkMs() {
        return watermarkMs;
    }

    /** Returns the time before which the gateway has reported every movement that it received. */
    long getCompleteUntilMs() {
        return completeUntilMs;
    }

    /** Returns true if this leader has read a snapshot after a gap. */
    boolean hasRestarted() {
        return restartMs != Long.MIN_VALUE;
    }

    /** Records that a close of a released switch was taken for a repetition, although it may be a new movement. */
    void markCloseDiscarded() {
        hasDiscardedClose = true;
    }

    /** Returns true if {@link #markCloseDiscarded} was called since the previous call. */
    boolean takeDiscardedClose() {
        boolean wasDiscarded = hasDiscardedClose;
        hasDiscardedClose = false;
        return wasDiscarded;
    }

    /** Returns when the snapshot after the last gap arrived. */
    long getRestartMs() {
        return restartMs;
    }

    /** Returns the earliest time of an event that the station may repeat after the last gap. */
    long getBacklogStartMs() {
        return backlogStartMs;
    }

    /** Returns true if earlier leaders logged this stream, so that sequence numbers identify what they logged. */
    boolean continuesPreviousTerm() {
        return epoch != null && previousTermStream.hasEpoch(epoch);
    }

    boolean wasLinkedAtTermStart() {
        return wasLinkedAtTermStart;
    }
}
