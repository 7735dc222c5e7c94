package io.interlock.gateway.owner;

import io.interlock.core.api.telemetry.PointValue;
import io.interlock.gateway.command.ReportCounts;
import io.interlock.gateway.driver.ObjectListener;
import io.interlock.gateway.stream.RawValue;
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
    private final int badQuality;
    private final ReportCounts reports = new ReportCounts();
    private int rawValue;
    private boolean isMissing;

    /** The merged data that has arrived since the last poll was sent. */
    private @Nullable Integer dataSincePoll;

    private @Nullable Integer retainedValue;
    private long retainedSinceNs;

    /** True if the station had no queued event at a poll that followed the retained event. */
    private boolean wasQueueEmpty;

    /** What replies have shown against an event, perhaps on an earlier stream. It ends when a reply differs or an event shows it. */
    private @Nullable PointValue contradictedValue;

    private long contradictedSinceNs;

    /** The point to which the contact belongs. */
    interface Owner {
        PointValue classifyValue(int rawValue);

        void onValueChange();

        /** Follows {@link #onValueChange}. */
        void onEvent(@Nullable EventTime time, long nowNs);

        void onContradictionChange(ContactInterpreter contact, @Nullable PointValue value);
    }

    ContactInterpreter(Owner owner, boolean isSensor, long maxCacheAgeNs) {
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

    void inheritContradiction(@Nullable PointValue value, long nowNs) {
        contradictedValue = value;
        contradictedSinceNs = nowNs;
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

    /** Makes the next reply count, after an overflow or a cleared alarm. */
    void discardEvent(long nowNs) {
        retainedValue = null;
        setContradiction(null, nowNs);
    }

    /** Call it at a gap, whose quarantine replaces the retained event. */
    void resetValue() {
        retainedValue = null;
        reports.recordValue(badQuality);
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
    public boolean onPollValue(int replyValue, long sendTimeNs, long nowNs) {
        reports.recordValue(replyValue);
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
            merged = RawValue.mergeConflictingValues(isSensor, merged, merged);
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
    public boolean onEvent(int eventValue, @Nullable EventTime time, long nowNs) {
        reports.recordEvent();
        if (retainedValue == null || !isEquivalent(retainedValue, eventValue)) {
            retainEvent(eventValue, nowNs);
        }
        if (owner.classifyValue(eventValue) == contradictedValue) {
            setContradiction(null, nowNs);
        }
        boolean needsPoll = onUndatedValue(eventValue);
        owner.onEvent(time, nowNs);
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

    private void discardEventIfConfirmed(int replyValue, long sendTimeNs) {
        if (retainedValue != null
                && isEquivalent(retainedValue, replyValue)
                && sendTimeNs - retainedSinceNs >= maxCacheAgeNs) {
            retainedValue = null;
        }
    }

    private void setContradiction(@Nullable PointValue value, long nowNs) {
        if (value != contradictedValue) {
            contradictedSinceNs = nowNs;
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
