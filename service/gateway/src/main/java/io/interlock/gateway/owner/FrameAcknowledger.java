package io.interlock.gateway.owner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.driver.StationConnection;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Acknowledges the frames of one connection once their records are committed. If the outstation would otherwise wait, a synced
 * write-ahead log suffices. It closes the connection before the driver's timeout can acknowledge a frame from memory.
 */
final class FrameAcknowledger {
    /** Exceeds the interval of the connection's timer. */
    private static final long TIMEOUT_MARGIN_NS = MILLISECONDS.toNanos(250);

    private final StationConnection connection;
    private final StreamWriter writer;
    private final QueueFence fence;
    private final long timeoutNs;
    private final EventLoop loop;

    /** The arrival times of the frames that may not be acknowledged yet. */
    private final Deque<Long> arrivalTimesNs = new ArrayDeque<>();

    private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();
    private long recordCount;
    private long releasedFrameCount;
    private long completeFrameCount;
    private boolean isAwaitingWriter;

    /** The first {@code frameCount} frames have no record after the first {@code recordCount}. */
    private record Checkpoint(long frameCount, long recordCount) {}

    FrameAcknowledger(StationConnection connection, StreamWriter writer, QueueFence fence, EventLoop loop) {

        this.connection = connection;
        this.writer = writer;
        this.fence = fence;
        timeoutNs = fence.getAcknowledgementTimeoutNs();
        this.loop = loop;
    }

    /** Records that the latest record of this connection is the last of the writer's first {@code newRecordCount}. */
    void setRecordCount(long newRecordCount) {
        recordCount = newRecordCount;
    }

    void addFrame(long nowNs) {
        arrivalTimesNs.add(nowNs);
    }

    /** Call it when the frames so far can cause no further record. */
    void markRecordsComplete() {
        long frameCount = releasedFrameCount + arrivalTimesNs.size() - fence.getWithheldFrameCount();
        if (frameCount > completeFrameCount) {
            completeFrameCount = frameCount;
            checkpoints.add(new Checkpoint(frameCount, recordCount));
        }
    }

    /** Throws {@link InvalidInputException}, which closes the connection, if a frame's timeout is near. */
    void acknowledgeFrames() {
        long nowNs = loop.getMonotonicTimeNs();
        if (!fence.mayAcknowledge()) {
            checkTimeout(nowNs, "this gateway's lease has expired, and eventQueue is 'shared'");
            return;
        }
        releaseFrames(writer.getCommittedCount());
        if (connection.isAcknowledgementDue() || getWaitNs(nowNs) >= timeoutNs / 2) {
            releaseFrames(writer.getDurableCount());
        }
        checkTimeout(nowNs, "an event is neither committed nor on this gateway's disk, so it cannot be acknowledged");
        if (connection.isAcknowledgementDue() && !checkpoints.isEmpty() && !isAwaitingWriter) {
            isAwaitingWriter = true;
            writer.runWhenDurable(
                    checkpoints.getFirst().recordCount(),
                    () -> connection.executeIfOpen(() -> {
                        isAwaitingWriter = false;
                        acknowledgeFrames();
                    }));
        }
    }

    private void checkTimeout(long nowNs, String reason) {
        if (getWaitNs(nowNs) >= timeoutNs - TIMEOUT_MARGIN_NS) {
            throw new InvalidInputException(reason);
        }
    }

    private void releaseFrames(long safeRecordCount) {
        while (!checkpoints.isEmpty() && checkpoints.getFirst().recordCount() <= safeRecordCount) {
            for (long frameCount = checkpoints.removeFirst().frameCount();
                    releasedFrameCount < frameCount;
                    releasedFrameCount++) {
                arrivalTimesNs.removeFirst();
            }
        }
        connection.acknowledgeThrough(releasedFrameCount);
    }

    private long getWaitNs(long nowNs) {
        return arrivalTimesNs.isEmpty() ? 0 : nowNs - arrivalTimesNs.getFirst();
    }
}
