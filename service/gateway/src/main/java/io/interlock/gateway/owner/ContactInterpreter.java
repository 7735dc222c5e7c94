package io.interlock.gateway.owner;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.gateway.command.ReportCounts;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.stream.RawValue;
import io.interlock.protocol.station.SwitchState;
import org.jspecify.annotations.Nullable;

/**
 * Merges the events and replies of one sensor or contact on one connection. Replies overtake queued events and may come from a
 * cache, so a value is known only if a poll returned it, and the retained event and all data since that poll was sent agree.
 * An event is retained until a poll agrees that was sent at least {@code maxCacheAgeMs} after its arrival.
 */
final class ContactInterpreter implements ObjectListener {
    private final Owner owner;
    private final boolean isSensor;
    private final long maxCacheAgeNs;
    private final long fenceNs;
    private final int badQuality;
    private final ReportCounts reports = new ReportCounts();
    private int rawValue;
    private boolean isMissing;

    /** The merged data that has arrived since the last poll was sent. */
    private @Nullable Integer dataSincePoll;

    private @Nullable Integer retainedValue;
    private long retainedSinceNs;

    private boolean hasReceivedEvent;

    /** Before the fence, the station can repeat an event of the previous owner behind a later one. */
    private long latestTimeTagMs = Long.MIN_VALUE;

    /** After data that could not be decoded, the earliest poll whose reply cannot come from an older cache. */
    private @Nullable Long earliestValidPollNs;

    /** True if the station had no queued event at a poll that followed the retained event. */
    private boolean wasQueueEmpty;

    /** What replies have shown against an event, perhaps on an earlier stream. It ends when a reply differs or an event shows it. */
    private @Nullable PointValue contradictedValue;

    private long contradictedSinceNs;

    /** True if the event that {@link #contradictedValue} contradicts shows travel. */
    private boolean isEventInTravel;

    /** The point to which the contact belongs. */
    interface Owner {
        PointValue classifyValue(int rawValue);

        void onValueChange();

        /** Returns false if an event with {@code rawValue} is certainly no new position. */
        boolean mayReportPosition(int rawValue);

        /** Follows {@link #onValueChange}. */
        void onEvent(EventDetails details, long nowNs);

        /** The event is older than the latest one, and so only history. */
        void onRepeatedEvent(ContactInterpreter contact, int rawValue, EventDetails details, long nowNs);

        void onContradictionChange(ContactInterpreter contact, @Nullable PointValue value);
    }

    ContactInterpreter(Owner owner, boolean isSensor, long maxCacheAgeNs, long fenceNs) {
        this.fenceNs = fenceNs;
        this.owner = owner;
        this.isSensor = isSensor;
        this.maxCacheAgeNs = maxCacheAgeNs;
        badQuality = RawValue.getBadQuality(isSensor);
        rawValue = badQuality;
    }

    int getRawValue() {
        return rawValue;
    }

    /** Returns the value of the retained event, even if no reply has confirmed it. */
    int getLatestRawValue() {
        return retainedValue == null ? rawValue : retainedValue;
    }

    boolean hasCurrentEvent(int value) {
        return retainedValue != null && retainedValue == value && wasQueueEmpty;
    }

    ReportCounts getReportCounts() {
        return reports;
    }

    long getContradictionDurationNs(long nowNs) {
        return contradictedValue == null ? 0 : nowNs - contradictedSinceNs;
    }

    boolean isEventInTravel() {
        return isEventInTravel;
    }

    /** Takes what the replicas have stored, unless this connection has had an event, whose result it then reports. */
    void inheritContradiction(StreamRecord.@Nullable Contradiction contradiction, long nowNs) {
        PointValue value = contradiction == null ? null : contradiction.value();
        if (!hasReceivedEvent && retainedValue == null && value != contradictedValue) {
            contradictedValue = value;
            isEventInTravel = contradiction != null && contradiction.isEventInTravel();
            contradictedSinceNs = nowNs;
        }
        if (value != contradictedValue) {
            owner.onContradictionChange(this, contradictedValue);
        } else if (owner.classifyValue(rawValue) == value) {
            setValue(withholdContradictedValue(rawValue));
        }
    }

    /** Returns true while only this connection knows that replies must not be believed. */
    boolean distrustsReplies() {
        return earliestValidPollNs != null;
    }

    @Nullable
    Integer getRetainedValue() {
        return retainedValue;
    }

    void retainEvent(int value, long nowNs) {

        retainedValue = value;
        retainedSinceNs = nowNs;
        wasQueueEmpty = false;
    }

    /** Call it for an event with {@code value} that follows the contradiction, if there is one. */
    void endContradiction(int value, long nowNs) {
        hasReceivedEvent = true;
        if (owner.classifyValue(value) == contradictedValue) {
            setContradiction(null, nowNs);
        }
    }

