package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.MovementSource;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.table.CommandProgress;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.ReportedChange;
import io.interlock.core.state.table.TrackedPermit;
import io.interlock.core.state.table.Transaction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives movements, last known values and their alarms from the reported changes of one entry, in O(1) for each. */
final class MovementTracker {
    private static final long REPEATED_TRIP_INTERVAL_MS = 300_000;

    /** The longest assumed dead time of an auto-reclose. */
    private static final long MAX_RECLOSE_DELAY_MS = 180_000;

    /** Twice the time of a large general interrogation at 9.6 kbit/s, behind which events wait. */
    private static final long MAX_EVENT_DELAY_MS = 15_000;

    private final Supervision supervision;
    private final NetworkTables tables;
    private final GridModel model;
    private final Transaction transaction;
    private final AddressMonitor addresses;
    private final MovementLimits limits;
    private final IntList trippedBreakers = new IntArrayList();
    /** By device. These have already left the permit table. */
    private final Map<String, Permit> completedPermits = new HashMap<>();

    MovementTracker(Supervision supervision, NetworkTables tables, Transaction transaction) {
        this.supervision = supervision;
        this.tables = tables;
        this.transaction = transaction;
        model = tables.grid().getModel();
        addresses = new AddressMonitor(supervision, tables, transaction);
        limits = new MovementLimits(supervision, model, transaction.getLogTimeMs());
    }

    /** Returns the breakers that may have tripped, once for each such movement. */
    IntList trackTransaction() {
        for (Event event : List.copyOf(transaction.getEvents())) {
            if (event.resource() instanceof Permit permit) {
                trackPermit(permit);
            } else if (event.resource() instanceof StationLink link) {
                supervision.applyLinkChange(link.station(), tables, transaction);
            }
        }
        List<ReportedChange> changes = transaction.getReportedChanges();
        for (int index = 0; index < changes.size(); index++) {
            // Only after a restore does a first snapshot have an earlier position to differ from.
            trackChange(
                    changes.get(index),
                    transaction.findMovementSource(index),
                    transaction.isFromFirstSnapshot(index)
                            && transaction.getFormatLevel() >= OpenSwitches.RESTORE_LEVEL);
        }
        addresses.checkMovements();
        return trippedBreakers;
    }

    private void trackPermit(Permit permit) {
        addresses.trackPermit(permit);
        if (!permit.state().isOutstanding()) {
            withdrawDoubtAlarm(permit);
        }
        if (permit.state() == PermitState.DISPATCHED) {
            int device = model.getPoints().requireIndex(permit.device());
            trackAutoReclose(device, supervision.findLastMovement(device));
        } else if (permit.state() == PermitState.COMPLETED) {
            completedPermits.put(permit.device(), permit);
        } else if (permit.state() == PermitState.FAILED) {
            raiseCommandAlarm(AlarmCode.COMMAND_FAILED, permit, "failed");
        } else if (permit.state() == PermitState.IN_DOUBT
                && permit.attestations().isEmpty()) {
            raiseCommandAlarm(AlarmCode.COMMAND_IN_DOUBT, permit, "is in doubt");
        }
    }

    /** Informs the commands of {@code device} if {@code lastMovement} is a trip that an auto-reclose can still follow. */
    private void trackAutoReclose(int device, @Nullable Movement lastMovement) {
        if (transaction.getFormatLevel() >= CommandProgress.FORMAT_LEVEL
                && lastMovement != null
                && mayAutoReclose(model.getSwitchKind(device), lastMovement, transaction.getLogTimeMs())
                && !tables.permits().getPermitsInField(device).isEmpty()
                && supervision.getCommissioning(lastMovement.station(), tables).isIec104()) {
            tables.permits().recordPossibleAutoReclose(device);
        }
    }

