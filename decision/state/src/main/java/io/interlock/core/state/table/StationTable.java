package io.interlock.core.state.table;

import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.StationLink.Status;
import io.interlock.core.api.telemetry.StationReport.Watermark;
import io.interlock.core.kernel.storage.PagedByteArray;
import io.interlock.core.kernel.storage.PagedIntSet;
import io.interlock.core.kernel.storage.PagedLongArray;
import io.interlock.core.kernel.storage.PagedObjectArray;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reported value of each point and the stream of each station, from which the effective readings follow. */
public final class StationTable {
    /** The stored code of each reported value is its index here. Append only. */
    private static final List<Reading> STORED_READINGS = List.of(
            Reading.NEVER_REPORTED,
            Reading.OPEN,
            Reading.CLOSED,
            Reading.DEAD,
            Reading.LIVE,
            Reading.INTERMEDIATE,
            Reading.FAULTY,
            Reading.BAD_QUALITY,
            Reading.UNCONFIRMED);

    /** From this format level, a new threshold makes the sensors unknown. */
    private static final int SENSOR_INVALIDATION_LEVEL = 4;

    private final VersionedTopology grid;
    private final GridModel model;
    private final StreamArray streams;
    private final PagedObjectArray<Status> statuses;
    private final PagedByteArray reportedCodes;
    /** For each station, the log time at which it turns stale, or {@link TimedTable#NEVER} unless it is fresh. */
    private final PagedLongArray staleTimesMs;

    private final PagedIntSet stationsWithPendingDevices;

    /** A lower bound on the time at which the next station turns stale, so that a scan is rare. */
    private long nextStaleMs = Long.MIN_VALUE;

    private StationTable(StationTable original, VersionedTopology gridCopy) {
        grid = gridCopy;
        model = original.model;
        streams = new StreamArray(original.streams);
        statuses = original.statuses.copy();
        reportedCodes = original.reportedCodes.copy();
        staleTimesMs = original.staleTimesMs.copy();
        stationsWithPendingDevices = original.stationsWithPendingDevices.copy();
        nextStaleMs = original.nextStaleMs;
    }

    private StationTable(
            VersionedTopology grid, List<StationStream> streams, PagedByteArray reportedCodes, long logTimeMs) {
        this.grid = grid;
        this.model = grid.getModel();
        this.streams = new StreamArray(streams);
        this.reportedCodes = reportedCodes;
        statuses = new PagedObjectArray<>(streams.size());
        staleTimesMs = new PagedLongArray(streams.size());
        stationsWithPendingDevices = new PagedIntSet(streams.size());
        for (int station = 0; station < streams.size(); station++) {
            indexStream(station, streams.get(station), streams.get(station).getStatus(logTimeMs));
        }
    }

    static StationTable createEmpty(VersionedTopology grid) {
        GridModel model = grid.getModel();
        return loadTable(
                grid,
                Collections.nCopies(model.getStations().size(), StationStream.INITIAL),
                new byte[model.getPoints().size()],
                0);
    }

    /** Creates a table, and writes its effective readings to {@code grid} without changing section versions. */
    static StationTable loadTable(
            VersionedTopology grid, List<StationStream> streams, byte[] reportedCodes, long logTimeMs) {
        StationTable table = new StationTable(grid, streams, PagedByteArray.copyOf(reportedCodes), logTimeMs);
        IntStream.range(0, reportedCodes.length).forEach(table::loadReading);
        return table;
    }

    private void loadReading(int point) {
        Reading reading = computeEffectiveReading(point);
        if (reading != grid.getTopology().getReading(point)) {
            grid.getTopology().setReading(point, reading);
        }
    }

    StationTable copy(VersionedTopology gridCopy) {
        return new StationTable(this, gridCopy);
    }

