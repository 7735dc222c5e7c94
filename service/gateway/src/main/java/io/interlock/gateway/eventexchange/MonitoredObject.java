package io.interlock.gateway.eventexchange;

import io.interlock.gateway.command.ReportCounts;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Merges the events and replies of one information object on one connection into a {@link RawValue}.
 *
 * <p>Replies overtake queued events and may come from a cache, so the order of arrival does not say which of two values
 * is newer, and time tags come from a wall clock that nothing bounds. A value is therefore known only if a poll
 * returned it, and both the latest event and all data since that poll was sent agree with it.
 */
final class MonitoredObject implements ObjectListener {
    private static final long MAX_CLOCK_OFFSET_MS = 2_000;

    private final StationReadings station;
    private final PointAddress point;
    private final int pointIndex;
    private final UnconfirmedEvent latestEvent;
    private final int badQuality;

    private final ReportCounts reports = new ReportCounts();
    private int rawValue;
    private MovementFilter movements = new MovementFilter();

    /** True if {@link #latestEvent} may precede the latest movement that this connection has shown. */
    private boolean isEventOutdated;

    /** True if {@link #latestEvent} may be older than the stream, as one from an earlier connection is. */
    private boolean isEventInBacklog = true;

    /** The merged data of unknown age that arrived since the last poll was sent, if {@link #hasDataSincePoll}. */
    private int dataSincePoll;

    private boolean hasDataSincePoll;
    /** True if the station had no queued event at the last poll, and that followed {@link #latestEvent}. */
    private boolean wasQueueEmpty;

    /** True if {@link #latestEvent} precedes this connection, or a loss of events on it. */
    private boolean mayHaveLostLaterEvent = true;

    /** The value of the last reply that is known to follow all earlier events, or null if there is none. */
    private @Nullable Integer confirmedValue;

    private boolean isMissing;

    MonitoredObject(StationReadings station, PointAddress point, int pointIndex, UnconfirmedEvent latestEvent) {
        this.station = station;
        this.point = point;
        this.pointIndex = pointIndex;
        this.latestEvent = latestEvent;
        badQuality = RawValue.getBadQuality(point.type().isSensor());
        rawValue = badQuality;
    }

    int getRawValue() {
        return rawValue;
    }

    /** Returns the value of the latest event, even if no reply has confirmed it. */
    int getLatestRawValue() {
        return latestEvent.isPresent() ? latestEvent.getRawValue() : rawValue;
    }

    /** Returns true if the latest event has {@code value}, and no later one was lost or queued at the last poll. */
    boolean hasCurrentEvent(int value) {
        return latestEvent.isPresent()
                && latestEvent.getRawValue() == value
                && !isEventOutdated
                && !mayHaveLostLaterEvent
                && !latestEvent.isDelayed()
                && wasQueueEmpty;
    }

    boolean hasEvent(UnconfirmedEvent event) {
        return latestEvent.equals(event);
    }

    ReportCounts getReportCounts() {
        return reports;
    }

    @Override
    public void onPollStart() {
        reports.recordPollStart();
        hasDataSincePoll = false;
    }

    @Override
    public boolean onPollValue(int replyValue, long sendTimeNs, long nowNs) {
        reports.recordValue(replyValue);
        isMissing = false;
        wasQueueEmpty = false;
        int merged = hasDataSincePoll ? mergeValues(dataSincePoll, replyValue) : replyValue;
        boolean needsPoll = merged != replyValue && !latestEvent.isContradicted();
        if (!latestEvent.isPresent() || isEquivalent(latestEvent.getRawValue(), replyValue)) {
            // A reply that does not establish the value cannot be told from an older state that equals the event.
            if (merged == replyValue) {
                applyAgreement(replyValue, sendTimeNs);
            }
        } else if (replyValue != badQuality) {
            latestEvent.recordContradiction(nowNs);
            merged = mergeValues(latestEvent.getRawValue(), merged);
        }
        movements.recordReply(merged, nowNs);
        setValue(merged);
        return needsPoll;
    }

    private void applyAgreement(int replyValue, long sendTimeNs) {
        if (latestEvent.isPresent()
                && sendTimeNs - latestEvent.getArrivalNs()
                        < station.getProfile().getMaxCacheAgeNs()) {
            latestEvent.recordEarlyAgreement(latestEvent.isChange() && mayPrecedeLatestEvent(replyValue));
            // The reading shows this movement, so the event does not report it again when it is replaced.
            isEventOutdated = true;
        } else {
            latestEvent.discardEvent();
        }
        if (!latestEvent.isChange()) {
            confirmedValue = replyValue;
        }
    }

