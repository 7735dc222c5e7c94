package io.interlock.core.state.supervision;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Movement;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.PointVerification;
import io.interlock.core.api.Reading;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.state.supervision.AddressEvidence.Suspicion;
import io.interlock.core.state.table.CommandProgress;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.TrackedPermit;
import io.interlock.core.state.table.Transaction;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the movements in one entry with the commands at their IEC 60870-5-104 station, to verify or suspect addresses. */
final class AddressMonitor {
    /** Below this format level any travel counts as a wrong movement, and a suspicion is withdrawn only until its deadline. */
    private static final int ARRIVAL_FORMAT_LEVEL = 3;

    /** From this format level on, only an accepted command verifies, and a command counts exactly while it can act, even a failed one. */
    private static final int RESPONSE_FORMAT_LEVEL = 4;

    private final Supervision supervision;
    private final NetworkTables tables;
    private final GridModel model;
    private final Transaction transaction;
    private final CommandWindows windows;
    private final IntSet unexplainedDevices = new IntLinkedOpenHashSet();
    private final List<Arrival> unexplainedArrivals = new ArrayList<>();
    private final Set<String> settledDevices = new LinkedHashSet<>();

    private final List<CommandedArrival> commandedArrivals = new ArrayList<>();

    /** A switch has reached the target of an awaited command. {@code causes} are the relayed ones that explain it. */
    private record CommandedArrival(String device, Action action, List<AwaitedCommand> causes) {}

    /** A switch without a command has reached an end position, which it had left with {@code previous}. */
    private record Arrival(
            int device, Action action, @Nullable Movement previous, boolean mayBeOutdated, long earliestDepartureMs) {}

    AddressMonitor(Supervision supervision, NetworkTables tables, Transaction transaction) {
        this.supervision = supervision;
        this.tables = tables;
        this.transaction = transaction;
        model = tables.grid().getModel();
        windows = new CommandWindows(tables);
    }

    void trackPermit(Permit permit) {
        if (permit.state() == PermitState.DISPATCHED
                && supervision.getCommissioning(permit.station(), tables).isIec104()) {
            TrackedPermit tracked = tables.permits().findPermit(permit.id());
            boolean synchronize = tracked == null
                    ? permit.synchronize()
                    : tracked.getDelivery().command().synchronize();
            replaceCommand(
                    permit.station(),
                    permit.device(),
                    new AwaitedCommand(
                            permit.station(),
                            permit.device(),
                            permit.action(),
                            synchronize,
                            false,
                            false,
                            computeDeadlineMs(synchronize),
                            false,
                            computeExtensionMs(permit.device()),
                            false,
                            false));
        } else if ((permit.state() == PermitState.FAILED
                        && !mayHaveStartedAnotherDrive(permit)
                        && !hasLaterCommand(permit))
                || permit.state() == PermitState.COMPLETED) {
            // A movement in the same entry is still compared with the command.
            settledDevices.add(permit.device());
        }
    }

    /** Returns whether a later permit for the device of {@code failed} is in the field. The awaited command is then that permit's. */
    private boolean hasLaterCommand(Permit failed) {
        return transaction.getFormatLevel() >= StreamRecord.FORMAT_LEVEL
                && model.getPoints().findIndex(failed.device()) != IdIndex.ABSENT
                && tables.permits().getPermitsInField(model.getPoints().requireIndex(failed.device())).stream()
                        .map(TrackedPermit::getPermit)
                        .anyMatch(
                                other -> other.state().isInField() && other.networkVersion() > failed.networkVersion());
    }

    /** A command that the station may have begun fails only after its own switch's operating time. Another drive can be slower. */
    private boolean mayHaveStartedAnotherDrive(Permit failed) {
        return tracksResponses()
                && getCommands(failed.station()).stream()
                        .filter(command -> command.device().equals(failed.device()))
                        .anyMatch(command -> transaction.getLogTimeMs() - CommandWindows.getStartMs(command)
                                >= windows.computeOperatingTimeMs(command.device(), command.synchronize()));
    }

