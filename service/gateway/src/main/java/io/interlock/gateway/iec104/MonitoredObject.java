package io.interlock.gateway.iec104;

import static io.interlock.protocol.station.SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE;

import io.interlock.gateway.stream.RawValue;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.asdu.TimeTag;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Merges the events and replies of one information object on one connection into a {@link RawValue}.
 *
 * <p>Replies overtake queued events and may come from a cache, so the order of arrival does not say which of two values
 * is newer, and time tags come from a wall clock that nothing bounds. A value is therefore known only if a poll
 * returned it, and both the latest event and all data since that poll was sent agree with it.
 */
final class MonitoredObject {
    private static final Duration MAX_CLOCK_OFFSET = Duration.ofSeconds(2);

    private final StationReadings station;
    private final PointAddress point;
    private final int pointIndex;
    private final int address;
    private final UnconfirmedEvent latestEvent;
    private final int badQuality;

    /** The data whose order relative to this connection's command responses is known. */
    private final ReportCounts orderedReports = new ReportCounts();

    /** The events of another polling gateway, which can overtake any frame of this connection. */
    private final ReportCounts unorderedReports = new ReportCounts();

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

    private boolean isAwaitingReply;
    private boolean isMissing;
    private int pollCount;
    private @Nullable AsduType unexpectedType;

    MonitoredObject(
            StationReadings station, PointAddress point, int pointIndex, int address, UnconfirmedEvent latestEvent) {
        this.station = station;
        this.point = point;
        this.pointIndex = pointIndex;
        this.address = address;
        this.latestEvent = latestEvent;
        badQuality = RawValue.getBadQuality(point.type().isSensor());
        rawValue = badQuality;
    }

    int getCommonAddress() {
        return point.commonAddress();
    }

    int getAddress() {
        return address;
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

    boolean isAwaitingReply() {
        return isAwaitingReply;
    }

    /** Returns how often a switch has reported the position outside a reply, whether or not a reply confirmed it. */
    int getReportCount(boolean isClosed) {
        return orderedReports.getPositionCount(isClosed) + unorderedReports.getPositionCount(isClosed);
    }

    ReportCounts getOrderedReports() {
        return orderedReports;
    }

    int decodeValue(AsduType type, InformationObject object) {
        unexpectedType = point.type().isReportedAs(type) ? null : type;
        return unexpectedType == null ? ValueDecoder.decodeValue(point, type, object) : badQuality;
    }

    /** Returns the number of polls that were started for this object. */
    int getPollCount() {
        return pollCount;
    }

    void startPoll() {
        pollCount++;
        hasDataSincePoll = false;
        isAwaitingReply = true;
    }

    /** Applies the answer to the outstanding poll of {@code sendTimeNs}, and returns true if another should follow at once. */
    boolean applyReply(int replyValue, long sendTimeNs, long nowNs) {
        if (!isAwaitingReply) {
            return applyUndatedValue(replyValue);
        }
        orderedReports.recordValue(replyValue);
        isAwaitingReply = false;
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
        if (confirmedValue == null) {
            return latestEvent.isAdopted() || latestEvent.hasReplacedValue(value -> true);
        }
        return isEquivalent(confirmedValue, replyValue)
                || latestEvent.hasReplacedValue(value -> isEquivalent(value, replyValue));
    }

    /**
     * Applies the {@code timeTag} of the next event, unless it is in the future of {@code clock}. Only a switch's counts, because
     * measurements may have their own queue. A wrong tag can make a repeated movement count as new, but never affects a reading.
     */
    void applyTimeTag(long timeTag, RequestSender clock, long nowNs) {
        if (point.type().isSwitch() && (station.hasBacklog(getCommonAddress()) || movements.awaitsEvent(nowNs))) {
            TimeTag.computeInterval(
                            timeTag, clock.createTimeTag(station.getSettings().getZone()))
                    .map(age -> age.plus(MAX_CLOCK_OFFSET))
                    .filter(maxAge -> !maxAge.isNegative())
                    .ifPresent(maxAge -> {
                        station.recordEventTime(getCommonAddress(), nowNs - maxAge.toNanos());
                        movements.recordEventTime(nowNs - maxAge.toNanos());
                    });
        }
    }

    /** Applies a spontaneous or cyclic value, and returns true if a poll should follow at once. */
    boolean applyEvent(int eventValue, long nowNs) {
        orderedReports.recordEvent();
        boolean wasChange = latestEvent.isChange();
        boolean isInBacklog = station.recordEvent(getCommonAddress(), nowNs);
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
        return applyUndatedValue(eventValue);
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
        (station.getSettings().usesSingleActiveConnection() ? orderedReports : unorderedReports)
                .recordUndatedValue(latestEvent.getRawValue());
        mergeUndatedValue(latestEvent.getRawValue());
    }

    /** Applies a value of unknown age, and returns true if a poll should follow at once. */
    boolean applyUndatedValue(int value) {
        orderedReports.recordUndatedValue(value);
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

    /** Gives the object bad quality if the poll omitted it. */
    void finishPoll() {
        if (isAwaitingReply) {
            isAwaitingReply = false;
            isMissing = true;
            setValue(badQuality);
        }
    }

    /** Makes the point unknown, because the end of a stream leaves the readings known while another gateway has a link. */
    void resetValue() {
        movements = new MovementFilter();
        mayHaveLostLaterEvent = true;
        confirmedValue = null;
        orderedReports.recordValue(badQuality);
        latestEvent.discardUnlessChange();
        boolean wasUnconfirmed = rawValue == RawValue.UNCONFIRMED;
        rawValue = badQuality;
        if (!wasUnconfirmed) {
            station.publishPoint(pointIndex);
        }
    }

    @Nullable
    String describeProblem() {
        if (!isMissing && unexpectedType == null) {
            return null;
        }
        return "point '" + point.point() + "' at address " + address
                + (isMissing
                        ? " is missing from the reply to the poll; check its address and interrogationGroup, or set readMissingPoints"
                        : " arrived as " + unexpectedType + ", but has type "
                                + point.type().getName() + " in the point list");
    }

    /** Returns {@code value}, unless {@code otherValue} contradicts it. */
    private int mergeValues(int otherValue, int value) {
        if (isEquivalent(otherValue, value)) {
            return value;
        }
        // A contact that may be in travel is reported as such, because the rules are stricter for it.
        boolean mayBeInTravel = point.type().isSwitch()
                && (otherValue == SWITCH_STATE_INTERMEDIATE_VALUE || value == SWITCH_STATE_INTERMEDIATE_VALUE);
        return mayBeInTravel ? SWITCH_STATE_INTERMEDIATE_VALUE : RawValue.UNCONFIRMED;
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
