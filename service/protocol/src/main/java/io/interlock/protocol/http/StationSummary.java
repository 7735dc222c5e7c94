package io.interlock.protocol.http;

import io.interlock.core.api.StationLink;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One station in the grid overview.
 *
 * @param energization the highest among its busbars and loads, ignoring sources that reach no load or line;
 *     null from a 1.0.0 replica
 * @param islands the islands with a source that certainly energize them, numbered from 1 in order of decreasing size
 * @param unsuppliedLoadCount the customer loads that are dead
 * @param unknownLoadCount the customer loads whose supply depends on an unknown reading
 * @param tripCount the tripped breakers that are still open
 * @param unsuppliedPowerMw the {@code activePowerMw} of the dead customer loads
 */
public record StationSummary(
        String id,
        String name,
        double maxKv,
        StationLink.Status link,
        Map<String, String> linkProblems,
        @Nullable Energization energization,
        List<Integer> islands,
        int unknownPointCount,
        boolean hasEarth,
        int unsuppliedLoadCount,
        int unknownLoadCount,
        int tripCount,
        double unsuppliedPowerMw) {}
