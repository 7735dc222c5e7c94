package io.interlock.gateway.iec104;

import io.interlock.iec104.asdu.Asdu;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The sending side of a connection, for the requests that the gateway originates. */
interface RequestSender {
    /** Returns true if an ASDU would be transmitted at once, and not queued for an unknown time. */
    boolean isWindowOpen();

    void sendAsdu(Asdu asdu);

    /** Returns the current time in {@code zone} as a time tag. */
    long createTimeTag(ZoneId zone);

    /** As {@link #createTimeTag}, but no later than {@code deadlineMs} on the connection's clock, even after a pause of this process. */
    long createCommandTimeTag(ZoneId zone, long deadlineMs);

    /** Returns null if {@code timeTag}, which is in {@code zone}, is invalid. */
    @Nullable
    Long decodeTimeTag(long timeTag, ZoneId zone);

    /** Has the connection send its due requests after {@code delayNs}, in addition to its periodic timer. */
    void scheduleTimer(long delayNs);
}
