package io.interlock.gateway.iec104;

import io.interlock.core.InvalidInputException;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import java.util.concurrent.TimeUnit;

/**
 * The cycle of general interrogations on one connection. Replies carry no request id, so only one is outstanding at a
 * time, and a timeout ends the connection: a late reply would otherwise count for a later request.
 */
final class Interrogation {
    /** Shortly after TCP's retransmission at about 6 s. The next one, at 13 s, would delay the recovery from a partition. */
    private static final long TIMEOUT_SECONDS = 8;

    /** Limits the additional interrogations that a chattering contact can cause. */
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final long intervalNs;
    private Phase phase = Phase.IDLE;
    private long sendTimeNs;
    private boolean isDiscarded;

    private enum Phase {
        IDLE,
        REQUESTED,
        CONFIRMED
    }

    Interrogation(long intervalNs, long nowNs) {
        this.intervalNs = intervalNs;
        this.sendTimeNs = nowNs - intervalNs;
    }

    /** Returns true if the caller must send a request now. */
    boolean startIfDue(boolean isUrgent, long nowNs) {
        if (phase != Phase.IDLE || nowNs - sendTimeNs < (isUrgent || isDiscarded ? MIN_INTERVAL_NS : intervalNs)) {
            return false;
        }
        phase = Phase.REQUESTED;
        sendTimeNs = nowNs;
        isDiscarded = false;
        return true;
    }

    long getSendTimeNs() {
        return sendTimeNs;
    }

    /** Outside this phase, data with the cause of an interrogation answers some other request and has no known age. */
    boolean isReceivingReply() {
        return phase == Phase.CONFIRMED && !isDiscarded;
    }

    /** Makes the outstanding request, if any, prove nothing. */
    void discardReply() {
        isDiscarded = true;
    }

    /** Processes a mirrored request, and returns true if it completes a usable reply. */
    boolean acceptResponse(Asdu response) {
        if (response.isRejection()) {
            throw new InvalidInputException("the general interrogation of common address " + response.commonAddress()
                    + " was rejected: " + Cause.describeRejection(response.cause()));
        }
        if (response.objects().getFirst().value() != Asdu.GENERAL_INTERROGATION) {
            return false;
        }
        if (phase == Phase.REQUESTED && response.cause() == Cause.ACTIVATION_CONFIRMATION) {
            phase = Phase.CONFIRMED;
            return false;
        }
        if (phase == Phase.CONFIRMED && response.cause() == Cause.ACTIVATION_TERMINATION) {
            phase = Phase.IDLE;
            return !isDiscarded;
        }
        throw new InvalidInputException(
                "an interrogation response with cause " + response.cause() + " arrived in phase " + phase);
    }

    void checkTimeout(long nowNs) {
        if (phase != Phase.IDLE && nowNs - sendTimeNs > TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
            throw new InvalidInputException(
                    "the general interrogation did not terminate within " + TIMEOUT_SECONDS + " s");
        }
    }
}
