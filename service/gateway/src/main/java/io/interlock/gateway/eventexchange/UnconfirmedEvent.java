package io.interlock.gateway.eventexchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest event of one information object, until a poll agrees with it that was sent at least {@code maxCacheAgeMs} later.
 * While it {@link #isChange is a change}, it is shared with the other gateways and outlives the connection, because a station
 * that answers from a stale cache does so on the next connection too. See journal/unconfirmed-events.md.
 */
final class UnconfirmedEvent {
    private static final int MAX_REPLACED_VALUES = 4;

    /** The values of this gateway's earlier changes that a cache may have yet to show. */
    private final IntList replacedValues = new IntArrayList(0);

    private boolean hasReplacedAdoptedEvent;

    /** True from a reply that may have agreed by coincidence until a late enough one, also for the events in between. */
    private boolean isCacheUnexplained;

    private long arrivalNs;
    private boolean hasAgreeingReply;
    private boolean isPresent;
    private int rawValue;
    private boolean isChange;
    private boolean isAdopted;
    private boolean isDelayed;
    private boolean isReplayed;
    private boolean isContradicted;
    private long contradictedSinceNs;

    boolean isPresent() {
        return isPresent;
    }

    int getRawValue() {
        return rawValue;
    }

    /** Returns true if a reply has contradicted the event. */
    boolean isContradicted() {
        return isContradicted;
    }

    long getContradictionDurationNs(long nowNs) {
        return isContradicted ? nowNs - contradictedSinceNs : 0;
    }

    /** Returns false if there is no event, or it only repeats the value that the last reply established. */
    boolean isChange() {
        return isPresent && (isChange || isContradicted);
    }

    /** Returns true if only another gateway has received the event. */
    boolean isAdopted() {
        return isAdopted;
    }

    /** Takes the change that another gateway has received, or its lack of one. */
    void adoptChange(@Nullable Integer otherRawValue, long nowNs) {
        if (otherRawValue == null) {
            discardEvent();
        } else if (!isChange() || rawValue != otherRawValue) {
            replaceEvent(otherRawValue, true, nowNs);
            isAdopted = true;
        }
    }

    /** Records that another gateway has an event with {@code otherRawValue}, which this connection may never get. */
    void recordOtherEvent(int otherRawValue) {
        if (isPresent && hasAgreeingReply && !isChange && rawValue != otherRawValue) {
            discardEvent();
        }
    }

    void replaceEvent(int newRawValue, boolean newIsChange, long nowNs) {
        if (isPresent && isChange && !isAdopted && replacedValues.size() < MAX_REPLACED_VALUES) {
            replacedValues.add(rawValue);
        }
        hasReplacedAdoptedEvent |= isChange() && isAdopted;
        arrivalNs = nowNs;
        hasAgreeingReply = false;
        isChange = newIsChange;
        isAdopted = false;
        isDelayed = false;
        isReplayed = false;
        isPresent = true;
        rawValue = newRawValue;
        isContradicted = false;
    }

    long getArrivalNs() {
        return arrivalNs;
    }

    boolean hasAgreeingReply() {
        return hasAgreeingReply;
    }

    /** Returns true if this event, or a change that it has replaced, comes from another gateway. */
    boolean hasAdoptedHistory() {
        return isAdopted || hasReplacedAdoptedEvent;
    }

    boolean isCacheUnexplained() {
        return isCacheUnexplained;
    }

    /** Returns true if this event has replaced a change with a value that {@code isEqual} accepts, or too many to tell. */
    boolean hasReplacedValue(IntPredicate isEqual) {
        return replacedValues.size() == MAX_REPLACED_VALUES
                || replacedValues.intStream().anyMatch(isEqual);
    }

    /** Records an agreeing reply that is too early to discard the event. If {@code mayBeCoincidental}, it remains a change. */
    void recordEarlyAgreement(boolean mayBeCoincidental) {
        isChange = mayBeCoincidental;
        isContradicted = false;
        hasAgreeingReply = true;
        isCacheUnexplained = mayBeCoincidental;
        if (!mayBeCoincidental) {
            clearHistory();
        }
    }

    void recordContradiction(long nowNs) {
        isCacheUnexplained |= hasAgreeingReply;
        if (!isContradicted) {
            isContradicted = true;
            contradictedSinceNs = nowNs;
        }
    }

    /** Records that the event may have waited for any time before the gateway read it. */
    void markDelayed() {
        isDelayed = true;
    }

    boolean isDelayed() {
        return isDelayed;
    }

    /** Records that the leader had retained the event, which an earlier instance of this gateway may have received. */
    void markReplayed() {
        isReplayed = true;
    }

    boolean isReplayed() {
        return isReplayed;
    }

    /** Call it when later events may be lost. An event that only repeats a reply is no evidence of a stale cache. */
    void discardUnlessChange() {
        if (!isChange()) {
            discardEvent();
        }
    }

    void discardEvent() {
        clearHistory();
        isPresent = false;
        isContradicted = false;
    }

    private void clearHistory() {
        replacedValues.clear();
        hasReplacedAdoptedEvent = false;
        isCacheUnexplained = false;
    }
}
