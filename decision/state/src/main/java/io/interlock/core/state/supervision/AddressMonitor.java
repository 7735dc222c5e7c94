package io.interlock.core.state.supervision;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.Reading;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.supervision.AddressEvidence.Suspicion;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.Transaction;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the movements in one entry with the commands at their IEC 60870-5-104 station, to verify or suspect addresses. */
final class AddressMonitor {
    /** Exceeds the delivery of a command plus the travel of a motor drive. */
    private static final long MOVEMENT_TIMEOUT_MS = 60_000;

    private static final long SYNCHRONIZED_MOVEMENT_TIMEOUT_MS = 660_000;

    /** Below this format level any travel counts as a wrong movement, and a suspicion is withdrawn only until its deadline. */
    private static final int ARRIVAL_FORMAT_LEVEL = 3;

    /** From this format level on, only an accepted command verifies, and a failed one is watched to the end of its window. */
    private static final int RESPONSE_FORMAT_LEVEL = 4;

    private final Supervision supervision;
    private final NetworkTables tables;
    private final GridModel model;
    private final Transaction transaction;
    private final IntSet unexplainedDevices = new IntLinkedOpenHashSet();
    private final List<Arrival> unexplainedArrivals = new ArrayList<>();
    private final Set<String> settledDevices = new LinkedHashSet<>();

    /** A switch without a command has reached an end position, which it had left with {@code previous}. */
    private record Arrival(
            int device, Action action, @Nullable Movement previous, boolean mayBeOutdated) {}

    AddressMonitor(Supervision supervision, NetworkTables tables, Transaction transaction) {
        this.supervision = supervision;
        this.tables = tables;
        this.transaction = transaction;
        model = tables.grid().getModel();
    }

    void trackPermit(Permit permit) {
        if (permit.state() == PermitState.DISPATCHED
                && supervision.getCommissioning(permit.station(), tables).isIec104()) {
            replaceCommand(
                    permit.station(),
                    permit.device(),
                    new AwaitedCommand(
                            permit.station(),
                            permit.device(),
                            permit.action(),
                            permit.synchronize(),
                            false,
                            false,
                            computeDeadlineMs(permit.synchronize()),
                            false));
        } else if ((permit.state() == PermitState.FAILED && !mayHaveStartedAnotherDrive(permit))
                || permit.state() == PermitState.COMPLETED) {
            // A movement in the same entry is still compared with the command.
            settledDevices.add(permit.device());
        }
    }

    /** A command that the station may have begun fails only after its own switch's operating time. Another drive can be slower. */
    private boolean mayHaveStartedAnotherDrive(Permit failed) {
        return tracksResponses()
                && getCommands(failed.station()).stream()
                        .filter(command -> command.device().equals(failed.device()))
                        .anyMatch(command ->
                                transaction.getLogTimeMs() - getStartMs(command) >= computeOperatingTimeMs(command));
    }

    void trackRelay(RelayedCommand relayed) {
        Optional<AwaitedCommand> previous = getCommands(relayed.station()).stream()
                .filter(other -> other.relayed()
                        && other.device().equals(relayed.device())
                        && other.action() == relayed.action()
                        && other.synchronize() == relayed.synchronize())
                .findFirst();
        RelayedCommand.Response response = relayed.response();
        if (response != null) {
            previous.ifPresent(
                    command -> replaceCommand(command.station(), command.device(), command.applyResponse(response)));
            return;
        }
        // If the rows of two such commands were swapped, each switch would move as the other one's command says.
        boolean isAmbiguous = getCommands(relayed.station()).stream()
                .anyMatch(other -> other.action() == relayed.action()
                        && !other.device().equals(relayed.device())
                        && !isSuspected(other));
        if (isAmbiguous) {
            preventVerification(relayed.station(), relayed.device());
        }
        replaceCommand(
                relayed.station(),
                relayed.device(),
                new AwaitedCommand(
                        relayed.station(),
                        relayed.device(),
                        relayed.action(),
                        relayed.synchronize(),
                        true,
                        // The synchronize address says nothing about the command address.
                        !isAmbiguous && !(tracksResponses() && relayed.synchronize()),
                        computeDeadlineMs(relayed.synchronize()),
                        // A station rejects the repetition of a command that it still executes.
                        tracksResponses()
                                && previous.map(AwaitedCommand::awaitsConfirmation)
                                        .orElse(true)));
    }

    /** Handles a report that the position of {@code device} is unknown. */
    void trackDeparture(int device, boolean isTravelWithoutPermit) {
        ModelDefinition.Switch definition = model.getSwitch(device);
        List<AwaitedCommand> commands = getCommands(definition.station());
        if (!commands.isEmpty()) {
            preventVerification(definition.station(), definition.id());
            if (isTravelWithoutPermit && !countsOnlyArrivals() && isUncommanded(definition)) {
                unexplainedDevices.add(device);
            }
        }
    }

