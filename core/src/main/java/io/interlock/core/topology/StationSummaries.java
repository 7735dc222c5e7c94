package io.interlock.core.topology;

import org.jspecify.annotations.Nullable;

/** The lazily filled cache of one {@link StationSummary} for each station and view. */
final class StationSummaries {
    private static final int VIEW_COUNT = View.values().length;

    private final @Nullable StationSummary[] summaries;
    /** For each station, one bit for each view whose summary is current. */
    private final byte[] validViews;

    StationSummaries(int stationCount) {
        summaries = new StationSummary[stationCount * VIEW_COUNT];
        validViews = new byte[stationCount];
    }

    StationSummaries(StationSummaries original) {
        summaries = original.summaries.clone();
        validViews = original.validViews.clone();
    }

    void invalidateStation(int station) {
        validViews[station] = 0;
    }

    StationSummary getSummary(TopologyState state, int station, View view) {
        int slot = station * VIEW_COUNT + view.ordinal();
        StationSummary summary = summaries[slot];
        if (summary == null || (validViews[station] & (1 << view.ordinal())) == 0) {
            summary = new StationSummary(state, station, view);
            summaries[slot] = summary;
            validViews[station] |= (byte) (1 << view.ordinal());
        }
        return summary;
    }
}
