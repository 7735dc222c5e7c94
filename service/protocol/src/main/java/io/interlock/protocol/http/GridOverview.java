package io.interlock.protocol.http;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stations at one version: all of them if {@code complete}, otherwise those changed since the previous event.
 *
 * @param modelHash null from a 1.0.0 replica
 * @param lines by id: those that are not energized if {@code complete}, otherwise those changed
 * @param lineLoadings by id, the percentage of the rating, rounded up to a multiple of 5, or -1 if it is unknown: the known
 *     ones if {@code complete}, otherwise those changed
 */
public record GridOverview(
        long networkVersion,
        boolean complete,
        @Nullable String modelHash,
        List<StationSummary> stations,
        Map<String, Energization> lines,
        Map<String, Integer> lineLoadings) {
    /** The loading of a line without a current measurement. */
    public static final int UNKNOWN_LOADING = -1;
}
