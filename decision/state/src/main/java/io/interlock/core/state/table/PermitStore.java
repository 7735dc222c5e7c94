package io.interlock.core.state.table;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.storage.PagedListMap;
import io.interlock.core.kernel.storage.PagedObjectArray;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SectionSet;
import io.interlock.core.state.log.PermitRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The storage of the {@link PermitTable}: its permits by id, device, station and due time, their quota, and their entries in
 * the topology.
 *
 * <p>A new term restarts the timers of all dispatched commands in constant time. Each row keeps the term in which it was stored,
 * and a read applies the restarts since. A restart only postpones a timer, so the stored due time is a lower bound.
 */
final class PermitStore {
    private static final Quota.Limits LIMITS = new Quota.Limits("outstanding permits", 20_000, 32);
    private static final int PERMIT_BYTES = 1_000;

    /** A total order: concurrent checks share a network version, and all replicas must emit events in the same order. */
    private static final Comparator<TrackedPermit> ISSUE_ORDER = Comparator.comparing(
            TrackedPermit::getPermit,
            Comparator.comparingLong(Permit::networkVersion).thenComparing(Permit::id));

    private final VersionedTopology grid;
    private final GridModel model;
    private final TimedTable<Row> rows;
    private final Quota quota;

    /** Each list is ordered by permit id. */
    private final PagedListMap<Row> rowsByDevice;

    /** For each station, the device of each dispatched command. A stored list is never modified. */
    private final PagedObjectArray<IntList> devicesInField;

    private TermStart termStart;

    /** {@code count} terms have started since this table was created or loaded, with {@code unprovenMs} of log time in total. */
    private record TermStart(int count, long logTimeMs, long unprovenMs) {}

    private record Row(TrackedPermit tracked, TermStart termStart) {
        String getId() {
            return tracked.getPermit().id();
        }
    }

    PermitStore(VersionedTopology grid) {
        this.grid = grid;
        model = grid.getModel();
        rows = createRows(model);
        quota = new Quota(LIMITS);
        rowsByDevice = new PagedListMap<>(model.getSwitchCount());
        devicesInField = new PagedObjectArray<>(model.getStations().size());
        termStart = new TermStart(0, 0, 0);
    }

    PermitStore(PermitStore original, VersionedTopology gridCopy) {
        grid = gridCopy;
        model = original.model;
        rows = original.rows.copy();
        quota = original.quota.copy();
        rowsByDevice = original.rowsByDevice.copy();
        devicesInField = original.devicesInField.copy();
        termStart = original.termStart;
    }

    /** Static, so that the table refers to no thread's topology. */
    private static TimedTable<Row> createRows(GridModel model) {
        return new TimedTable<>(Row::getId, row -> computeDueTimeMs(model, row.tracked));
    }

    private static long computeDueTimeMs(GridModel model, TrackedPermit tracked) {
        Permit permit = tracked.getPermit();
        if (permit.state() == PermitState.ISSUED) {
            return permit.expiresAtLogTimeMs();
        }
        if (tracked.getCompletionTimeMs() != TimedTable.NEVER) {
            return Math.min(
                    tracked.getCompletionTimeMs(), tracked.unprotected() ? TimedTable.NEVER : tracked.getWindowEndMs());
        }
        long doubtTimeMs = permit.state() == PermitState.DISPATCHED ? tracked.getDoubtTimeMs() : TimedTable.NEVER;
        boolean hasWindow = !tracked.isAtOldestLevel()
                || (permit.state() == PermitState.IN_DOUBT
                        && model.getSwitchKind(model.getPoints().requireIndex(permit.device()))
                                .isLoadBreaking());
        return hasWindow && !tracked.unprotected() ? Math.min(doubtTimeMs, tracked.getWindowEndMs()) : doubtTimeMs;
    }

    /**
     * Gives this store, which is the migration of {@code base}, the permits of {@code current}. Both have the previous model.
     * Returns the ISSUED permits that it omits because an affected section differs, oldest first.
     *
     * @param devicesWithVoidedPermits those of {@code base}, which it replaces by those of {@code current}
     */
    List<TrackedPermit> migrateChanges(
            PermitStore current,
            @Nullable PermitStore base,
            IntSet devicesWithVoidedPermits,
            ModelMigration migration,
            Transaction transaction) {
        termStart = current.termStart;
        IntSet devices = new IntLinkedOpenHashSet(devicesWithVoidedPermits);
        current.rowsByDevice.forEachDifference(base == null ? null : base.rowsByDevice, devices::add);
        devicesWithVoidedPermits.clear();
        if (base != null) {
            devices.forEach(device -> base.rowsByDevice.get(device).forEach(row -> removePermit(row.getId())));
        }
        List<TrackedPermit> voided = new ArrayList<>();
        devices.forEach(device -> current.rowsByDevice.get(device).forEach(row -> {
            PermitRecord record = row.tracked.record();
            SectionSet sections = migration.migrateSections(record.affectedSections(), transaction);
            if (sections != null && migration.keepsAuthorization(device, transaction)) {
                storeRow(new Row(row.tracked.withRecord(record.withAffectedSections(sections)), row.termStart));
            } else {
                voided.add(row.tracked);
                devicesWithVoidedPermits.add(device);
            }
        }));
        voided.sort(ISSUE_ORDER);
        return voided;
    }

    int size() {
        return rows.size();
    }

    void requireCapacity(String user) {
        quota.requireCapacity(user);
    }

    @Nullable
    TrackedPermit findPermit(String permitId) {
        Row row = rows.findValue(permitId);
        return row == null ? null : applyRestarts(row);
    }