    private void withdrawDoubtAlarm(Permit ended) {
        if (supervision.getAlarms().findAlarm(AlarmCode.COMMAND_IN_DOUBT, ended.station()) == null) {
            return;
        }
        // A model update ends the permits of the devices that it removes.
        int device = model.getPoints().findIndex(ended.device());
        if (device == IdIndex.ABSENT
                || tables.permits().getPermitsInField(device).stream()
                        .noneMatch(other -> other.getPermit().state() == PermitState.IN_DOUBT)) {
            transaction.changeAlarm(AlarmChange.createWithdrawal(
                    AlarmCode.COMMAND_IN_DOUBT, ended.station(), List.of(ended.device()), List.of()));
        }
    }

    private void raiseCommandAlarm(AlarmCode code, Permit permit, String result) {
        String message = "The command of %s to %s %s (permit %s) %s. %s"
                .formatted(
                        permit.holder(),
                        permit.action() == Action.OPEN ? "open" : "close",
                        model.describePoint(model.getPoints().requireIndex(permit.device())),
                        permit.id(),
                        result,
                        permit.detail());
        transaction.raiseAlarm(code, permit.station(), List.of(permit.device()), List.of(), message);
    }

    private void trackChange(ReportedChange change, @Nullable MovementSource source, boolean isFoundAfterRestore) {
        int point = change.point();
        PointHistory history = supervision.points.getHistory(point);
        Reading known = change.previous().isUnknown() ? history.lastKnown() : change.previous();
        if (known == null) {
            return;
        }
        if (change.current().isUnknown()) {
            if (!change.previous().isUnknown()) {
                Long logTimeMs =
                        change.watermark() == null ? null : change.watermark().logTimeMs();
                supervision.points.setHistory(point, history.withLastKnown(known, logTimeMs));
            }
            if (model.isSwitch(point)) {
                addresses.trackDeparture(
                        point,
                        change.current() == Reading.INTERMEDIATE
                                && !mayBeQueuedEvent(history)
                                && !completedPermits.containsKey(history.point())
                                && tables.permits().getPermitsInField(point).isEmpty());
            }
        } else if (change.current() != known && model.isSwitch(point)) {
            trackMovement(
                    point,
                    change.current() == Reading.OPEN ? Action.OPEN : Action.CLOSE,
                    history,
                    change,
                    source,
                    isFoundAfterRestore);
        } else if (history.lastKnown() != null) {
            supervision.points.setHistory(point, history.withLastKnown(null, null));
        }
    }

    /** A reply can overtake the events of the movement whose end it shows. A real second movement counts on arrival. */
    private boolean mayBeQueuedEvent(PointHistory history) {
        return history.lastMovement() != null
                && transaction.getLogTimeMs() - history.lastMovement().logTimeMs() < MAX_EVENT_DELAY_MS;
    }

    private void trackMovement(
            int device,
            Action action,
            PointHistory history,
            ReportedChange change,
            @Nullable MovementSource source,
            boolean isFoundAfterRestore) {
        long logTimeMs = transaction.getLogTimeMs();
        Permit permit = transaction.getFormatLevel() >= CommandProgress.FORMAT_LEVEL
                ? change.permit()
                : findPermit(device, action);
        boolean isConfirmed =
                tables.stations().getReported(device) == (action == Action.OPEN ? Reading.OPEN : Reading.CLOSED);
        boolean mayBeOutdated = !isConfirmed && mayBeQueuedEvent(history);
        Movement.Cause cause = addresses.trackArrival(
                device, action, permit != null, mayBeOutdated, getEarliestDepartureMs(change, history));
        boolean keepsOmittedTimes = transaction.getFormatLevel() >= MovementLimits.OMITTED_TIMES_LEVEL;
        boolean mayHaveTripped = isPossibleTrip(model.getSwitchKind(device), action, cause);
        if (mayHaveTripped) {
            trippedBreakers.add(device);
        }
        Permit possible = mayHaveTripped ? change.possiblePermit() : null;
        Movement.CommandInDoubt doubt =
                possible == null ? null : new Movement.CommandInDoubt(possible.id(), possible.holder());
        Movement movement = new Movement(
                history.point(),
                model.getSwitch(device).station(),
                action,
                cause,
                permit == null ? null : permit.holder(),
                permit == null ? null : permit.id(),
                transaction.getVersion(),
                transaction.getWallTimeMs(),
                logTimeMs,
                history.omittedCount(),
                isFoundAfterRestore,
                keepsOmittedTimes ? history.listUnarchivedWallTimesMs() : List.of(),
                doubt,
                source);
        transaction.addMovement(movement);
        trackAutoReclose(device, movement);
        boolean isTrip = !isFoundAfterRestore && mayHaveTripped;
        boolean isWithinLimits = limits.hasToken(history);
        if (isTrip) {
            boolean isChattering = !isWithinLimits || history.omittedCount() > 0;
            raiseTripAlarm(
                    AlarmCode.TRIP,
                    device,
                    isChattering,
                    "opened " + (doubt == null ? "without a command" : doubt.describeCircumstance()));
            if (logTimeMs < history.repeatedTripUntilMs()) {
                raiseTripAlarm(
                        AlarmCode.REPEATED_TRIP,
                        device,
                        isChattering,
                        "tripped again after reclosing, so the fault may be permanent");
            }
        }
        boolean isArchived =
                isWithinLimits || permit != null || (keepsOmittedTimes && MovementLimits.isExempt(movement));
        if (isArchived) {
            transaction.emitEvent(movement);
        }
        supervision.points.setHistory(
                device,
                new PointHistory(
                        history.point(),
                        null,
                        null,
                        movement,
                        isTrip ? logTimeMs + REPEATED_TRIP_INTERVAL_MS : history.repeatedTripUntilMs(),
                        isWithinLimits ? limits.takeToken(history) : history.rateLimitMs(),
                        isArchived ? 0 : history.omittedCount() + 1,
                        null,
                        null));
        supervision.pilot.countMovement(movement.station());
    }

