package io.interlock.protocol.http;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A past state of the grid.
 *
 * @param wallTimeMs when {@code networkVersion} was created, which is long before a requested time during an outage
 * @param station null unless the request names one, which then also selects the permits, tags and alarms
 * @param alarms those that were active or unacknowledged
 */
public record ReplayedState(
        long networkVersion,
        long wallTimeMs,
        GridOverview overview,
        @Nullable StationColoring station,
        List<Permit> permits,
        List<Tag> tags,
        List<Alarm> alarms) {}
