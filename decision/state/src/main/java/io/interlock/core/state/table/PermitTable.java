package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.storage.PagedListMap;
import io.interlock.core.kernel.storage.PagedObjectArray;
import io.interlock.core.model.Action;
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
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The outstanding permits and their life cycle. A permit that ends is emitted as an event, and removed once its command
 * can no longer move the device. Until then it counts as dispatched.
 */
public final class PermitTable {
    private static final Quota.Limits LIMITS = new Quota.Limits("outstanding permits", 20_000, 32);
    private static final int PERMIT_BYTES = 1_000;

    /** Openings may repeat on a device whose earlier commands are unresolved; this bounds them. */
    private static final int MAX_PERMITS_PER_DEVICE = 1_000;

    private static final Comparator<TrackedPermit> ISSUE_ORDER =
            Comparator.comparingLong(tracked -> tracked.getPermit().networkVersion());

    private final VersionedTopology grid;
    private final GridModel model;
    private final TimedTable<TrackedPermit> permits;
    private final Quota quota;

    /** Each list is ordered by permit id. */
    private final PagedListMap<TrackedPermit> permitsByDevice;
    /** For each station, the device of each dispatched command. A stored list is never modified. */
    private final PagedObjectArray<IntList> devicesInField;

    /** Empty between entries, so neither a copy nor a snapshot has it. */
    private final List<String> devicesOfEndedCommands = new ArrayList<>();

    PermitTable(VersionedTopology grid) {
        this(
                grid,
                createTimedTable(grid.getModel()),
                new Quota(LIMITS),
                new PagedListMap<>(grid.getModel().getSwitchCount()),
                new PagedObjectArray<>(grid.getModel().getStations().size()));
    }

    private PermitTable(
            VersionedTopology grid,
            TimedTable<TrackedPermit> permits,
            Quota quota,
            PagedListMap<TrackedPermit> permitsByDevice,
            PagedObjectArray<IntList> devicesInField) {
        this.grid = grid;
        this.model = grid.getModel();
        this.permits = permits;
        this.quota = quota;
        this.permitsByDevice = permitsByDevice;
        this.devicesInField = devicesInField;
    }