    List<TrackedPermit> getPermits() {
        return rows.getValues().stream()
                .map(this::applyRestarts)
                .sorted(ISSUE_ORDER)
                .toList();
    }

    List<TrackedPermit> getPermitsInField() {
        IntSet devices = new IntLinkedOpenHashSet();
        devicesInField.forEachNonBlank(station -> devices.addAll(getDevicesInField(station)));
        List<TrackedPermit> inField = new ArrayList<>();
        devices.forEach(device -> inField.addAll(getPermitsInField(device)));
        inField.sort(ISSUE_ORDER);
        return inField;
    }

    List<TrackedPermit> getPermitsInField(int device) {
        List<Row> deviceRows = rowsByDevice.get(device);
        if (deviceRows.isEmpty()) {
            return List.of();
        }
        List<TrackedPermit> inField = new ArrayList<>(deviceRows.size());
        for (Row row : deviceRows) {
            if (row.tracked.isInField()) {
                inField.add(applyRestarts(row));
            }
        }
        return inField;
    }

    IntList getDevicesInField(int station) {
        return requireNonNullElse(devicesInField.get(station), IntList.of());
    }

    Command getCommand(Permit permit) {
        return new Command(model.getPoints().requireIndex(permit.device()), permit.action(), permit.synchronize());
    }

    boolean isTimerDue(long logTimeMs) {
        return rows.isTimerDue(logTimeMs, row -> computeDueTimeMs(model, applyRestarts(row)) <= logTimeMs);
    }

    /** As {@link TimedTable#fireTimers}. */
    void fireTimers(long logTimeMs, Consumer<TrackedPermit> handler) {
        rows.fireTimers(logTimeMs, row -> {
            if (row.termStart.count == termStart.count) {
                handler.accept(row.tracked);
            } else {
                replaceProgress(applyRestarts(row));
            }
        });
    }

    /** Has the effect of {@link TrackedPermit#restartTimer} on each permit in the field. */
    void restartTimers(long logTimeMs, long unprovenMs) {
        termStart = new TermStart(termStart.count + 1, logTimeMs, termStart.unprovenMs + unprovenMs);
        if (unprovenMs < 0) {
            // More time is proven than the log shows, so the windows end earlier than their timers.
            getPermitsInField().forEach(this::replaceProgress);
        }
    }

    /** Adds or replaces {@code tracked} in all indices. */
    void putPermit(TrackedPermit tracked) {
        storeRow(new Row(tracked, termStart));
    }

    /** As {@link #putPermit}, for a change that neither the topology nor the quota reflects. */
    void replaceProgress(TrackedPermit tracked) {
        indexRow(getCommand(tracked.getPermit()).device(), new Row(tracked, termStart));
    }

    /** Returns the public value of the removed permit, or null. */
    @Nullable
    Permit removePermit(String permitId) {
        Row previous = rows.removeValue(permitId);
        if (previous == null) {
            return null;
        }
        int device = getCommand(previous.tracked.getPermit()).device();
        rowsByDevice.put(device, listOtherRows(device, permitId));
        updateUsage(device, previous.tracked, null);
        grid.getTopology().removeOutstanding(device, permitId);
        return previous.tracked.getPermit();
    }

    /** Successive restarts equal one at the last term's start, with the sum of their unproven times. */
    private TrackedPermit applyRestarts(Row row) {
        return row.termStart.count == termStart.count || !row.tracked.isInField()
                ? row.tracked
                : row.tracked.restartTimer(termStart.logTimeMs, termStart.unprovenMs - row.termStart.unprovenMs);
    }

    private void storeRow(Row row) {
        Command command = getCommand(row.tracked.getPermit());
        Row previous = indexRow(command.device(), row);
        updateUsage(command.device(), previous == null ? null : previous.tracked, row.tracked);
        grid.getTopology().putOutstanding(row.tracked.toOutstanding(command, row.termStart.unprovenMs));
    }

    /** Returns the replaced row, or null. */
    private @Nullable Row indexRow(int device, Row row) {
        List<Row> deviceRows = listOtherRows(device, row.getId());
        deviceRows.add(row);
        deviceRows.sort(Comparator.comparing(Row::getId));
        rowsByDevice.put(device, deviceRows);
        return rows.putValue(row);
    }

    private List<Row> listOtherRows(int device, String permitId) {
        List<Row> others = new ArrayList<>(rowsByDevice.get(device));
        others.removeIf(other -> other.getId().equals(permitId));
        return others;
    }

    /** Updates the quota and {@link #devicesInField} for the replacement of one permit of {@code device}. */
    private void updateUsage(int device, @Nullable TrackedPermit previous, @Nullable TrackedPermit next) {
        boolean wasInField = previous != null && previous.isInField();
        if (wasInField != (next != null && next.isInField())) {
            int station = model.getPointStation(device);
            IntList devices = new IntArrayList(getDevicesInField(station));
            if (wasInField) {
                devices.rem(device);
            } else {
                devices.add(device);
                // The order determines that of events, and a snapshot does not store the order of dispatch.
                devices.sort(null);
            }
            devicesInField.set(station, devices.isEmpty() ? null : devices);
        }
        if (previous != null) {
            quota.removeElement(previous.getPermit().holder(), estimateBytes(previous));
        }
        if (next != null) {
            quota.addElement(next.getPermit().holder(), estimateBytes(next));
        }
    }

    private static long estimateBytes(TrackedPermit tracked) {
        return PERMIT_BYTES
                + (long) Integer.BYTES * tracked.record().affectedSections().runs().length;
    }
}
