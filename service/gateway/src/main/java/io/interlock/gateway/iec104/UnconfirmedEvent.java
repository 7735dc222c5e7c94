package io.interlock.gateway.iec104;

/**
 * The latest event of one information object, until a reply agrees with it. It outlives the connection, because a
 * station that answers from a stale cache does so on the next connection too.
 */
final class UnconfirmedEvent {
    private boolean isPresent;
    private int rawValue;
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

    void replaceEvent(int newRawValue) {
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

    void discardEvent() {
        isPresent = false;
        isContradicted = false;
    }
}