    /**
     * Returns this table, which is the migration of {@code base}, with the values of {@code current}. Both have the previous
     * model. It sets the readings of the new points only, which are unknown until their station's next snapshot.
     */
    StationTable migrateChanges(
            StationTable current, @Nullable StationTable base, ModelMigration migration, long logTimeMs) {
        current.reportedCodes.forEachDifference(base == null ? null : base.reportedCodes, point -> {
            if (migration.getNextPoint(point) != IdIndex.ABSENT) {
                reportedCodes.set(migration.getNextPoint(point), current.reportedCodes.get(point));
            }
        });
        List<StationStream> nextStreams = new ArrayList<>(streams.size());
        for (int station = 0; station < streams.size(); station++) {
            int previous = migration.getPreviousStation(station);
            StationStream stream = previous == IdIndex.ABSENT ? StationStream.INITIAL : current.getStream(previous);
            boolean isPartial = migration.hasNewPoints(station) && stream.coverage() == StationStream.Coverage.COMPLETE;
            nextStreams.add(isPartial ? stream.withCoverage(StationStream.Coverage.PARTIAL) : stream);
        }
        StationTable table = new StationTable(grid, nextStreams, reportedCodes, logTimeMs);
        migration.getNewPoints().forEach(table::loadReading);
        return table;
    }

    public StationStream getStream(int station) {
        return streams.getStream(station);
    }

    public List<StationStream> getStreams() {
        return IntStream.range(0, streams.size()).mapToObj(streams::getStream).toList();
    }

    /** As {@link StationStream#getAgeMs}. */
    public long getAgeMs(int station, long logTimeMs) {
        return streams.getAgeMs(station, logTimeMs);
    }

    /** Returns the devices that stations are moving without an outstanding permit. */
    public List<String> listPendingDevices() {
        return stationsWithPendingDevices
                .listElements()
                .intStream()
                .mapToObj(streams::getPendingDevices)
                .flatMap(List::stream)
                .toList();
    }

    public StationLink getLink(int station, long logTimeMs) {
        StationStream stream = streams.getStream(station);
        Long ageMs = stream.watermark() == null ? null : stream.getAgeMs(logTimeMs);
        return new StationLink(
                model.getStations().getId(station),
                getStatus(station),
                ageMs,
                stream.gateways(),
                stream.pendingDevices(),
                stream.activeGateway(),
                stream.problems(),
                stream.quarantine());
    }

    byte[] getReportedCodes() {
        return reportedCodes.toArray();
    }

    /** Returns the last value that the station reported, however old it is. */
    public Reading getReported(int point) {
        return STORED_READINGS.get(reportedCodes.get(point));
    }

    void setReported(int point, Reading reading, Transaction transaction) {
        if (reading != getReported(point)) {
            transaction.addReportedChange(new ReportedChange(
                    point, getReported(point), reading, streams.findWatermark(model.getPointStation(point))));
        }
        reportedCodes.set(point, (byte) STORED_READINGS.indexOf(reading));
        grid.updateReading(point, computeEffectiveReading(point), transaction);
        grid.getTopology().getRetainedReadings().recordReport(point, reading);
    }

    void setStream(int station, StationStream stream, Transaction transaction) {
        Status status = stream.getStatus(transaction.getLogTimeMs());
        boolean affectsReadings = status != getStatus(station)
                || !Objects.equals(stream.pendingDevices(), streams.getPendingDevices(station));
        boolean affectsLink = affectsReadings || !streams.hasSameLinks(station, stream);
        streams.setStream(station, stream);
        indexStream(station, stream, status);
        if (affectsReadings) {
            model.getStationPoints(station)
                    .forEach(point -> grid.updateReading(point, computeEffectiveReading(station, point), transaction));
        }
        if (stationsWithPendingDevices.contains(station)) {
            for (String device : stream.pendingDevices()) {
                grid.getTopology()
                        .getRetainedReadings()
                        .recordReport(model.getPoints().requireIndex(device), Reading.COMMAND_PENDING);
            }
        }
        if (affectsLink) {
            transaction.emitEvent(getLink(station, transaction.getLogTimeMs()));
        }
    }

