package io.interlock.protocol.http;

import io.interlock.core.api.StationLink;
import java.util.List;
import java.util.Map;

/**
 * One station in the grid overview.
 *
 * @param islands the certainly energized islands in the station, numbered from 1 in order of decreasing size
 * @param unsuppliedLoadCount the loads that are not certainly energized
 */
public record StationSummary(
        String id,
        String name,
        double maxKv,
        StationLink.Status link,
        Map<String, String> linkProblems,
        List<Integer> islands,
        int unknownPointCount,
        boolean hasEarth,
        int unsuppliedLoadCount) {}
