package io.interlock.core.state.order;

import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.SwitchingOrder.State;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.PermitTable;
import io.interlock.core.state.table.ReportedChange;
import io.interlock.core.state.table.Transaction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies what one entry has done to the orders that it concerns, which it finds by device. It visits no other order. */
public final class OrderTracker {
    private static final int MAX_STORED_JUSTIFICATION_LENGTH = 100;

    /** Twice the time of a large general interrogation at 9.6 kbit/s, behind which the report of a voltage can wait. */
    private static final long MAX_SENSOR_DELAY_MS = 15_000;

    /** Each event lists the remaining prerequisites, so one for each of n prerequisites would archive O(n^2) ids. */
    private static final int MAX_PREREQUISITES_PER_EVENT = 10;

    private final OrderContext state;
    private final OrderTable table;
    private final PermitTable permits;
    private final Transaction transaction;
    private final SequencedMap<String, OrderProgress> progressById = new LinkedHashMap<>();
    /** The orders of which this entry has completed a prerequisite. */
    private final Set<String> releasedIds = new LinkedHashSet<>();

    public OrderTracker(OrderContext state, PermitTable permits, Transaction transaction) {
        this.state = state;
        this.permits = permits;
        this.transaction = transaction;
        table = state.getOrders();
    }

    /** Must precede a command of the order {@code orderId}, whose decision has counted the steps that are in position. */
    public void completeStepsInPosition(String orderId) {
        getProgress(orderId);
        finishOrders();
    }

    /** Must follow all other changes of the entry. {@code receipt} is null unless the entry answers a request. */
    public void applyTransaction(@Nullable Receipt receipt, boolean isModelChanged) {
        if (!table.isAtEventLevel()) {
            OrderMigration.migrateTable(table, transaction);
            table.getStartedIds().forEach(this::getProgress);
            // During an upgrade, only the state has the new level.
            if (state.getFormatLevel() >= OrderTable.CIRCUIT_TRIP_LEVEL) {
                progressById.values().forEach(OrderProgress::applyMissedDepartures);
            }
        }
        // During an upgrade, only the state has the new level.
        if (!isAtCircuitTripLevel() && state.getFormatLevel() >= OrderTable.CIRCUIT_TRIP_LEVEL) {
            table.getMarks()
                    .forEach(mark -> table.storeMark(mark.withWithdrawal(mark.withdrawal(), transaction.getVersion())));
        }
        if (receipt != null) {
            Request request = receipt.submission().request();
            if (receipt.reply() instanceof SwitchingOrder reply) {
                applyReply(reply, receipt.submission().user(), request);
            } else if (receipt.reply() instanceof SwitchRelease release
                    && request instanceof Request.ReleaseSwitches releaseRequest) {
                applyRelease(release, releaseRequest.justification());
            }
        }
        if (table.hasMarksOrSteps()) {
            transaction.getMovements().forEach(this::applyMovement);
        }
        if (isModelChanged) {
            table.getMarks().stream()
                    .filter(mark -> OrderRules.findSwitch(state, mark.device()) == IdIndex.ABSENT)
                    .forEach(mark -> table.storeMark(new SwitchMark(mark.device())));
        }
        permits.takeDevicesOfEndedCommands().forEach(this::visitDevice);
        if (!table.getStartedIds().isEmpty()) {
            transaction.getEvents().forEach(this::applyEvent);
            transaction.getReportedChanges().forEach(change -> visitPoint(change.point()));
            if (isAtCircuitTripLevel()) {
                applyUpstreamTrips();
            }
        }
        finishOrders();
    }

    /** Only the reply to a creation has steps. */
    private void applyReply(SwitchingOrder reply, String user, Request request) {
        SwitchingOrder previous = Objects.requireNonNullElse(table.findActiveOrder(reply.id()), reply);
        SwitchingOrder order = reply.withSteps(previous.steps(), previous.completedStepCount());
        if (request instanceof Request.OrderRequest.ResumeOrder) {
            getProgress(order.id()).resolveAllSteps(user);
            return;
        }
        publishOrder(previous, order);
        if (order.state() == State.IN_PROGRESS) {
            getProgress(order.id());
        }
    }

    private void applyRelease(SwitchRelease release, String justification) {
        OpenSwitch.Withdrawal withdrawal = release.withdrawn()
                ? new OpenSwitch.Withdrawal(release.user(), abbreviateJustification(justification))
                : null;
        for (String device : release.devices()) {
            table.storeMark(table.getMark(device)
                    .withWithdrawal(withdrawal, isAtCircuitTripLevel() ? transaction.getVersion() : 0));
            String name = state.getModel().describePoint(OrderRules.findSwitch(state, device));
            String message = withdrawal == null ? null : OrderRules.describeWithdrawal(name, withdrawal);
            table.getStepIndices(device)
                    .forEach((id, indices) -> getProgress(id).applyRelease(release.user(), message, indices));
        }
    }

