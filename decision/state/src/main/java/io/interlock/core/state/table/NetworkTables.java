package io.interlock.core.state.table;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.SensorOutage;
import io.interlock.core.api.Tag;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.kernel.network.RetainedReadings.RetainedReading;
import io.interlock.core.state.log.EntryContent;
import java.util.Base64;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of the replicated state that is indexed by the active model, and is rebuilt when that model changes. */
public record NetworkTables(
        VersionedTopology grid,
        StationTable stations,
        PermitTable permits,
        TagTable tags,
        TimedTable<SensorOutage> outages,
        RecloseWindows recloseWindows,
        PowerTable power) {
    /**
     * The stored form. Lists without ids follow the indices of {@code model}.
     *
     * @param reportedValues one code for each point, in Base64
     * @param retainedReadings those that an outstanding permit retains, oldest first
     * @param recentTrips those since the dispatch of an outstanding disconnector; below format level 5, only of one within its operating window
     */
    public record Snapshot(
            EncodedModel model,
            List<Long> sectionVersions,
            String reportedValues,
            List<StationStream> streams,
            List<TrackedPermit> permits,
            List<Tag> tags,
            List<SensorOutage> outages,
            @SinceLevel(2) List<RetainedReading> retainedReadings,
            @SinceLevel(value = 4, omittable = true) List<RecentTrips.Trip> recentTrips,
            @SinceLevel(5) List<RecloseWindows.Window> recloseWindows,
            @SinceLevel(5) List<RecentMovements.Window> recentMovements,
            @SinceLevel(5) PowerTable.@Nullable Snapshot power) {}

    public static NetworkTables createEmpty(CompiledModel model) {
        VersionedTopology grid =
                new VersionedTopology(model, new long[model.getGrid().getSectionCount()]);
        return assembleTables(
                grid,
                StationTable.createEmpty(grid),
                new PermitTable(grid),
                new TagTable(grid),
                List.of(),
                List.of(),
                null);
    }

    public static NetworkTables fromSnapshot(Snapshot snapshot, CompiledModel model, long logTimeMs) {
        VersionedTopology grid = new VersionedTopology(
                model,
                snapshot.sectionVersions().stream().mapToLong(Long::longValue).toArray());
        StationTable stations = StationTable.loadTable(
                grid, snapshot.streams(), Base64.getDecoder().decode(snapshot.reportedValues()), logTimeMs);
        PermitTable permits = new PermitTable(grid);
        snapshot.permits().forEach(permits::storePermit);
        snapshot.retainedReadings().forEach(grid.getTopology().getRetainedReadings()::addEntry);
        snapshot.recentTrips().forEach(grid.getTopology().getRecentTrips()::addTrip);
        grid.getRecentMovements().storeWindows(snapshot.recentMovements(), grid.getTopology());
        TagTable tags = new TagTable(grid);
        snapshot.tags().forEach(tags::storeTag);
        return assembleTables(
                grid, stations, permits, tags, snapshot.outages(), snapshot.recloseWindows(), snapshot.power());
    }

    private static NetworkTables assembleTables(
            VersionedTopology grid,
            StationTable stations,
            PermitTable permits,
            TagTable tags,
            List<SensorOutage> outages,
            List<RecloseWindows.Window> recloseWindows,
            PowerTable.@Nullable Snapshot power) {
        NetworkTables tables = new NetworkTables(
                grid,
                stations,
                permits,
                tags,
                new TimedTable<>(SensorOutage::sensor, SensorOutage::expiresAtLogTimeMs),
                new RecloseWindows(grid, recloseWindows),
                new PowerTable(grid.getModel(), stations, power));

        outages.forEach(outage -> tables.storeOutage(outage.sensor(), outage));
        return tables;
    }

    /** {@code minCheckVersion} is the oldest network version on which a later entry can have checked a permit. */
    public Snapshot createSnapshot(EncodedModel model, long minCheckVersion) {
        return new Snapshot(
                model,
                grid.getSectionVersions(),
                Base64.getEncoder().encodeToString(stations.getReportedCodes()),
                stations.getStreams(),
                permits.getPermits(),
                tags.getTags(),
                outages.getValues(),
                grid.listRetainedReadings(minCheckVersion),
                grid.getTopology().getRecentTrips().listTrips(),
                recloseWindows.getWindows(),
                grid.getRecentMovements().getWindows(),
                power.createSnapshot());
    }

    /** Returns an immutable copy in constant time, which supports only {@link #openVersion}. */
    public NetworkTables publishVersion() {
        return copyOnto(grid.publishVersion());
    }

    /** Returns a usable copy of this published version. The caller must no longer use {@code previous}. */
    public NetworkTables openVersion(@Nullable NetworkTables previous) {
        return copyOnto(grid.openVersion(previous == null ? null : previous.grid));
    }

    private NetworkTables copyOnto(VersionedTopology gridCopy) {
        StationTable stationsCopy = stations.copy(gridCopy);
        return new NetworkTables(
                gridCopy,
                stationsCopy,
                permits.copy(gridCopy),
                tags.copy(gridCopy),
                outages.copy(),
                recloseWindows.copy(gridCopy),
                power.copy(stationsCopy));
    }

    /** Returns a usable copy of this published version, to replace {@code predecessor}, which stays usable. */
    NetworkTables openSuccessor(NetworkTables predecessor) {
        return copyOnto(grid.openSuccessor(predecessor.grid));
    }

    public void applyLinkProblems(EntryContent.LinkProblems content, Transaction transaction) {
        new TreeMap<>(content.problemsByStation()).forEach((stationId, problem) -> {
            int station = grid.getModel().getStations().requireIndex(stationId);
            stations.setStream(
                    station, stations.getStream(station).withProblem(content.gateway(), problem), transaction);
        });
    }

    public void applyTelemetry(EntryContent.Telemetry telemetry, Transaction transaction) {
        new TelemetryApplier(this, transaction).applyTelemetry(telemetry);
    }

    /** Keeps the step from {@code previousLogTimeMs} to {@code logTimeMs} from counting as real time, unless it is proven. */
    public void startTerm(EntryContent.NewTerm newTerm, long previousLogTimeMs, long logTimeMs) {
        long unprovenMs = logTimeMs - Math.max(previousLogTimeMs, newTerm.provenLogTimeMs());
        permits.restartTimers(logTimeMs, unprovenMs);
        recloseWindows.extendWindows(unprovenMs);
        grid.getRecentMovements().extendWindows(unprovenMs);
        if (newTerm.hasJumped()) {
            stations.excludeJump(logTimeMs - previousLogTimeMs);
        } else {
            stations.addClockError(Math.max(0, unprovenMs));
        }
    }

    public void applyRestore(Transaction transaction) {
        permits.applyRestore(transaction);
        stations.resetStreams(transaction);
        power.expireValues();
    }

    public void applyUpgrade(Transaction transaction) {
        permits.applyUpgrade(transaction);
        stations.applyUpgrade();
    }

    /** Takes {@code sensor} out of service, or returns it to service if {@code outage} is null. */
    public void applyOutage(String sensor, @Nullable SensorOutage outage, Transaction transaction) {
        storeOutage(sensor, outage);
        grid.markPointChanged(getPoint(sensor), transaction);
    }

    public boolean isTimerDue(long logTimeMs) {
        return stations.isTimerDue(logTimeMs)
                || power.isTimerDue(logTimeMs)
                || permits.isTimerDue(logTimeMs)
                || outages.isTimerDue(logTimeMs)
                || recloseWindows.isTimerDue(logTimeMs)
                || grid.getRecentMovements().isTimerDue(logTimeMs);
    }

    /** Fires the timers that are due at the transaction's time, and ends the outages due by {@code outageLimitMs}. */
    public void fireTimers(long outageLimitMs, Transaction transaction) {
        stations.fireTimers(transaction);
        power.fireTimers(transaction.getLogTimeMs());
        permits.fireTimers(transaction);
        recloseWindows.fireTimers(transaction);
        grid.getRecentMovements().fireTimers(transaction.getLogTimeMs(), grid.getTopology());
        outages.fireTimers(outageLimitMs, outage -> applyOutage(outage.sensor(), null, transaction));
    }

    void storeOutage(String sensor, @Nullable SensorOutage outage) {
        if (outage == null) {
            outages.removeValue(sensor);
        } else {
            outages.putValue(outage);
        }
        grid.getTopology().setOutOfService(getPoint(sensor), outage != null);
    }

    int getPoint(String pointId) {
        return grid.getModel().getPoints().requireIndex(pointId);
    }
}