    /** Handles the arrival of {@code device} in its opposite position, and returns the cause.
     *
     * @param mayBeOutdated true if only an event shows it, which may precede the previous movement
     */
    Movement.Cause trackArrival(int device, Action action, boolean hasPermit, boolean mayBeOutdated) {
        ModelDefinition.Switch definition = model.getSwitch(device);
        trackDeparture(device, !hasPermit);
        AddressEvidence evidence = supervision.evidence.findValue(definition.station());
        if (!hasPermit
                && countsOnlyArrivals()
                && (!getCommands(definition.station()).isEmpty()
                        || (evidence != null && evidence.isSuspected(definition.id())))
                && isUncommanded(definition)) {
            unexplainedArrivals.add(new Arrival(device, action, supervision.findLastMovement(device), mayBeOutdated));
        }
        if (evidence != null && !evidence.suspicions().isEmpty()) {
            supervision.replaceEvidence(
                    evidence.withoutSuspicions(suspicion -> suspicion.device().equals(definition.id())
                            && suspicion.action() == action
                            && (countsOnlyArrivals() || transaction.getLogTimeMs() <= suspicion.deadlineMs())),
                    tables,
                    transaction);
        }
        for (AwaitedCommand command : getCommands(definition.station())) {
            if (command.device().equals(definition.id())
                    && command.action() == action
                    && settledDevices.add(command.device())
                    && command.relayed()) {
                return Movement.Cause.RELAYED_COMMAND;
            }
        }
        return hasPermit ? Movement.Cause.PERMIT : Movement.Cause.UNCOMMANDED;
    }

    /** Runs after all changes of the entry, so that their order within one poll does not matter. */
    void checkMovements() {
        for (int device : unexplainedDevices) {
            getCommands(model.getSwitch(device).station()).stream()
                    .filter(this::isUnmoved)
                    .forEach(command -> suspectPoints(command, device));
        }
        unexplainedArrivals.forEach(this::checkArrival);
        for (String device : settledDevices) {
            String station =
                    model.getSwitch(model.getPoints().requireIndex(device)).station();
            if (getCommands(station).stream()
                            .anyMatch(command -> command.device().equals(device)
                                    && command.canVerify()
                                    && !command.awaitsConfirmation())
                    && !supervision
                            .getCommissioning(station, tables)
                            .getVerification(device)
                            .verified()) {
                supervision.applyVerifications(
                        station, List.of(new PointVerification(device, true, false, List.of())), tables, transaction);
            }
            replaceCommand(station, device, null);
        }
    }

    private void checkArrival(Arrival arrival) {
        ModelDefinition.Switch device = model.getSwitch(arrival.device());
        Movement previous = arrival.previous();
        long departureMs = previous != null && previous.cause() == Movement.Cause.UNCOMMANDED
                ? previous.logTimeMs()
                : Long.MIN_VALUE;
        // A command causes one movement. A contact that returns to the same position without a new one is chattering.
        boolean isChattering = departureMs != Long.MIN_VALUE;
        for (AwaitedCommand command : getCommands(device.station())) {
            long startMs = getStartMs(command);
            if (command.action() == arrival.action() && departureMs <= startMs) {
                isChattering = false;
                if (!arrival.mayBeOutdated()
                        && transaction.getLogTimeMs() - startMs <= computeOperatingWindowMs(command)
                        && isUnmoved(command)) {
                    suspectPoints(command, arrival.device());
                }
            }
        }
        if (isChattering) {
            // The command of a suspicion may have failed since, and is then no longer awaited.
            supervision.getEvidence(device.station()).suspicions().stream()
                    .filter(suspicion -> suspicion.point().equals(device.id())
                            && !suspicion.device().equals(device.id())
                            && suspicion.action() == arrival.action()
                            && transaction.getLogTimeMs() <= suspicion.deadlineMs())
                    .forEach(suspicion -> withdrawSuspicion(device.station(), suspicion));
        }
    }

    /** Releases the point of {@code suspicion}, and the commanded switch too unless another point is suspected because of it. */
    private void withdrawSuspicion(String station, Suspicion suspicion) {
        AddressEvidence evidence = supervision.getEvidence(station).withoutSuspicions(suspicion::equals);
        String commanded = suspicion.device();
        if (evidence.suspicions().stream()
                .noneMatch(other ->
                        other.device().equals(commanded) && !other.point().equals(commanded))) {
            Suspicion own = new Suspicion(commanded, commanded, suspicion.action(), suspicion.deadlineMs());
            evidence = evidence.withoutSuspicions(own::equals);
        }
        supervision.replaceEvidence(evidence, tables, transaction);
    }

