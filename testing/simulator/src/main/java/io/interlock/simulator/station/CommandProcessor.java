package io.interlock.simulator.station;

import io.interlock.protocol.station.Command;
import io.interlock.protocol.station.CommandState;
import io.interlock.protocol.station.CommandUpdate;
import io.interlock.protocol.station.SwitchState;
import io.interlock.simulator.recording.FieldEvent;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts or rejects commands by the five rules of {@code Command} in {@code station_link.proto}. */
final class CommandProcessor {
    private final Station station;
    private final Function<CommandUpdate.Builder, CommandUpdate> eventEmitter;
    private final CommandRecords records = new CommandRecords();
    private long incarnation = Long.MIN_VALUE;

    /** {@code eventEmitter} gives an update its sequence number and sends it. */
    CommandProcessor(Station station, Function<CommandUpdate.Builder, CommandUpdate> eventEmitter) {
        this.station = station;
        this.eventEmitter = eventEmitter;
    }

    /** Fences every incarnation before {@code clusterIncarnation}, and returns the one that the station accepts. */
    long advanceIncarnation(long clusterIncarnation) {
        incarnation = Math.max(incarnation, clusterIncarnation);
        return incarnation;
    }

    List<CommandUpdate> getSnapshotUpdates() {
        return records.getSnapshotUpdates();
    }

    void onCommand(String gatewayId, Command command) {
        String state = answerCommand(command).getState().name().replace("COMMAND_STATE_", "");
        station.recordEvent(new FieldEvent.CommandReceived(
                station.getId(), gatewayId, command.getPermitId(), command.getDevice(), isClose(command), state));
    }

    void onOperationEnded(String permitId, boolean hasMoved, String detail) {
        CommandRecords.Entry entry = records.findEntry(permitId);
        if (entry != null) {
            CommandState state =
                    hasMoved ? CommandState.COMMAND_STATE_FINISHED : CommandState.COMMAND_STATE_NOT_EXECUTED;
            recordState(entry.command(), state, detail);
        }
    }

    private CommandUpdate answerCommand(Command command) {
        if (command.getEpoch() != station.getEpoch()) {
            return emitState(command, CommandState.COMMAND_STATE_UNKNOWN, "the station restarted after the dispatch");
        }
        CommandRecords.Entry entry = records.findEntry(command.getPermitId());
        if (entry != null) {
            return emitState(
                    entry.command(), entry.update().getState(), entry.update().getDetail());
        }
        if (records.mayHaveEvicted(command)) {
            return emitState(command, CommandState.COMMAND_STATE_UNKNOWN, "the command is older than the records");
        }
        String rejection = findRejection(command);
        if (rejection != null) {
            return recordState(command, CommandState.COMMAND_STATE_NOT_EXECUTED, rejection);
        }
        CommandUpdate update = recordState(command, CommandState.COMMAND_STATE_ACCEPTED, "");
        station.operateDevice(command.getPermitId(), command.getDevice(), isClose(command), command.getSynchronize());
        return update;
    }

    private @Nullable String findRejection(Command command) {
        if (command.getIncarnation() != incarnation) {
            return "incarnation " + command.getIncarnation() + " is not the station's incarnation " + incarnation;
        }
        if (station.getClockMs() > command.getDeadlineStationClockMs()) {
            return "the command arrived after its deadline";
        }
        if (!isClose(command) && command.getTarget() != SwitchState.SWITCH_STATE_OPEN) {
            return "target " + command.getTarget() + " is not an end position";
        }
        if (station.getPoints().stream()
                .noneMatch(point -> !point.isSensor() && point.id().equals(command.getDevice()))) {
            return "the station has no device " + command.getDevice();
        }
        if (records.getPendingCount() >= CommandRecords.MAX_PENDING_COUNT) {
            return "the station has " + CommandRecords.MAX_PENDING_COUNT + " pending commands";
        }
        return null;
    }

    private CommandUpdate recordState(Command command, CommandState state, String detail) {
        CommandUpdate update = emitState(command, state, detail);
        records.putEntry(command, update);
        return update;
    }

    private CommandUpdate emitState(Command command, CommandState state, String detail) {
        return eventEmitter.apply(CommandUpdate.newBuilder()
                .setPermitId(command.getPermitId())
                .setDevice(command.getDevice())
                .setState(state)
                .setDetail(detail));
    }

    private static boolean isClose(Command command) {
        return command.getTarget() == SwitchState.SWITCH_STATE_CLOSED;
    }
}
