package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.SensorOutage;
import io.interlock.core.kernel.network.RecentTrips.Trip;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one version under the previous model and under the next. A migration computes them from an earlier one, and
 * visits only what differs between the two sources. So a background thread does the work that grows with the grid, and an
 * activation adds the last difference. The earlier one may be of any version, also a discarded one. See
 * journal/state-versions.md.
 *
 * @param source null for the blank tables
 * @param devicesWithVoidedPermits those with a permit in {@code source} that {@code result} lacks; never modified
 */
public record TableMigration(
        ModelMigration models, @Nullable NetworkTables source, NetworkTables result, IntSet devicesWithVoidedPermits) {

    public static TableMigration createBlank(ModelMigration models) {
        return new TableMigration(models, null, models.getBlankTables(), IntSet.of());
    }

    /** Returns an immutable copy, from which any thread can continue. */
    public TableMigration publishVersion() {
        return new TableMigration(
                models, requireNonNull(source).publishVersion(), result.publishVersion(), devicesWithVoidedPermits);
    }

    /**
     * Continues this blank or published migration with {@code current}, and returns one whose result is usable. The next model
     * must contain each tag's target and each dispatched device.
     */
    public TableMigration migrateTables(NetworkTables current, Transaction transaction) {
        transaction.setMigration(models);
        NetworkTables next = result.openSuccessor(current);
        next.grid()
                .migrateChanges(
                        current.grid(), source == null ? null : source.grid(), models, transaction.getVersion());
        StationTable stations = next.stations()
                .migrateChanges(
                        current.stations(),
                        source == null ? null : source.stations(),
                        models,
                        transaction.getLogTimeMs());
        IntSet voidedDevices = new IntOpenHashSet(devicesWithVoidedPermits);
        next.permits()
                .migrateChanges(
                        current.permits(),
                        source == null ? null : source.permits(),
                        voidedDevices,
                        models,
                        transaction);
        next.tags().migrateChanges(current.tags(), source == null ? null : source.tags());
        migrateOutages(current, next, transaction);
        migrateTrips(current, next);
        next.grid()
                .getRecentMovements()
                .migrateMovements(
                        current.grid().getRecentMovements(),
                        models,
                        transaction.getLogTimeMs(),
                        next.grid().getTopology());
        RecloseWindows windows = current.recloseWindows().migrateWindows(next.grid(), models);
        PowerTable power = current.power().migrateValues(next.grid().getModel(), stations, models);
        return new TableMigration(
                models,
                current,
                new NetworkTables(next.grid(), stations, next.permits(), next.tags(), next.outages(), windows, power),
                voidedDevices);
    }

    private void migrateOutages(NetworkTables current, NetworkTables next, Transaction transaction) {
        next.outages().getValues().forEach(outage -> next.storeOutage(outage.sensor(), null));
        for (SensorOutage outage : current.outages().getValues()) {
            int sensor = current.getPoint(outage.sensor());
            if (models.getNextPoint(sensor) != IdIndex.ABSENT && models.keepsAuthorization(sensor, transaction)) {
                next.storeOutage(outage.sensor(), outage);
            }
        }
    }

    /** Must follow the permits, which determine the trips that count. */
    private void migrateTrips(NetworkTables current, NetworkTables next) {
        List<Trip> trips = current.grid().getTopology().getRecentTrips().listTrips().stream()
                .map(trip -> new Trip(models.getNextPoint(trip.breaker()), trip.version()))
                .filter(trip -> trip.breaker() != IdIndex.ABSENT)
                .toList();
        next.grid().getTopology().getRecentTrips().replaceTrips(trips);
    }
}
