package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The freshness of one station's readings.
 *
 * @param ageMs the log time since the readings were last proven true, or null without such a proof
 * @param gateways the gateways that have a link to the station
 * @param pendingDevices the devices that the station is moving without an outstanding permit, as after a restore
 * @param activeGateway the gateway whose IEC 104 connection provides the readings and sends the commands
 * @param problems why each gateway cannot fully read an IEC 104 station, with the setting that would help
 * @param quarantine null unless the station is connected, and its replies do not count yet
 */
public record StationLink(
        String station,
        Status status,
        @Nullable Long ageMs,
        List<String> gateways,
        List<String> pendingDevices,
        @SinceLevel(2) @Nullable String activeGateway,
        @SinceLevel(2) Map<String, String> problems,
        @SinceLevel(value = 5, omittable = true) @Nullable Quarantine quarantine)
        implements Resource {
    public static final long MAX_AGE_MS = 2_000;

    /** Readings count only while the station is {@link #FRESH}. */
    public enum Status {
        FRESH,
        STALE,
        UNREACHABLE,
        NEVER_REPORTED
    }

    /** Returns whether both are equal apart from {@code ageMs}. */
    public boolean hasSameContent(StationLink other) {
        return equals(new StationLink(
                other.station,
                other.status,
                ageMs,
                other.gateways,
                other.pendingDevices,
                other.activeGateway,
                other.problems,
                other.quarantine));
    }

    public static int countFresh(List<StationLink> links) {
        return (int)
                links.stream().filter(link -> link.status() == Status.FRESH).count();
    }
}