    /** Returns the last log time at which the switch of {@code arrival} was known to be in its original position. */
    private long getEarliestDepartureMs(ReportedChange arrival, PointHistory history) {
        if (arrival.previous().isUnknown()) {
            return requireNonNullElse(history.lastKnownLogTimeMs(), transaction.getLogTimeMs());
        }
        return arrival.watermark() == null
                ? transaction.getLogTimeMs()
                : arrival.watermark().logTimeMs();
    }

    static boolean mayAutoReclose(SwitchKind kind, @Nullable Movement lastMovement, long logTimeMs) {
        return lastMovement != null
                && isPossibleTrip(kind, lastMovement.action(), lastMovement.cause())
                && logTimeMs - lastMovement.logTimeMs() <= MAX_RECLOSE_DELAY_MS;
    }

    static boolean isPossibleTrip(SwitchKind kind, Action action, Movement.Cause cause) {
        return kind == SwitchKind.BREAKER && action == Action.OPEN && cause == Movement.Cause.UNCOMMANDED;
    }

    /** Further trips of a chattering breaker do not renew its alarm, which bounds the events in the archive. */
    private void raiseTripAlarm(AlarmCode code, int device, boolean isChattering, String predicate) {
        ModelDefinition.Switch breaker = model.getSwitch(device);
        boolean hasLifeCycle = transaction.getFormatLevel() >= Alarm.LIFE_CYCLE_LEVEL;
        Alarm active = supervision.getAlarms().findAlarm(code, breaker.station());
        if (active != null && (isChattering || !hasLifeCycle) && active.points().contains(breaker.id())) {
            return;
        }
        String subject = "These breakers";
        if (hasLifeCycle) {
            String circuit = Circuits.describeCircuit(model, device);
            subject = "The " + model.describePoint(device) + (circuit.isEmpty() ? "" : " (" + circuit + ")");
        }
        transaction.raiseAlarm(
                code, breaker.station(), List.of(breaker.id()), List.of(), subject + " " + predicate + ".");
    }

    /** Below {@link CommandProgress#FORMAT_LEVEL}, any dispatched command with {@code action} explains a movement. */
    private @Nullable Permit findPermit(int device, Action action) {
        Permit completed = completedPermits.get(model.getPoints().getId(device));
        if (completed != null && completed.action() == action) {
            return completed;
        }
        for (TrackedPermit tracked : tables.permits().getPermitsInField(device)) {
            if (tracked.getPermit().action() == action) {
                return tracked.getPermit();
            }
        }
        return null;
    }
}
