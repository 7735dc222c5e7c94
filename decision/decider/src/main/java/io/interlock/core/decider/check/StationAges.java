package io.interlock.core.decider.check;

import io.interlock.core.api.Quarantine;
import io.interlock.core.api.StationLink;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.state.table.NetworkTables;
import org.jspecify.annotations.Nullable;

/** What the texts of a decision at {@code logTimeMs} say about the links of stations. */
record StationAges(NetworkTables tables, long logTimeMs) implements ReadingAges {
    @Override
    public long getAgeMs(int point) {
        return tables.stations().getAgeMs(getStation(point), logTimeMs);
    }

    @Override
    public @Nullable String describeOutage(int point) {
        return tables.stations().getStream(getStation(point)).describeOutage(logTimeMs);
    }

    @Override
    public boolean isInQuarantine(int point) {
        Quarantine quarantine = tables.stations().getStream(getStation(point)).quarantine();
        return quarantine != null && logTimeMs < quarantine.endLogTimeMs() + StationLink.MAX_AGE_MS;
    }

    private int getStation(int point) {
        return tables.grid().getModel().getPointStation(point);
    }
}
