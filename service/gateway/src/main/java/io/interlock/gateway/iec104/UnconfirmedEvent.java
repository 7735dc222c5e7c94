package io.interlock.gateway.iec104;

import org.jspecify.annotations.Nullable;

/**
 * The latest event of one information object, until a reply agrees with it. It outlives the connection, because a
 * station that answers from a stale cache does so on the next connection too.
 */
final class UnconfirmedEvent {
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
    void adoptChange(@Nullable Integer otherRawValue) {
        if (otherRawValue == null) {
            discardEvent();
        } else if (!isChange() || rawValue != otherRawValue) {
            replaceEvent(otherRawValue, true);
            isAdopted = true;
        }
    }

    void replaceEvent(int newRawValue, boolean newIsChange) {
        isChange = newIsChange;
        isAdopted = false;
        isDelayed = false;
        isReplayed = false;
        isPresent = true;
        rawValue = newRawValue;
        isContradicted = false;
    }

    void recordContradiction(long nowNs) {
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
        isPresent = false;
        isContradicted = false;
    }
}