    boolean isTimerDue(long logTimeMs) {
        if (logTimeMs >= nextStaleMs) {
            nextStaleMs = TimedTable.NEVER;
            for (int station = 0; station < streams.size(); station++) {
                nextStaleMs = Math.min(nextStaleMs, staleTimesMs.get(station));
            }
        }
        return logTimeMs >= nextStaleMs;
    }

    void fireTimers(Transaction transaction) {
        if (isTimerDue(transaction.getLogTimeMs())) {
            for (int station = 0; station < streams.size(); station++) {
                if (staleTimesMs.get(station) <= transaction.getLogTimeMs()) {
                    setStream(station, streams.getStream(station), transaction);
                }
            }
        }
    }

    /**
     * Keeps a jump of log time out of the command deadlines that are extrapolated from watermarks. The jump may have
     * taken no real time, so each station's clock sample moves back by {@code jumpMs}.
     */
    void excludeJump(long jumpMs) {
        streams.replaceAll(stream -> {
            Watermark watermark = stream.watermark();
            return watermark == null
                    ? stream
                    : stream.withWatermark(new Watermark(
                            watermark.term(), watermark.logTimeMs(), watermark.stationClockMs() - jumpMs));
        });
    }

    /** Records that log time may have advanced by {@code errorMs} more than the stations' clocks. */
    void addClockError(long errorMs) {
        streams.addClockError(errorMs);
    }

    void applyUpgrade() {
        streams.replaceAll(StationStream::applyUpgrade);
    }

    /** Makes every sensor unknown until its station sends a snapshot, because the gateways classify voltages. */
    public void invalidateSensors(Transaction transaction) {
        if (transaction.getFormatLevel() < SENSOR_INVALIDATION_LEVEL) {
            return;
        }
        for (int point = 0; point < model.getPoints().size(); point++) {
            if (!model.isSwitch(point)) {
                setReported(point, Reading.NEVER_REPORTED, transaction);
                int station = model.getPointStation(point);
                StationStream stream = streams.getStream(station);
                if (stream.coverage() == StationStream.Coverage.COMPLETE) {
                    setStream(station, stream.withCoverage(StationStream.Coverage.PARTIAL), transaction);
                }
            }
        }
    }

    /** Makes every station unknown until it sends a snapshot. */
    void resetStreams(Transaction transaction) {
        for (int station = 0; station < streams.size(); station++) {
            setStream(station, StationStream.INITIAL, transaction);
        }
    }

    boolean isFresh(int station) {
        return getStatus(station) == Status.FRESH;
    }

    private Status getStatus(int station) {
        return Objects.requireNonNull(statuses.get(station));
    }

    private void indexStream(int station, StationStream stream, Status status) {
        statuses.set(station, status);
        staleTimesMs.set(station, status == Status.FRESH ? stream.getStaleTimeMs() : TimedTable.NEVER);
        nextStaleMs = Math.min(nextStaleMs, staleTimesMs.get(station));
        stationsWithPendingDevices.set(station, !stream.pendingDevices().isEmpty());
    }

    private Reading computeEffectiveReading(int point) {
        return computeEffectiveReading(model.getPointStation(point), point);
    }

    private Reading computeEffectiveReading(int station, int point) {
        return switch (getStatus(station)) {
            case NEVER_REPORTED -> Reading.NEVER_REPORTED;
            case UNREACHABLE -> Reading.UNREACHABLE;
            case STALE -> Reading.STALE;
            case FRESH -> {
                Reading reported = getReported(point);
                boolean isPending = stationsWithPendingDevices.contains(station)
                        && streams.getPendingDevices(station)
                                .contains(model.getPoints().getId(point));
                yield isPending && !reported.isUnknown() ? Reading.COMMAND_PENDING : reported;
            }
        };
    }
}
