package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.Cause;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the replies of one common address by the originator address, which the station mirrors in ACTCON and ACTTERM. Each poll has
 * a random one, because no gateway knows those of an earlier connection. The first reply proves nothing, so that an old one counts
 * only if two in a row match by chance.
 */
final class OriginatorMatcher {
    private static final int ADDRESS_COUNT = 256;

    /** Leaves enough addresses for the polls, whatever the SCADA uses. */
    private static final int MAX_RELAYED_ADDRESSES = 64;

    /** A reply that is not terminated by then has been abandoned. */
    private static final long FOREIGN_REPLY_TIMEOUT_NS = SECONDS.toNanos(8);

    private final RandomGenerator random;
    private final BitSet relayedAddresses = new BitSet();
    private int expectedAddress;
    private boolean hasCompletedPoll;
    private boolean hasForeignResponse;

    /** The originator of another request whose reply has started at {@link #foreignStartNs}, and has not ended. */
    private @Nullable Integer foreignAddress;

    private long foreignStartNs;

    OriginatorMatcher(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the originator address of the gateway's next poll. */
    int startPoll() {
        int previousAddress = expectedAddress;
        do {
            expectedAddress = random.nextInt(1, ADDRESS_COUNT);
        } while (expectedAddress == previousAddress || relayedAddresses.get(expectedAddress));
        return expectedAddress;
    }

    /** Call it when {@code request} of another master replaces a poll. */
    void startRelayedPoll(Asdu request) {
        expectedAddress = request.originatorAddress();
        recordRelayedRequest(request);
    }

    void recordRelayedRequest(Asdu request) {
        if (relayedAddresses.cardinality() < MAX_RELAYED_ADDRESSES) {
            relayedAddresses.set(request.originatorAddress());
        }
    }

    void recordOwnReplyEnd() {
        hasCompletedPoll = true;
        hasForeignResponse = false;
    }

    boolean matchesResponse(Asdu response) {
        return response.originatorAddress() == expectedAddress;
    }

    /** Records a response to another request than the outstanding poll, and returns true unless another master has sent that. */
    boolean acceptForeignResponse(Asdu response, long nowNs) {
        hasForeignResponse = true;
        boolean startsReply = response.cause() == Cause.ACTIVATION_CONFIRMATION && !response.isRejection();
        foreignAddress = startsReply ? response.originatorAddress() : null;
        foreignStartNs = nowNs;
        return !relayedAddresses.get(response.originatorAddress());
    }

    /** Returns false if the data that follows the confirmation of the outstanding poll may answer another request. */
    boolean canDateReply(long nowNs) {
        return hasCompletedPoll && !relayedAddresses.get(expectedAddress) && !hasForeignReply(nowNs);
    }

    /** Returns true if the data that arrives now answers another master. */
    boolean isRelayingReply(long nowNs) {
        return hasForeignReply(nowNs) && relayedAddresses.get(requireNonNull(foreignAddress));
    }

    /** Returns true if a response has had another originator address since the last poll was answered. */
    boolean hasForeignResponse() {
        return hasForeignResponse;
    }

    private boolean hasForeignReply(long nowNs) {
        return foreignAddress != null && nowNs - foreignStartNs < FOREIGN_REPLY_TIMEOUT_NS;
    }
}
