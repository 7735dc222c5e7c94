package io.interlock.core.state.supervision;

import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.model.Action;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies relayed executes and their responses to the awaited commands of a station, which are ordered by age. An execute
 * replaces no earlier one, because the station may reject it and continue with that one.
 */
final class RelayedExecutes {
    private RelayedExecutes() {}

    /** Appends {@code execute}, and keeps one equal command: the latest accepted one, or else the latest. */
    static List<AwaitedCommand> addExecute(
            List<AwaitedCommand> commands, RelayedCommand report, AwaitedCommand execute) {
        int acceptedIndex = findLastIndex(commands, report, false);
        int retainedIndex = acceptedIndex >= 0 ? acceptedIndex : findLastIndex(commands, report, true);
        List<AwaitedCommand> result = new ArrayList<>();
        for (int index = 0; index < commands.size(); index++) {
            if (index == retainedIndex || !commands.get(index).hasSameRequest(report)) {
                result.add(commands.get(index));
            }
        }
        result.add(execute);
        return result;
    }

    /** A confirmation belongs to the latest unconfirmed execute, and an abort ends all equal ones. */
    static List<AwaitedCommand> applyResponse(
            List<AwaitedCommand> commands, RelayedCommand report, RelayedCommand.Response response) {
        int unconfirmedIndex = findLastIndex(commands, report, true);
        boolean isForAll = unconfirmedIndex < 0 || response == RelayedCommand.Response.ABORTED;
        List<AwaitedCommand> result = new ArrayList<>();
        for (int index = 0; index < commands.size(); index++) {
            AwaitedCommand command = commands.get(index);
            boolean isAnswered =
                    isForAll ? command.relayed() && command.hasSameRequest(report) : index == unconfirmedIndex;
            AwaitedCommand next = isAnswered ? command.applyResponse(response) : command;
            if (next != null) {
                result.add(next);
            }
        }
        return result;
    }

    /** Removes the commands of {@code device} up to the latest one with {@code action}, which has moved it. */
    static List<AwaitedCommand> applyArrival(List<AwaitedCommand> commands, String device, Action action) {
        List<AwaitedCommand> result = new ArrayList<>();
        boolean isSettled = false;
        for (AwaitedCommand command : commands.reversed()) {
            boolean isOnDevice = command.device().equals(device);
            isSettled |= isOnDevice && command.action() == action;
            if (!(isOnDevice && isSettled)) {
                result.addFirst(command);
            }
        }
        return result;
    }

    /**
     * Applies a movement of {@code device} that no command explains. A relayed execute that was sent while the switch was still
     * in its target position, at {@code earliestDepartureMs}, had no effect. Any other may have had none, and cannot verify.
     */
    static List<AwaitedCommand> applyUncommandedArrival(
            List<AwaitedCommand> commands, String device, long earliestDepartureMs) {
        List<AwaitedCommand> result = new ArrayList<>();
        for (AwaitedCommand command : commands) {
            if (!command.relayed() || !command.device().equals(device)) {
                result.add(command);
            } else if (command.isReportedLate() || earliestDepartureMs <= CommandWindows.getStartMs(command)) {
                result.add(command.withoutVerification());
            }
        }
        return result;
    }

    private static int findLastIndex(List<AwaitedCommand> commands, RelayedCommand report, boolean awaitsConfirmation) {
        for (int index = commands.size() - 1; index >= 0; index--) {
            AwaitedCommand command = commands.get(index);
            if (command.relayed()
                    && command.hasSameRequest(report)
                    && command.awaitsConfirmation() == awaitsConfirmation) {
                return index;
            }
        }
        return -1;
    }
}
