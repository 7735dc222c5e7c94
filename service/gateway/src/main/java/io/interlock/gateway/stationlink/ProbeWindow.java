package io.interlock.gateway.stationlink;

import io.interlock.core.InvalidInputException;
import java.util.OptionalLong;

/** The send times of a link's latest probes. The times stay in the gateway, so a station cannot claim a later one. */
final class ProbeWindow {
    /** Covers more than the maximum age of a reading at the shortest probe interval. */
    private static final int CAPACITY = 256;

    private final long[] sendTimesNs = new long[CAPACITY];
    private long lastSentId;
    private long lastEchoedId;

    /** Returns the id for a probe that is sent at or after {@code nowNs}. */
    long addProbe(long nowNs) {
        lastSentId++;
        sendTimesNs[(int) (lastSentId % CAPACITY)] = nowNs;
        return lastSentId;
    }

    /** Returns the send time of the echoed probe, or nothing if it has left the window. */
    OptionalLong acceptEcho(long probeId) {
        if (probeId <= lastEchoedId || probeId > lastSentId) {
            throw new InvalidInputException("echo.probe_id " + probeId + " is not outstanding: the last echo was "
                    + lastEchoedId + " and the last probe " + lastSentId);
        }
        lastEchoedId = probeId;
        return lastSentId - probeId < CAPACITY
                ? OptionalLong.of(sendTimesNs[(int) (probeId % CAPACITY)])
                : OptionalLong.empty();
    }
}