    private static TimedTable<TrackedPermit> createTimedTable(GridModel model) {
        return new TimedTable<>(tracked -> tracked.getPermit().id(), tracked -> computeDueTimeMs(model, tracked));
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

    PermitTable copy(VersionedTopology gridCopy) {
        return new PermitTable(gridCopy, permits.copy(), quota.copy(), permitsByDevice.copy(), devicesInField.copy());
    }

    /**
     * Gives this table, which is the migration of {@code base}, the permits of {@code current}. Both have the previous model.
     * It voids each ISSUED permit with an affected section that differs.
     *
     * @param devicesWithVoidedPermits those of {@code base}, which it replaces by those of {@code current}
     */
    void migrateChanges(
            PermitTable current,
            @Nullable PermitTable base,
            IntSet devicesWithVoidedPermits,
            ModelMigration migration,
            Transaction transaction) {
        IntSet devices = new IntLinkedOpenHashSet(devicesWithVoidedPermits);
        current.permitsByDevice.forEachDifference(base == null ? null : base.permitsByDevice, devices::add);
        devicesWithVoidedPermits.clear();
        List<TrackedPermit> voided = new ArrayList<>();
        devices.forEach(device -> {
            if (base != null) {
                base.permitsByDevice
                        .get(device)
                        .forEach(tracked -> removePermit(tracked.getPermit().id()));
            }
        });
        devices.forEach(device -> current.permitsByDevice.get(device).forEach(tracked -> {
            SectionSet sections = migration.migrateSections(tracked.record().affectedSections(), transaction);
            if (sections != null && migration.keepsAuthorization(device, transaction)) {
                storePermit(tracked.withRecord(tracked.record().withAffectedSections(sections)));
            } else {
                voided.add(tracked);
                devicesWithVoidedPermits.add(device);
            }
        }));
        voided.sort(ISSUE_ORDER);
        voided.forEach(tracked -> transaction.emitEvent(
                tracked.getPermit().withState(PermitState.VOIDED, "A model update changed an affected section.")));
    }

    /** Returns and forgets the devices whose command has ended after its permit, which emits no event. */
    public List<String> takeDevicesOfEndedCommands() {
        List<String> devices = List.copyOf(devicesOfEndedCommands);
        devicesOfEndedCommands.clear();
        return devices;
    }

    public int size() {
        return permits.size();
    }

    /**
     * Throws {@link RejectedException} unless {@code user} may hold a permit for {@code command}. No limit stops the first
     * opening of a device, and other users' permits never stop a user's first one on it.
     */
    public void requireCapacity(String user, Command command) {
        List<OutstandingCommand> outstanding = grid.getTopology().getOutstanding(command.device());
        if (outstanding.size() >= MAX_PERMITS_PER_DEVICE
                && outstanding.stream().anyMatch(other -> other.holder().equals(user))) {
            throw RejectedException.createConflict(
                    "The limit of " + MAX_PERMITS_PER_DEVICE + " unresolved commands on one device is reached");
        }
        boolean isOpening = command.action() == Action.OPEN
                && model.getSwitchKind(command.device()).isLoadBreaking();
        if (!isOpening || !outstanding.isEmpty()) {
            quota.requireCapacity(user);
        }
    }

    public @Nullable TrackedPermit findPermit(String permitId) {
        return permits.findValue(permitId);
    }

    /** Returns the permits, oldest first. */
    public List<TrackedPermit> getPermits() {
        return permits.getValues().stream().sorted(ISSUE_ORDER).toList();
    }

    /** Returns the permits that {@link TrackedPermit#isInField count as dispatched}, oldest first. */
    public List<TrackedPermit> getPermitsInField() {
        List<TrackedPermit> inField = new ArrayList<>();
        forEachDeviceInField(device -> inField.addAll(getPermitsInField(device)));
        inField.sort(ISSUE_ORDER);
        return inField;
    }

    private void forEachDeviceInField(IntConsumer action) {
        devicesInField.forEachNonBlank(station -> {
            IntList devices = getDevicesInField(station);
            for (int index = 0; index < devices.size(); index++) {
                if (index == 0 || devices.getInt(index) != devices.getInt(index - 1)) {
                    action.accept(devices.getInt(index));
                }
            }
        });
    }

    /** Returns the permits of {@code device} that {@link TrackedPermit#isInField count as dispatched}. */
    public List<TrackedPermit> getPermitsInField(int device) {
        List<TrackedPermit> all = permitsByDevice.get(device);
        if (all.size() <= 1) {
            return all.isEmpty() || all.getFirst().isInField() ? all : List.of();
        }
        return all.stream().filter(TrackedPermit::isInField).toList();
    }

    /** Returns whether a permit of {@code station} is in the state DISPATCHED. */
    public boolean hasDispatchedPermit(int station) {
        return getDevicesInField(station)
                .intStream()
                .mapToObj(this::getPermitsInField)
                .flatMap(List::stream)
                .anyMatch(tracked -> tracked.getPermit().state() == PermitState.DISPATCHED);
    }

    public IntList getDevicesInField(int station) {
        return requireNonNullElse(devicesInField.get(station), IntList.of());
    }

    public Command getCommand(Permit permit) {
        return new Command(model.getPoints().requireIndex(permit.device()), permit.action(), permit.synchronize());
    }

    /** Applies a decision that issued, dispatched or voided a permit. */
    public void applyRecord(PermitRecord record, Transaction transaction) {
        long checkVersion = transaction.getFormatLevel() == FormatLevel.OLDEST ? 0 : transaction.getVersion() - 1;
        CommandProgress progress =
                transaction.getFormatLevel() >= CommandProgress.FORMAT_LEVEL && record.delivery() != null
                        ? CommandProgress.DISPATCHED
                        : null;
        publishPermit(
                new TrackedPermit(record, transaction.getLogTimeMs(), false, false, checkVersion, 0, progress),
                transaction);
    }

    /** Replaces the public value of an outstanding permit. */
    public void applyPermit(Permit permit, Transaction transaction) {
        TrackedPermit tracked = findPermit(permit.id());
        if (tracked != null) {
            publishPermit(tracked.withRecord(tracked.record().withPermit(permit)), transaction);
        }
    }

    void applyCommandReport(long epoch, CommandReport report, StationTable stations, Transaction transaction) {
        TrackedPermit tracked = findPermit(report.permitId());
        if (tracked == null) {
            return;
        }
        if (transaction.getFormatLevel() >= CommandProgress.FORMAT_LEVEL) {
            tracked =
                    tracked.withProgress(computeProgress(tracked, epoch, report, stations, transaction.getLogTimeMs()));
            if (hasEndedInOriginalPosition(tracked, epoch, report, stations)) {
                tracked = tracked.markOverdue();
                storePermit(tracked);
            } else {
                replaceProgress(tracked);
            }
            if (!tracked.getPermit().state().isInField()) {
                return;
            }
        }
        // Only the epoch that a command names can know whether it was executed.
        switch (tracked.hasEpoch(epoch) ? report.status() : CommandStatus.UNKNOWN) {
            case ACKNOWLEDGED -> applyProgress(tracked.markAcknowledged(), transaction);
            case NOT_EXECUTED ->
                changeState(
                        tracked,
                        PermitState.FAILED,
                        "The station did not execute the command: " + report.detail(),
                        transaction);
            case UNKNOWN -> {
                if (tracked.getPermit().state() == PermitState.DISPATCHED) {
                    changeState(
                            tracked,
                            PermitState.IN_DOUBT,
                            "The station cannot tell whether it executed the command: " + report.detail(),
                            transaction);
                }
            }
        }
    }

    private CommandProgress computeProgress(
            TrackedPermit tracked, long epoch, CommandReport report, StationTable stations, long logTimeMs) {
        CommandProgress progress = tracked.getProgress();
        if (tracked.hasEpoch(epoch)) {
            int station = model.getPointStation(getCommand(tracked.getPermit()).device());
            boolean isOriginal = isInOriginalPosition(tracked, stations);
            return report.explainsMovement() == null
                            && stations.getStream(station).activeGateway() != null
                    ? progress.applyUnattributedReport(report, tracked.acknowledged(), isOriginal, logTimeMs)
                    : progress.applyReport(report, tracked.acknowledged(), isOriginal);
        }
        return tracked.endsWithRestart() && !Boolean.TRUE.equals(report.isPending()) ? progress.markEnded() : progress;
    }

    /** Such a command can no longer act, so its operating window ends, although its permit stays outstanding. */
    private boolean hasEndedInOriginalPosition(
            TrackedPermit tracked, long epoch, CommandReport report, StationTable stations) {
        return tracked.hasEpoch(epoch)
                && report.status() == CommandStatus.ACKNOWLEDGED
                && Boolean.FALSE.equals(report.isPending())
                && tracked.getProgress().attribution() == CommandProgress.Attribution.EXHAUSTED
                && !tracked.getProgress().mayAutoReclose()
                && isInOriginalPosition(tracked, stations);
    }

    private boolean isInOriginalPosition(TrackedPermit tracked, StationTable stations) {
        Reading reading = stations.getReported(getCommand(tracked.getPermit()).device());
        return !reading.isUnknown() && reading != tracked.getTargetReading();
    }

    /**
     * Records that breaker {@code device} of an IEC 104 station may reclose by itself. A station can terminate a command with its
     * output pulse, so a synchronizing close that has not moved the breaker yet then counts for its whole operating window.
     */
    public void recordPossibleAutoReclose(int device) {
        for (TrackedPermit tracked : getPermitsInField(device)) {
            CommandProgress progress = tracked.progress();
            if (progress != null
                    && progress.attribution() != CommandProgress.Attribution.EXHAUSTED
                    && tracked.getDelivery().command().synchronize()) {
                replaceProgress(tracked.withProgress(progress.markPossibleAutoReclose()));
            }
        }
    }

    /** Records that the pending commands at {@code station} for which {@code hasEnded} holds can no longer act. */
    void endCommands(int station, Predicate<TrackedPermit> hasEnded, Transaction transaction) {
        IntList devices = getDevicesInField(station);
        for (int index = 0; index < devices.size(); index++) {
            for (TrackedPermit tracked : getPermitsInField(devices.getInt(index))) {
                if (tracked.getProgress().isPending() && hasEnded.test(tracked)) {
                    applyProgress(tracked.withProgress(tracked.getProgress().markEnded()), transaction);
                }
            }
        }
    }

    /** Stores {@code tracked}, and completes it if its command has shown the target position and has ended. */
    void applyProgress(TrackedPermit tracked, Transaction transaction) {
        replaceProgress(tracked);
        if (!tracked.getProgress().isPending() && tracked.getCompletionTimeMs() != TimedTable.NEVER) {
            changeState(tracked, PermitState.COMPLETED, "", transaction);
        }
    }

    /** Completes the acknowledged commands of {@code point} whose target position is {@code reading}, a pending one later. */
    void applyReading(int point, Reading reading, Transaction transaction) {
        if (reading.isUnknown()) {
            return;
        }
        for (OutstandingCommand outstanding : List.copyOf(grid.getTopology().getOutstanding(point))) {
            Reading target = outstanding.command().action() == Action.CLOSE ? Reading.CLOSED : Reading.OPEN;
            if (outstanding.isDispatched() && reading == target) {
                TrackedPermit tracked = requireNonNull(findPermit(outstanding.permitId()));
                if (!tracked.acknowledged() || !tracked.getPermit().state().isInField()) {
                    continue;
                }
                CommandProgress progress = tracked.getProgress();
                if (!progress.isPending()) {
                    changeState(tracked, PermitState.COMPLETED, "", transaction);
                } else if (progress.targetTimeMs() == null) {
                    replaceProgress(tracked.withProgress(progress.withTargetTime(transaction.getLogTimeMs())));
                }
            }
        }
    }

    boolean isTimerDue(long logTimeMs) {
        return permits.isTimerDue(logTimeMs);
    }

    void fireTimers(Transaction transaction) {
        permits.fireTimers(transaction.getLogTimeMs(), tracked -> {
            PermitState state = tracked.getPermit().state();
            if (state == PermitState.ISSUED) {
                changeState(tracked, PermitState.EXPIRED, "", transaction);
            } else if (tracked.getCompletionTimeMs() <= transaction.getLogTimeMs()) {
                changeState(tracked, PermitState.COMPLETED, "", transaction);
            } else if (state == PermitState.DISPATCHED
                    && tracked.getCompletionTimeMs() == TimedTable.NEVER
                    && tracked.getDoubtTimeMs() <= transaction.getLogTimeMs()) {
                changeState(
                        tracked,
                        PermitState.IN_DOUBT,
                        tracked.acknowledged()
                                ? "The device has not reported its target position."
                                : "The station has not acknowledged the command.",
                        transaction);
            } else {
                storePermit(tracked.markOverdue());
            }
        });
    }

    /** Restarts the timers of dispatched commands. Must precede the timers of a term's first entry. */
    void restartTimers(long logTimeMs, long unprovenMs) {
        forEachDeviceInField(device -> {
            for (TrackedPermit tracked : getPermitsInField(device)) {
                TrackedPermit restarted = tracked.restartTimer(logTimeMs, unprovenMs);
                putPermit(device, restarted);
                grid.getTopology().setWindowEnd(device, tracked.getPermit().id(), restarted.getWindowEndMs());
            }
        });
    }

    /** Gives the permits of format level 1 an operating window, and lets them retain the readings that are known now. */
    void applyUpgrade(Transaction transaction) {
        getPermits().stream()
                .filter(TrackedPermit::isAtOldestLevel)
                .forEach(tracked -> storePermit(tracked.withCheckVersion(transaction.getVersion())));
        fireTimers(transaction);
    }

    /** Voids ISSUED permits, which the lost entries may have used, and puts dispatched ones in doubt. */
    void applyRestore(Transaction transaction) {
        for (TrackedPermit tracked : getPermits()) {
            if (!tracked.getPermit().state().isOutstanding()) {
                continue;
            }
            PermitState state = tracked.getPermit().state().isInField() ? PermitState.IN_DOUBT : PermitState.VOIDED;
            changeState(tracked, state, "The cluster was restored from a backup.", transaction);
        }
    }

    private void changeState(TrackedPermit tracked, PermitState state, String detail, Transaction transaction) {
        applyPermit(tracked.getPermit().withState(state, detail), transaction);
    }

    private void publishPermit(TrackedPermit tracked, Transaction transaction) {
        storePermit(tracked);
        transaction.emitEvent(tracked.getPermit());
    }

    /** As {@link #storePermit}, but leaves the topology and its cached proofs alone unless {@code tracked} is removed. */
    void replaceProgress(TrackedPermit tracked) {
        if (tracked.isInField()) {
            putPermit(getCommand(tracked.getPermit()).device(), tracked);
        } else {
            storePermit(tracked);
        }
    }

    /** Stores {@code tracked} in all indices, or removes it from them if it and its command have ended. */
    void storePermit(TrackedPermit tracked) {
        Permit permit = tracked.getPermit();
        if (permit.state().isOutstanding() || tracked.isInField()) {
            Command command = getCommand(permit);
            updateUsage(command.device(), putPermit(command.device(), tracked), tracked);
            grid.getTopology().putOutstanding(tracked.toOutstanding(command));
            return;
        }
        TrackedPermit previous = removePermit(permit.id());
        if (previous != null && !previous.getPermit().state().isOutstanding()) {
            devicesOfEndedCommands.add(permit.device());
        }
    }

    /** Returns the replaced value, or null. */
    private @Nullable TrackedPermit putPermit(int device, TrackedPermit tracked) {
        List<TrackedPermit> others =
                listOtherPermits(device, tracked.getPermit().id());
        others.add(tracked);
        others.sort(Comparator.comparing(other -> other.getPermit().id()));
        permitsByDevice.put(device, others);
        return permits.putValue(tracked);
    }

    /** Returns the removed value, or null. */
    private @Nullable TrackedPermit removePermit(String permitId) {
        TrackedPermit previous = permits.removeValue(permitId);
        if (previous != null) {
            int device = getCommand(previous.getPermit()).device();
            permitsByDevice.put(device, listOtherPermits(device, permitId));
            updateUsage(device, previous, null);
            grid.getTopology().removeOutstanding(device, permitId);
        }
        return previous;
    }

    private List<TrackedPermit> listOtherPermits(int device, String permitId) {
        List<TrackedPermit> others = new ArrayList<>(permitsByDevice.get(device));
        others.removeIf(other -> other.getPermit().id().equals(permitId));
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