    private long computeOperatingWindowMs(AwaitedCommand command) {
        int device = model.getPoints().requireIndex(command.device());
        return OperatingTimes.DELIVERY_WINDOW_MS
                + tables.stations().getStream(model.getPointStation(device)).maxCommandDelayMs()
                + computeOperatingTimeMs(command);
    }

    private long computeOperatingTimeMs(AwaitedCommand command) {
        return OperatingTimes.computeOperatingTimeMs(
                model.getSwitchKind(model.getPoints().requireIndex(command.device())), command.synchronize());
    }

    private static long getStartMs(AwaitedCommand command) {
        return command.deadlineMs() - getMovementTimeoutMs(command.synchronize());
    }

    private boolean tracksResponses() {
        return transaction.getFormatLevel() >= RESPONSE_FORMAT_LEVEL;
    }

    private boolean countsOnlyArrivals() {
        return transaction.getFormatLevel() >= ARRIVAL_FORMAT_LEVEL;
    }

    private boolean isUncommanded(ModelDefinition.Switch device) {
        return getCommands(device.station()).stream()
                .noneMatch(command -> command.device().equals(device.id()));
    }

    private boolean isUnmoved(AwaitedCommand command) {
        int device = model.getPoints().requireIndex(command.device());
        Movement last = supervision.findLastMovement(device);
        return tables.stations().getReported(device) != Reading.INTERMEDIATE
                && (last == null || last.networkVersion() < transaction.getVersion())
                && supervision.findKnownValue(device, tables)
                        == (command.action() == Action.OPEN ? Reading.CLOSED : Reading.OPEN);
    }

    private boolean isSuspected(AwaitedCommand command) {
        return supervision
                .getEvidence(command.station())
                .suspicions()
                .contains(createSuspicion(command.device(), command));
    }

    private void suspectPoints(AwaitedCommand command, int movedDevice) {
        List<String> points = List.of(command.device(), model.getPoints().getId(movedDevice));
        AddressEvidence evidence = supervision.getEvidence(command.station());
        for (String point : points) {
            Suspicion suspicion = createSuspicion(point, command);
            // Both branches bound the list: one suspicion for each cause, or one that can no longer be withdrawn.
            if (countsOnlyArrivals()) {
                if (evidence.suspicions().stream().noneMatch(suspicion::hasSameCause)) {
                    evidence = evidence.withSuspicion(suspicion);
                }
            } else if (evidence.suspicions().stream()
                    .noneMatch(other -> other.equals(suspicion)
                            || (other.point().equals(point) && other.deadlineMs() < transaction.getLogTimeMs()))) {
                evidence = evidence.withSuspicion(suspicion);
            }
        }
        supervision.replaceEvidence(evidence, tables, transaction);
        transaction.raiseAlarm(
                AlarmCode.WRONG_DEVICE_MOVED,
                command.station(),
                points,
                List.of(),
                "The %s was commanded and has not moved, but another switch moved without a command. Check the addresses of these points, and verify them again."
                        .formatted(model.describePoint(model.getPoints().requireIndex(command.device()))));
    }

    private static Suspicion createSuspicion(String point, AwaitedCommand command) {
        return new Suspicion(point, command.device(), command.action(), command.deadlineMs());
    }

    private long computeDeadlineMs(boolean synchronize) {
        return transaction.getLogTimeMs() + getMovementTimeoutMs(synchronize);
    }

    private static long getMovementTimeoutMs(boolean synchronize) {
        return synchronize ? SYNCHRONIZED_MOVEMENT_TIMEOUT_MS : MOVEMENT_TIMEOUT_MS;
    }

    private List<AwaitedCommand> getCommands(String station) {
        return supervision.getAwaitedCommands(station, transaction.getLogTimeMs());
    }

    /** Prevents every command at {@code station} from verifying its switch, except one for {@code device}. */
    void preventVerification(String station, @Nullable String device) {
        if (supervision.commands.findValue(station) == null) {
            return;
        }
        supervision.commands.setValue(
                station,
                getCommands(station).stream()
                        .map(command -> command.device().equals(device) ? command : command.withoutVerification())
                        .toList());
    }

    private void replaceCommand(String station, String device, @Nullable AwaitedCommand command) {
        if (command != null || supervision.commands.findValue(station) != null) {
            List<AwaitedCommand> commands = Stream.concat(
                            getCommands(station).stream()
                                    .filter(other -> !other.device().equals(device)),
                            Stream.ofNullable(command))
                    .toList();
            supervision.commands.setValue(station, commands.isEmpty() ? null : commands);
        }
    }
}
