package io.interlock.protocol.http;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stations at one version: all of them if {@code complete}, otherwise those changed since the previous event.
 *
 * @param modelHash null from a 1.0.0 replica
 * @param lines by id: those that are not energized if {@code complete}, otherwise those changed
 */
public record GridOverview(
        long networkVersion,
        boolean complete,
        @Nullable String modelHash,
        List<StationSummary> stations,
        Map<String, Energization> lines) {}
