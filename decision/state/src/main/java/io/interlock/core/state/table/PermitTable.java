package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.StationReport.CommandReport;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.log.PermitRecord;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The outstanding permits and their life cycle. A permit that ends is emitted as an event, and removed once its command
 * can no longer move the device. Until then it counts as dispatched.
 */
public final class PermitTable {
    /** Openings may repeat on a device whose earlier commands are unresolved; this bounds them. */
    private static final int MAX_PERMITS_PER_DEVICE = 1_000;

    private final VersionedTopology grid;
    private final GridModel model;
    private final PermitStore store;

    /** Empty between entries, so neither a copy nor a snapshot has it. */
    private final List<String> devicesOfEndedCommands = new ArrayList<>();

    PermitTable(VersionedTopology grid) {
        this(grid, new PermitStore(grid));
    }

    private PermitTable(VersionedTopology grid, PermitStore store) {
        this.grid = grid;
        this.model = grid.getModel();
        this.store = store;
    }

    PermitTable copy(VersionedTopology gridCopy) {
        return new PermitTable(gridCopy, new PermitStore(store, gridCopy));
    }

    /** As {@link PermitStore#migrateChanges}, and voids the permits that it omits. */
    void migrateChanges(
            PermitTable current,
            @Nullable PermitTable base,
            IntSet devicesWithVoidedPermits,
            ModelMigration migration,
            Transaction transaction) {
        store.migrateChanges(
                        current.store,
                        base == null ? null : base.store,
                        devicesWithVoidedPermits,
                        migration,
                        transaction)
                .forEach(tracked -> transaction.emitEvent(tracked.getPermit()
                        .withState(PermitState.VOIDED, "A model update changed an affected section.")));
    }

    /** Returns and forgets the devices whose command has ended after its permit, which emits no event. */
    public List<String> takeDevicesOfEndedCommands() {
        List<String> devices = List.copyOf(devicesOfEndedCommands);
        devicesOfEndedCommands.clear();
        return devices;
    }

    public int size() {
        return store.size();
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
        boolean isOpening = command.action().isOpening(model.getSwitchKind(command.device()));
        if (!isOpening || !outstanding.isEmpty()) {
            store.requireCapacity(user);
        }
    }

    public @Nullable TrackedPermit findPermit(String permitId) {
        return store.findPermit(permitId);
    }

    /** Returns the permits, oldest first. */
    public List<TrackedPermit> getPermits() {
        return store.getPermits();
    }

    /** Returns the permits that {@link TrackedPermit#isInField count as dispatched}, oldest first. */
    public List<TrackedPermit> getPermitsInField() {
        return store.getPermitsInField();
    }

    /** Returns the permits of {@code device} that {@link TrackedPermit#isInField count as dispatched}. */
    public List<TrackedPermit> getPermitsInField(int device) {
        return store.getPermitsInField(device);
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
        return store.getDevicesInField(station);
    }

    public Command getCommand(Permit permit) {
        return store.getCommand(permit);
    }

    /** Applies a decision that issued, dispatched or voided a permit, and was made on {@code networkVersion}. */
    public void applyRecord(PermitRecord record, long networkVersion, Transaction transaction) {
        long checkVersion = transaction.getFormatLevel() == FormatLevel.OLDEST ? 0 : networkVersion;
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
        return store.isTimerDue(logTimeMs);
    }

    void fireTimers(Transaction transaction) {
        store.fireTimers(transaction.getLogTimeMs(), tracked -> {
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
        store.restartTimers(logTimeMs, unprovenMs);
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
            store.replaceProgress(tracked);
        } else {
            storePermit(tracked);
        }
    }

    /** Stores {@code tracked} in all indices, or removes it from them if it and its command have ended. */
    void storePermit(TrackedPermit tracked) {
        Permit permit = tracked.getPermit();
        if (permit.state().isOutstanding() || tracked.isInField()) {
            store.putPermit(tracked);
            return;
        }
        Permit previous = store.removePermit(permit.id());
        if (previous != null && !previous.state().isOutstanding()) {
            devicesOfEndedCommands.add(permit.device());
        }
    }
}