    /** Returns true if a cache can hold {@code replyValue} from before the latest event, as after a trip and a reclose. */
    private boolean mayPrecedeLatestEvent(int replyValue) {
        // The events that an earlier connection has received are unknown, apart from the last one.
        boolean followsOtherConnection =
                confirmedValue == null || station.getSettings().usesSingleActiveConnection();
        if (latestEvent.isCacheUnexplained() || (followsOtherConnection && latestEvent.hasAdoptedHistory())) {
            return true;
        }
        if (confirmedValue == null) {
            return latestEvent.hasReplacedValue(value -> true);
        }
        return isEquivalent(confirmedValue, replyValue)
                || latestEvent.hasReplacedValue(value -> isEquivalent(value, replyValue));
    }

    /** Ignores a {@code time} in the future. A wrong one can make a repeated movement count as new, but never affects a reading. */
    private void applyEventTime(EventTime time, long nowNs) {
        long maxAgeMs = time.ageMs() + MAX_CLOCK_OFFSET_MS;
        if (maxAgeMs >= 0 && (station.hasBacklog(point.commonAddress()) || movements.awaitsEvent(nowNs))) {
            long earliestNs = nowNs - TimeUnit.MILLISECONDS.toNanos(maxAgeMs);
            station.recordEventTime(point.commonAddress(), earliestNs);
            movements.recordEventTime(earliestNs);
        }
    }

    @Override
    public boolean onEvent(int eventValue, @Nullable EventTime time, long nowNs) {
        if (time != null) {
            applyEventTime(time, nowNs);
        }
        reports.recordEvent();
        boolean wasChange = latestEvent.isChange();
        boolean isInBacklog = station.recordEvent(point.commonAddress(), nowNs);
        if (!latestEvent.isPresent() || !isEquivalent(latestEvent.getRawValue(), eventValue)) {
            publishEventPosition();
            latestEvent.replaceEvent(eventValue, !isMissing && !isEquivalent(eventValue, rawValue), nowNs);
            if (isInBacklog || station.getMonitor().isLagging(nowNs)) {
                latestEvent.markDelayed();
            }
            isEventOutdated = true;
            isEventInBacklog = isInBacklog;
            mayHaveLostLaterEvent = false;
            wasQueueEmpty = false;
        }
        isEventOutdated &= !movements.recordEvent(eventValue, nowNs);
        if (wasChange || latestEvent.isChange()) {
            station.getMonitor().recordChange(latestEvent);
        }
        return onUndatedValue(eventValue);
    }

    /** Reports the movement that only {@link #latestEvent} shows, if any. Call it before that is replaced or discarded. */
    void publishEventPosition() {
        if (latestEvent.isPresent() && !isEventOutdated) {
            station.publishPassedValue(pointIndex, latestEvent.getRawValue(), isEventInBacklog);
        }
    }

    void recordEmptyQueue(long timeNs) {
        wasQueueEmpty = true;
        movements.recordEmptyQueue(timeNs);
    }

    /** Applies {@link #latestEvent} of another gateway, whose replies may have overtaken it. The previous holder of a single
     * active connection cannot report its movement, so the leader matches it with the log, as one from before this connection.
     */
    void applyAdoptedEvent(long nowNs) {
        isEventOutdated = !station.getSettings().usesSingleActiveConnection() || movements.awaitsEvent(nowNs);
        isEventInBacklog = true;
        if (station.getSettings().usesSingleActiveConnection()) {
            reports.recordUndatedValue(latestEvent.getRawValue());
        } else {
            reports.recordUnorderedValue(latestEvent.getRawValue());
        }
        mergeUndatedValue(latestEvent.getRawValue());
    }

    @Override
    public boolean onUndatedValue(int value) {
        reports.recordUndatedValue(value);
        return mergeUndatedValue(value);
    }

    private boolean mergeUndatedValue(int value) {
        dataSincePoll = hasDataSincePoll ? mergeValues(dataSincePoll, value) : value;
        hasDataSincePoll = true;
        if (isEquivalent(value, rawValue)) {
            return false;
        }
        setValue(mergeValues(value, rawValue));
        return !isMissing && !latestEvent.isContradicted();
    }

    @Override
    public void onOmission() {
        isMissing = true;
        setValue(badQuality);
    }

    /** Makes the point unknown, because the end of a stream leaves the readings known while another gateway has a link. */
    void resetValue() {
        movements = new MovementFilter();
        mayHaveLostLaterEvent = true;
        confirmedValue = null;
        reports.recordValue(badQuality);
        latestEvent.discardUnlessChange();
        boolean wasUnconfirmed = rawValue == RawValue.UNCONFIRMED;
        rawValue = badQuality;
        if (!wasUnconfirmed) {
            station.publishPoint(pointIndex);
        }
    }

    /** Returns {@code value}, unless {@code otherValue} contradicts it. */
    private int mergeValues(int otherValue, int value) {
        return isEquivalent(otherValue, value)
                ? value
                : RawValue.mergeConflictingValues(point.type().isSensor(), value, otherValue);
    }

    private boolean isEquivalent(int value, int otherValue) {
        return value == otherValue || station.getStream().isEquivalent(pointIndex, value, otherValue);
    }

    private void setValue(int value) {
        if (rawValue != value) {
            rawValue = value;
            station.publishPoint(pointIndex);
        }
    }
}
