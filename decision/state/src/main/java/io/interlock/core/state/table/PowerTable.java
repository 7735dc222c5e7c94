package io.interlock.core.state.table;

import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.kernel.storage.PagedLongArray;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.state.log.EntryContent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reported active power of each point, and its age for each station. No change here affects a section, permit or event. */
public final class PowerTable implements PowerReadings {
    private static final long STALE = 0;
    private static final long LIFETIME_MS = StationLink.MAX_AGE_MS + 1;

    private final PowerPoints points;
    private final int stationCount;
    private final StationTable stations;

    /** Each value or code of a {@link PowerReport}, less {@link PowerReport#NOT_CONFIGURED}, which a blank page therefore has. */
    private final PagedLongArray values;

    /** For each station, the log time at which its values turn stale, or {@link #STALE}. */
    private final PagedLongArray staleTimesMs;

    private int configuredCount;

    /** A lower bound on the time at which the next station turns stale, so that a scan is rare. */
    private long nextStaleMs = TimedTable.NEVER;

    /** The stored form, by the indices of the model. A stale time of 0 has passed. */
    public record Snapshot(List<Integer> valuesKw, List<Long> staleTimesMs) {}

    PowerTable(GridModel model, StationTable stations, @Nullable Snapshot snapshot) {
        points = model.getPowerPoints();
        stationCount = model.getStations().size();
        this.stations = stations;
        values = new PagedLongArray(points.size());
        staleTimesMs = new PagedLongArray(stationCount);
        if (snapshot != null) {
            IntStream.range(0, points.size())
                    .forEach(point -> setValue(point, snapshot.valuesKw().get(point)));
            IntStream.range(0, stationCount)
                    .forEach(station ->
                            setStaleTime(station, snapshot.staleTimesMs().get(station)));
        }
    }

    private PowerTable(PowerTable original, StationTable stationsCopy) {
        points = original.points;
        stationCount = original.stationCount;
        stations = stationsCopy;
        values = original.values.copy();
        staleTimesMs = original.staleTimesMs.copy();
        configuredCount = original.configuredCount;
        nextStaleMs = original.nextStaleMs;
    }

    PowerTable copy(StationTable stationsCopy) {
        return new PowerTable(this, stationsCopy);
    }

    /** Returns null unless a point is configured. */
    @Nullable
    Snapshot createSnapshot() {
        return isConfigured()
                ? new Snapshot(
                        IntArrayList.toList(IntStream.range(0, points.size()).map(this::getReportedKw)),
                        LongArrayList.wrap(staleTimesMs.toArray()))
                : null;
    }

    /** Returns the table of {@code nextModel}. A station that gains a point is stale until its next report. */
    PowerTable migrateValues(GridModel nextModel, StationTable nextStations, ModelMigration migration) {
        PowerTable next = new PowerTable(nextModel, nextStations, null);
        for (int station = 0; isConfigured() && station < next.stationCount; station++) {
            boolean hasNewPoint = false;
            for (int point = next.points.getFirstPoint(station);
                    point < next.points.getFirstPoint(station + 1);
                    point++) {
                int previous = migration.getPreviousPowerPoint(point);
                hasNewPoint |= previous == IdIndex.ABSENT;
                if (previous != IdIndex.ABSENT) {
                    next.setValue(point, getReportedKw(previous));
                }
            }
            if (!hasNewPoint && next.hasConfiguredPoint(station)) {
                next.setStaleTime(station, staleTimesMs.get(migration.getPreviousStation(station)));
            }
        }
        return next;
    }

    @Override
    public boolean isConfigured() {
        return configuredCount > 0;
    }

    public boolean hasConfiguredPoint(int station) {
        for (int point = points.getFirstPoint(station); point < points.getFirstPoint(station + 1); point++) {
            if (values.get(point) != 0) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Quality getQuality(int point) {
        int valueKw = getReportedKw(point);
        if (valueKw == PowerReport.NOT_CONFIGURED) {
            return Quality.NOT_CONFIGURED;
        }
        if (!isFresh(points.getStation(point))) {
            return Quality.STALE;
        }
        return valueKw == PowerReport.BAD_QUALITY ? Quality.BAD_QUALITY : Quality.GOOD;
    }

    @Override
    public double getPowerMw(int point) {
        return getQuality(point) == Quality.GOOD ? getReportedKw(point) / 1000.0 : Double.NaN;
    }

    @Override
    public long getMeasuredLogTimeMs(int station) {
        return isFresh(station) ? getReportedLogTimeMs(station) : Long.MIN_VALUE;
    }

    /** As {@link #getMeasuredLogTimeMs}, whatever the state of the station's link. */
    public long getReportedLogTimeMs(int station) {
        return staleTimesMs.get(station) == STALE ? Long.MIN_VALUE : staleTimesMs.get(station) - LIFETIME_MS;
    }

    /** Returns the last value or code of a {@link PowerReport}, however old it is. */
    public int getReportedKw(int point) {
        return (int) (values.get(point) + PowerReport.NOT_CONFIGURED);
    }

    /** Passes each point whose reported value differs in {@code other}, which must have the same model. It skips shared pages. */
    public void forEachDifferentValue(PowerTable other, IntConsumer action) {
        values.forEachDifference(other.values, action);
    }

    private boolean isFresh(int station) {
        return staleTimesMs.get(station) != STALE && stations.isFresh(station);
    }

    public void applyPower(EntryContent.Power power, Transaction transaction) {
        int point = 0;
        for (int index = 0; index < power.valuesKw().size(); index++) {
            point += power.pointSteps().get(index);
            setValue(point, power.valuesKw().get(index));
        }
        int station = 0;
        for (int index = 0; index < power.agesMs().size(); index++) {
            station += power.stationSteps().get(index);
            long staleTimeMs = power.logTimeMs() - power.agesMs().get(index) + LIFETIME_MS;
            boolean isFresh = staleTimeMs > transaction.getLogTimeMs() && hasConfiguredPoint(station);
            setStaleTime(station, isFresh ? staleTimeMs : STALE);
        }
    }

    /** Makes every value stale, because a restore takes an unknown time. */
    void expireValues() {
        IntStream.range(0, stationCount).forEach(station -> setStaleTime(station, STALE));
    }

    boolean isTimerDue(long logTimeMs) {
        if (logTimeMs >= nextStaleMs) {
            nextStaleMs = TimedTable.NEVER;
            staleTimesMs.forEachNonBlank(station -> nextStaleMs = Math.min(nextStaleMs, staleTimesMs.get(station)));
        }
        return logTimeMs >= nextStaleMs;
    }

    void fireTimers(long logTimeMs) {
        if (isTimerDue(logTimeMs)) {
            for (int station = 0; station < stationCount; station++) {
                if (staleTimesMs.get(station) <= logTimeMs) {
                    setStaleTime(station, STALE);
                }
            }
        }
    }

    private void setValue(int point, int valueKw) {
        configuredCount += (valueKw == PowerReport.NOT_CONFIGURED ? 0 : 1) - (values.get(point) == 0 ? 0 : 1);
        values.set(point, (long) valueKw - PowerReport.NOT_CONFIGURED);
    }

    private void setStaleTime(int station, long staleTimeMs) {
        staleTimesMs.set(station, staleTimeMs);
        if (staleTimeMs != STALE) {
            nextStaleMs = Math.min(nextStaleMs, staleTimeMs);
        }
    }
}