    void trackRelay(RelayedCommand relayed) {
        String station = relayed.station();
        RelayedCommand.Response response = relayed.response();
        if (response != null) {
            supervision.setAwaitedCommands(
                    station, RelayedExecutes.applyResponse(getCommands(station), relayed, response));
            return;
        }
        long delayMs = relayed.origin() == null ? 0 : relayed.origin().delayMs();
        Movement last = supervision.findLastMovement(model.getPoints().requireIndex(relayed.device()));
        if (delayMs > 0
                && last != null
                && last.action() == relayed.action()
                && last.logTimeMs() >= transaction.getLogTimeMs() - delayMs) {
            // The other gateway has already reported the movement.
            return;
        }
        // If the rows of two such commands were swapped, each switch would move as the other one's command says.
        boolean isAmbiguous = getCommands(station).stream()
                .anyMatch(other -> other.action() == relayed.action()
                        && !other.device().equals(relayed.device())
                        && !isSuspected(other));
        if (isAmbiguous) {
            preventVerification(station, relayed.device());
        }
        AwaitedCommand execute = new AwaitedCommand(
                station,
                relayed.device(),
                relayed.action(),
                relayed.synchronize(),
                true,
                // The synchronize address says nothing about the command address.
                !isAmbiguous && !(tracksResponses() && relayed.synchronize()) && delayMs == 0,
                computeDeadlineMs(relayed.synchronize()) - delayMs,
                tracksResponses(),
                computeExtensionMs(relayed.device()) + delayMs,
                delayMs > 0,
                false);
        if (tracksResponses()) {
            supervision.setAwaitedCommands(station, RelayedExecutes.addExecute(getCommands(station), relayed, execute));
        } else {
            replaceCommand(station, relayed.device(), execute);
        }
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
     * @param earliestDepartureMs the last log time at which it was known to be in its original position
     */
    Movement.Cause trackArrival(
            int device, Action action, boolean hasPermit, boolean mayBeOutdated, long earliestDepartureMs) {
        ModelDefinition.Switch definition = model.getSwitch(device);
        AddressEvidence evidence = supervision.evidence.get(definition.station());
        Movement.Cause defaultCause = hasPermit ? Movement.Cause.PERMIT : Movement.Cause.UNCOMMANDED;
        if (!supervision.commands.containsKey(definition.station())
                && (evidence == null || evidence.suspicions().isEmpty())) {
            return defaultCause;
        }
        trackDeparture(device, !hasPermit);
        if (!hasPermit
                && countsOnlyArrivals()
                && (!getCommands(definition.station()).isEmpty()
                        || (evidence != null && evidence.isSuspected(definition.id())))
                && isUncommanded(definition)) {
            unexplainedArrivals.add(new Arrival(
                    device, action, supervision.findLastMovement(device), mayBeOutdated, earliestDepartureMs));
        }
        List<AwaitedCommand> commands = getCommands(definition.station()).stream()
                .filter(command -> command.device().equals(definition.id()) && command.action() == action)
                .toList();
        if (evidence != null && !evidence.suspicions().isEmpty()) {
            // A repeated command adds no suspicion of its own.
            boolean isCommanded = hasPermit
                    || commands.stream()
                            .anyMatch(command -> windows.canCauseMovement(
                                    command.device(), command.deadlineMs(), earliestDepartureMs));
            supervision.replaceEvidence(
                    evidence.withoutSuspicions(suspicion -> suspicion.device().equals(definition.id())
                            && suspicion.action() == action
                            && isRefuted(suspicion, isCommanded, earliestDepartureMs)),
                    tables,
                    transaction);
        }
        if (!commands.isEmpty() && tracksResponses()) {
            List<AwaitedCommand> causes = commands.stream()
                    .filter(command -> command.relayed()
                            && windows.explainsArrival(command, earliestDepartureMs, transaction.getLogTimeMs()))
                    .toList();
            boolean isFirstArrival = commandedArrivals.stream()
                    .noneMatch(other -> other.device().equals(definition.id()) && other.action() == action);
            commandedArrivals.add(new CommandedArrival(definition.id(), action, isFirstArrival ? causes : List.of()));
            if (isFirstArrival && !causes.isEmpty()) {
                return Movement.Cause.RELAYED_COMMAND;
            }
        } else if (tracksResponses()) {
            supervision.setAwaitedCommands(
                    definition.station(),
                    RelayedExecutes.applyUncommandedArrival(
                            getCommands(definition.station()), definition.id(), earliestDepartureMs));
        } else if (!commands.isEmpty()
                && settledDevices.add(definition.id())
                && commands.getFirst().relayed()) {
            return Movement.Cause.RELAYED_COMMAND;
        }
        return defaultCause;
    }

    /** Returns whether the arrival of the commanded switch withdraws {@code suspicion}. A later local operation says nothing about the address. */
    private boolean isRefuted(Suspicion suspicion, boolean isCommanded, long earliestDepartureMs) {
        if (tracksResponses()) {
            return isCommanded
                    || windows.canCauseMovement(suspicion.device(), suspicion.deadlineMs(), earliestDepartureMs);
        }
        return countsOnlyArrivals() || transaction.getLogTimeMs() <= suspicion.deadlineMs();
    }

    /** Runs after all changes of the entry, so that their order within one poll does not matter. */
    void checkMovements() {
        for (int device : unexplainedDevices) {
            getCommands(model.getSwitch(device).station()).stream()
                    .filter(this::isUnmoved)
                    .forEach(command -> suspectPoints(command, device));
        }
        unexplainedArrivals.forEach(this::checkArrival);
        for (CommandedArrival arrival : commandedArrivals) {
            String station = getStation(arrival.device());
            // A cause that can no longer verify has been replaced by an unequal record.
            verifyByCommand(arrival.device(), arrival.causes()::contains);
            supervision.setAwaitedCommands(
                    station, RelayedExecutes.applyArrival(getCommands(station), arrival.device(), arrival.action()));
        }
        for (String device : settledDevices) {
            verifyByCommand(
                    device, command -> !tracksResponses() && command.device().equals(device));
            replaceCommand(getStation(device), device, null);
        }
    }

    private void verifyByCommand(String device, Predicate<AwaitedCommand> isCause) {
        String station = getStation(device);
        if (getCommands(station).stream()
                        .anyMatch(command ->
                                isCause.test(command) && command.canVerify() && !command.awaitsConfirmation())
                && !supervision
                        .getCommissioning(station, tables)
                        .getVerification(device)
                        .verified()) {
            supervision.applyVerifications(
                    station, List.of(new PointVerification(device, true, false, List.of())), tables, transaction);
        }
    }

    private String getStation(String device) {
        return model.getSwitch(model.getPoints().requireIndex(device)).station();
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
            long startMs = CommandWindows.getStartMs(command);
            if (command.action() == arrival.action() && departureMs <= startMs) {
                isChattering = false;
                if (!arrival.mayBeOutdated()
                        && !mayPrecedeCommand(arrival, command)
                        && transaction.getLogTimeMs() - startMs
                                <= windows.computeOperatingWindowMs(command.device(), command.synchronize())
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

    /**
     * Returns true if the station lagged when {@code command} was dispatched, and has not accepted it. The movement may then be older than
     * the command, which may never have arrived.
     */
    private boolean mayPrecedeCommand(Arrival arrival, AwaitedCommand command) {
        return transaction.getFormatLevel() >= StreamRecord.FORMAT_LEVEL
                && !command.relayed()
                && CommandWindows.getStartMs(command) - arrival.earliestDepartureMs() > StationLink.MAX_AGE_MS
                && tables.permits().getPermitsInField(model.getPoints().requireIndex(command.device())).stream()
                        .map(TrackedPermit::progress)
                        .noneMatch(progress ->
                                progress != null && progress.attribution() == CommandProgress.Attribution.PROVEN);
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

    private long computeExtensionMs(String device) {
        return tracksResponses() ? windows.computeExtensionMs(device) : 0;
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
        return transaction.getLogTimeMs() + CommandWindows.getMovementTimeoutMs(synchronize);
    }

    private List<AwaitedCommand> getCommands(String station) {
        return supervision.getAwaitedCommands(station, transaction.getLogTimeMs());
    }

    /** Prevents every command at {@code station} from verifying its switch, except one for {@code device}. */
    void preventVerification(String station, @Nullable String device) {
        if (supervision.commands.get(station) == null) {
            return;
        }
        supervision.setAwaitedCommands(
                station,
                getCommands(station).stream()
                        .map(command -> command.device().equals(device) ? command : command.withoutVerification())
                        .toList());
    }

    private void replaceCommand(String station, String device, @Nullable AwaitedCommand command) {
        supervision.setAwaitedCommands(
                station,
                Stream.concat(
                                getCommands(station).stream()
                                        .filter(other -> !other.device().equals(device)),
                                Stream.ofNullable(command))
                        .toList());
    }
}
