package io.interlock.gateway.uplink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/** Detects the gateways whose announcements have just resumed after a gap. */
final class AnnouncementContinuity {
    /** A shorter gap delays the sender's events by no more than the age that any reading may have. */
    private static final long MIN_GAP_NS = SECONDS.toNanos(2);

    /** The time in which a resumed gateway reads the frames that have waited for it. */
    private static final long RECOVERY_TIME_NS = MILLISECONDS.toNanos(500);

    private final Map<String, Interval> intervalsByGateway = new HashMap<>();

    private record Interval(long startNs, long endNs) {}

    /** Returns false within {@link #RECOVERY_TIME_NS} of the first announcement of {@code gateway}, or the first after a gap. */
    boolean recordAnnouncement(String gateway, long nowNs) {
        Interval previous = intervalsByGateway.get(gateway);
        long startNs = previous == null || nowNs - previous.endNs() >= MIN_GAP_NS ? nowNs : previous.startNs();
        intervalsByGateway.put(gateway, new Interval(startNs, nowNs));
        return nowNs - startNs >= RECOVERY_TIME_NS;
    }
}