    private static String abbreviateJustification(String text) {
        return text.codePointCount(0, text.length()) <= MAX_STORED_JUSTIFICATION_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_STORED_JUSTIFICATION_LENGTH)) + "...";
    }

    private void applyMovement(Movement movement) {
        SwitchMark mark = table.getMark(movement.device());
        // An auto-reclose, a trip or an opening is no evidence that the cause of a withdrawal has ended.
        boolean isDeliberate = movement.user() != null
                && (movement.action() == Action.CLOSE || transaction.getFormatLevel() < OrderTable.LATE_EVIDENCE_LEVEL);
        if (mark.withdrawal() != null && (isDeliberate || endsPossibleTrip(movement, mark.withdrawal()))) {
            table.storeMark(mark.withWithdrawal(null, 0));
        }
        table.getStepIndices(movement.device())
                .forEach((id, indices) -> getProgress(id).applyMovement(movement, indices));
    }

    /** The withdrawal of a restore stands for a trip that may have been lost, so it ends as a trip does. */
    private boolean endsPossibleTrip(Movement movement, OpenSwitch.Withdrawal withdrawal) {
        return isAtCircuitTripLevel()
                && movement.action() == Action.CLOSE
                && withdrawal.user().equals(SwitchRelease.RESTORE_USER);
    }

    /** A close onto a fault can trip a breaker that is not in the order. */
    private void applyUpstreamTrips() {
        List<Movement> trips = transaction.getMovements().stream()
                .filter(movement -> OrderRules.isTrip(state, movement))
                .toList();
        IntList deadSensors = transaction.getFormatLevel() >= OrderTable.LATE_EVIDENCE_LEVEL
                ? IntArrayList.toList(transaction.getReportedChanges().stream()
                        .filter(change -> change.current() == Reading.DEAD)
                        .mapToInt(ReportedChange::point))
                : IntList.of();
        // The search spans all stale stations, so it runs only if its result can interrupt a step.
        if ((trips.isEmpty() && deadSensors.isEmpty())
                || (!table.hasAttemptedClose()
                        && progressById.values().stream().noneMatch(OrderProgress::hasUnstoredAttemptedClose))) {
            return;
        }
        TripSearch search = new TripSearch(state.getTopology(), node -> false);
        interruptCloses(search, trips);
        // A sensor that reports after a trip can show that the sources which the trip has left are dead.
        interruptCloses(
                search,
                search.findTripsBesideSensors(deadSensors, this::hasRecentTrip)
                        .intStream()
                        .mapToObj(breaker -> Objects.requireNonNull(state.findLastMovement(breaker)))
                        .toList());
    }

    /** Returns whether the last movement of {@code device} is a trip in an earlier entry that a sensor's report can still follow. */
    private boolean hasRecentTrip(int device) {
        Movement movement = state.findLastMovement(device);
        return movement != null
                && movement.networkVersion() < transaction.getVersion()
                && transaction.getLogTimeMs() - movement.logTimeMs() <= MAX_SENSOR_DELAY_MS
                && OrderRules.isTrip(state, movement);
    }

    private void interruptCloses(TripSearch search, List<Movement> trips) {
        IntList breakers =
                IntArrayList.toList(trips.stream().mapToInt(trip -> OrderRules.findSwitch(state, trip.device())));
        List<BitSet> switchesByTrip = search.findDisconnectedSwitches(breakers);
        for (int index = 0; index < trips.size(); index++) {
            Movement trip = trips.get(index);
            boolean isLate = trip.networkVersion() < transaction.getVersion();
            switchesByTrip.get(index).stream()
                    .mapToObj(state.getModel().getPoints()::getId)
                    .forEach(device -> table.getStepIndices(device)
                            .forEach((id, indices) -> getProgress(id).applyUpstreamTrip(trip, isLate, indices)));
        }
    }

    private boolean isAtCircuitTripLevel() {
        return transaction.getFormatLevel() >= OrderTable.CIRCUIT_TRIP_LEVEL;
    }

    /** The end of a permit, or a station's return, can leave a device at rest in the position of a next step. */
    private void applyEvent(Event event) {
        if (event.resource() instanceof Permit permit) {
            Permit.Step step = permit.orderStep();
            if (step != null && table.getStartedIds().contains(step.orderId())) {
                if (permit.state() == PermitState.DISPATCHED) {
                    getProgress(step.orderId()).applyDispatch(step.number() - 1, permit.id());
                } else if (permit.state() == PermitState.COMPLETED) {
                    getProgress(step.orderId()).applyCompletion(step.number() - 1);
                }
            }
            if (!permit.state().isOutstanding()) {
                visitDevice(permit.device());
            }
        } else if (event.resource() instanceof StationLink link && link.status() == StationLink.Status.FRESH) {
            GridModel model = state.getModel();
            int station = model.getStations().findIndex(link.station());
            if (station != IdIndex.ABSENT) {
                model.getStationPoints(station).forEach(this::visitPoint);
            }
        }
    }

    private void visitPoint(int point) {
        if (state.getModel().isSwitch(point)) {
            visitDevice(state.getModel().getPoints().getId(point));
        }
    }

    private void visitDevice(String device) {
        table.getStepIndices(device).keySet().forEach(this::getProgress);
    }

    private OrderProgress getProgress(String id) {
        return progressById.computeIfAbsent(
                id,
                absent -> new OrderProgress(
                        state, table.getActiveOrder(id), transaction.getFormatLevel(), transaction.getWallTimeMs()));
    }

    private void finishOrders() {
        while (!progressById.isEmpty()) {
            Map.Entry<String, OrderProgress> entry = progressById.pollFirstEntry();
            SwitchingOrder previous = table.getActiveOrder(entry.getKey());
            SwitchingOrder order = entry.getValue().finishOrder();
            if (order == null) {
                continue;
            }
            // A step done out of turn emits no event: a chattering contact would fill the archive.
            if (order.withoutSteps().equals(previous.withoutSteps())) {
                table.storeOrder(order);
            } else {
                publishOrder(previous, order);
            }
        }
        releasedIds.forEach(this::removeCompletedPrerequisites);
        releasedIds.clear();
    }

    private void publishOrder(SwitchingOrder previous, SwitchingOrder order) {
        Set<String> dependentIds = table.getDependentIds(order.id());
        table.publishOrder(order, transaction);
        if (order.state() == State.COMPLETED) {
            releasedIds.addAll(dependentIds);
        } else if (order.state() == State.CANCELLED) {
            cancelDependents(order, dependentIds);
        }
        if (previous.state() != State.IN_PROGRESS) {
            return;
        }
        if (order.state() == State.CANCELLED) {
            cancelPermits(order, "was cancelled by " + order.cancelledBy() + ".");
            markDispatchedSteps(order);
        } else if (order.stopReason() != null) {
            cancelPermits(order, "has stopped. " + order.stopReason());
        } else if (!Objects.equals(order.operator(), previous.operator())) {
            cancelPermits(order, "has passed to " + order.operator() + ".");
        }
    }

    private void removeCompletedPrerequisites(String id) {
        SwitchingOrder order = table.getActiveOrder(id);
        List<String> remainingIds = order.waitsFor().stream()
                .filter(other -> table.findActiveOrder(other) != null)
                .toList();
        if (remainingIds.size() <= MAX_PREREQUISITES_PER_EVENT) {
            table.publishOrder(order.withPrerequisites(remainingIds), transaction);
        } else {
            table.storeOrder(order.withPrerequisites(remainingIds));
        }
    }

    private void cancelDependents(SwitchingOrder cancelled, Set<String> dependentIds) {
        String reason = "It waited for order " + cancelled.id() + ", which was cancelled.";
        Deque<String> pendingIds = new ArrayDeque<>(dependentIds);
        while (!pendingIds.isEmpty()) {
            SwitchingOrder order = table.findActiveOrder(pendingIds.removeFirst());
            if (order != null) {
                pendingIds.addAll(table.getDependentIds(order.id()));
                table.publishOrder(order.markCancelled(cancelled.cancelledBy(), reason), transaction);
            }
        }
    }

    /** A cancelled order no longer follows its devices, so a step that can still move one counts as its movement. */
    private void markDispatchedSteps(SwitchingOrder order) {
        if (isAtCircuitTripLevel() && order.approver() != null) {
            for (Permit permit : OrderRules.listOutstandingPermits(state, order)) {
                table.storeMark(table.getMark(permit.device())
                        .withApprovedMove(new SwitchMark.ApprovedMove(order.id(), permit.action())));
            }
        }
    }

    /** Cancels the ISSUED permits of {@code order}, so that no dispatch needs to know about orders. */
    private void cancelPermits(SwitchingOrder order, String predicate) {
        for (Permit permit : OrderRules.listOutstandingPermits(state, order)) {
            if (permit.state() == PermitState.ISSUED) {
                permits.applyPermit(
                        permit.withState(PermitState.CANCELLED, "Its order " + order.id() + " " + predicate),
                        transaction);
                visitDevice(permit.device());
            }
        }
    }
}