    /** Makes the next reply count, after an overflow or a cleared alarm. */
    void discardEvent(long nowNs) {
        retainedValue = null;
        setContradiction(null, nowNs);
    }

    /** Call it at a gap, whose quarantine replaces the retained event. */
    void resetValue() {
        retainedValue = null;

        setValue(badQuality);
    }

    void recordEmptyQueue() {
        wasQueueEmpty = true;
    }

    @Override
    public void onPollStart() {
        reports.recordPollStart();
        dataSincePoll = null;
    }

    @Override
    public boolean onPollValue(int polledValue, long sendTimeNs, long nowNs) {
        if (earliestValidPollNs != null && sendTimeNs - earliestValidPollNs >= 0) {
            earliestValidPollNs = null;
        }
        int replyValue = earliestValidPollNs == null ? polledValue : badQuality;

        isMissing = false;
        wasQueueEmpty = false;

        int merged = dataSincePoll == null ? replyValue : mergeValues(dataSincePoll, replyValue);
        boolean isOvertaken = merged != replyValue;
        if (replyValue == badQuality) {
            // It says nothing about the cache.
            discardEventIfConfirmed(replyValue, sendTimeNs);
        } else if (retainedValue != null && !isEquivalent(retainedValue, replyValue)) {
            merged = mergeValues(retainedValue, merged);
            if (!isOvertaken) {
                setContradiction(owner.classifyValue(replyValue), nowNs);
            }
        } else if (owner.classifyValue(replyValue) == contradictedValue) {
            merged = withholdContradictedValue(merged);
        } else if (!isOvertaken) {
            setContradiction(null, nowNs);
            discardEventIfConfirmed(replyValue, sendTimeNs);
        }
        setValue(merged);
        return isOvertaken && contradictedValue == null;
    }

    @Override
    public void onOmission() {
        isMissing = true;
        setValue(badQuality);
    }

    @Override
    public boolean onEvent(int eventValue, EventDetails details, long nowNs) {
        Long timeTagMs = details.timeTagMs();
        if (timeTagMs != null && nowNs - fenceNs < 0) {
            if (timeTagMs < latestTimeTagMs) {
                owner.onRepeatedEvent(this, eventValue, details, nowNs);
                return false;
            }
            latestTimeTagMs = timeTagMs;
        }
        if (retainedValue == null || !isEquivalent(retainedValue, eventValue)) {
            retainEvent(eventValue, nowNs);
        }
        endContradiction(eventValue, nowNs);
        boolean needsPoll = onUndatedValue(eventValue);
        owner.onEvent(details, nowNs);
        return needsPoll;
    }

    @Override
    public boolean onUndatedValue(int value) {
        reports.recordUndatedValue(value);
        dataSincePoll = dataSincePoll == null ? value : mergeValues(dataSincePoll, value);
        if (isEquivalent(value, rawValue)) {
            return false;
        }
        setValue(mergeValues(value, rawValue));
        return !isMissing && contradictedValue == null;
    }

    @Override
    public boolean onUndecodableValue(long nowNs) {
        earliestValidPollNs = nowNs + maxCacheAgeNs;
        return onUndatedValue(badQuality);
    }

    @Override
    public boolean needsEventDetails(int eventValue, long nowNs) {
        return (!isSensor && owner.mayReportPosition(eventValue)) || nowNs - fenceNs < 0;
    }

    private int withholdContradictedValue(int value) {
        return RawValue.mergeConflictingValues(
                isSensor, value, isEventInTravel ? SwitchState.SWITCH_STATE_INTERMEDIATE_VALUE : value);
    }

    private void discardEventIfConfirmed(int replyValue, long sendTimeNs) {
        if (retainedValue != null
                && isEquivalent(retainedValue, replyValue)
                && sendTimeNs - retainedSinceNs >= maxCacheAgeNs) {
            retainedValue = null;
        }
    }

    private void setContradiction(@Nullable PointValue value, long nowNs) {
        boolean isInTravel =
                value != null && retainedValue != null && owner.classifyValue(retainedValue) == PointValue.INTERMEDIATE;
        if (value != contradictedValue || isInTravel != isEventInTravel) {
            contradictedSinceNs = value == contradictedValue ? contradictedSinceNs : nowNs;
            isEventInTravel = isInTravel;
            contradictedValue = value;
            owner.onContradictionChange(this, value);
        }
    }

    /** Returns {@code value}, unless {@code otherValue} contradicts it. */
    private int mergeValues(int otherValue, int value) {
        return isEquivalent(otherValue, value) ? value : RawValue.mergeConflictingValues(isSensor, value, otherValue);
    }

    private boolean isEquivalent(int value, int otherValue) {
        return value == otherValue || owner.classifyValue(value) == owner.classifyValue(otherValue);
    }

    private void setValue(int value) {
        if (rawValue != value) {
            rawValue = value;
            owner.onValueChange();
        }
    }
}
