package io.interlock.gateway.eventexchange;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.gateway.driver.StationConnection;
import io.interlock.gateway.uplink.DiagnosisReporter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Withholds the acknowledgement of an event that changes a point until the cluster has it. If the gateway fails before,
 * the station repeats the event on its next connection, whose polls may be answered from a stale cache.
 */
final class EventAcknowledger {
    /** By then a poll has normally confirmed the event, which then needs no log entry. */
    private static final long REPORT_DELAY_NS = MILLISECONDS.toNanos(300);

    private static final long NO_FRAME = Long.MAX_VALUE;

    private final StationConnection connection;
    private final List<StationMonitor> monitors;
    private final DiagnosisReporter reporter;
    private final boolean isProxied;

    /** The unacknowledged frames that changed a point, in ascending order. */
    private final Deque<Long> changeFrameIndexes = new ArrayDeque<>();

    private long firstReportedFrameIndex = NO_FRAME;
    private long firstUnreportedFrameIndex = NO_FRAME;
    private long firstUnreportedTimeNs;
    private boolean isAwaitingCommit;

    EventAcknowledger(
            StationConnection connection,
            List<StationMonitor> monitors,
            DiagnosisReporter reporter,
            boolean isProxied) {
        this.connection = connection;
        this.monitors = monitors;
        this.reporter = reporter;
        this.isProxied = isProxied;
    }

    /** Call it after the monitors and the connection's listener have processed each I-frame. */
    void acceptFrame(long nowNs) {
        boolean hasChange = false;
        for (StationMonitor monitor : monitors) {
            hasChange |= monitor.pollChange();
        }
        if (hasChange) {
            changeFrameIndexes.add(connection.getReceivedCount() - 1);
            if (firstUnreportedFrameIndex == NO_FRAME) {
                firstUnreportedFrameIndex = connection.getReceivedCount() - 1;
                firstUnreportedTimeNs = nowNs;
            }
        }
        updateLimit(nowNs);
    }

    /** Call it several times a second. */
    void updateLimit(long nowNs) {
        // Without a leader, the SCADA's data would stop for t2. A change that a reply has confirmed survives in the
        // station.
        if (isProxied
                && isAwaitingCommit
                && reporter.isLeaderless()
                && monitors.stream().noneMatch(StationMonitor::hasUnconfirmedChange)) {
            firstReportedFrameIndex = NO_FRAME;
            firstUnreportedFrameIndex = NO_FRAME;
        }
        // An event whose acknowledgement t2 has forced no longer delays that of later frames.
        long firstWithheldIndex = Math.max(
                connection.getAcknowledgedCount(), Math.min(firstReportedFrameIndex, firstUnreportedFrameIndex));
        while (!changeFrameIndexes.isEmpty() && changeFrameIndexes.getFirst() < firstWithheldIndex) {
            changeFrameIndexes.removeFirst();
        }
        connection.acknowledgeThrough(
                changeFrameIndexes.isEmpty() ? connection.getReceivedCount() : changeFrameIndexes.getFirst());
        if (!isAwaitingCommit
                && firstUnreportedFrameIndex != NO_FRAME
                && (connection.isAcknowledgementDue() || nowNs - firstUnreportedTimeNs >= REPORT_DELAY_NS)) {
            reportEvents(nowNs);
        }
    }

    private void reportEvents(long nowNs) {
        isAwaitingCommit = true;
        firstReportedFrameIndex = firstUnreportedFrameIndex;
        firstUnreportedFrameIndex = NO_FRAME;
        monitors.forEach(StationMonitor::logEvents);
        reporter.runAfterCommit(
                monitors.getFirst().getStation().getId(),
                () -> connection.executeIfOpen(() -> {
                    isAwaitingCommit = false;
                    firstReportedFrameIndex = NO_FRAME;
                    updateLimit(nowNs);
                }));
    }
}
