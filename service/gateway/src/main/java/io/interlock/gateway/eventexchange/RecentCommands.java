package io.interlock.gateway.eventexchange;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.model.Action;
import io.interlock.core.model.SwitchKind;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commands for one station that may still move their devices, whichever gateway or connection sent them. IEC 104
 * cannot list pending commands, so after a restore or forced recovery only the gateways know them.
 */
final class RecentCommands {
    /** The leader repeats an unresolved command every few seconds, and a copy must not begin its window anew. */
    private static final long COPY_TIMEOUT_NS = SECONDS.toNanos(30);

    private final long maxCommandDelayMs;
    private final long startTimeNs;

    /** Until when the previous incarnation may have dispatched commands that this gateway never received. */
    private @Nullable Long unknownCommandsUntilNs;

    private final Map<CommandKey, ReceivedCommand> commands = new LinkedHashMap<>();

    /** By permit id. The leader's limits on unresolved permits bound it. */
    private final Map<String, Long> lastCopyTimesNs = new HashMap<>();

    /** The latest command with a key outlasts the earlier ones, which bounds the table by the station's switches. */
    private record CommandKey(long incarnation, String device, Action action, boolean synchronize) {}

    private record ReceivedCommand(FieldCommand command, long receiveTimeNs, long windowNs) {}

    RecentCommands(long maxCommandDelayMs, long startTimeNs) {
        this.maxCommandDelayMs = maxCommandDelayMs;
        this.startTimeNs = startTimeNs;
    }

    void applyMessage(ReplicaToGateway message, long nowNs) {
        if (message instanceof DeliverCommand delivery) {
            addCommand(delivery, nowNs);
        } else if (message instanceof ReplicaToGateway.LastRestore restore) {
            unknownCommandsUntilNs = nowNs - Math.max(nowNs - startTimeNs, MILLISECONDS.toNanos(restore.ageMs()));
        }
    }

    /** Returns whether a command that this gateway never received could still act at {@code timeNs}, on any kind of switch. */
    boolean mayHaveUnknownCommand(boolean synchronize, long timeNs) {
        SwitchKind slowestKind = synchronize ? SwitchKind.BREAKER : SwitchKind.DISCONNECTOR;
        return unknownCommandsUntilNs != null
                && timeNs - unknownCommandsUntilNs
                        <= computeWindowNs(OperatingTimes.computeOperatingTimeMs(slowestKind, synchronize));
    }

    private long computeWindowNs(long operatingTimeMs) {
        return MILLISECONDS.toNanos(OperatingTimes.DELIVERY_WINDOW_MS + maxCommandDelayMs + operatingTimeMs);
    }

    private void addCommand(DeliverCommand delivery, long nowNs) {
        FieldCommand command = delivery.command();
        lastCopyTimesNs.values().removeIf(copyTimeNs -> nowNs - copyTimeNs > COPY_TIMEOUT_NS);
        if (lastCopyTimesNs.put(command.permitId(), nowNs) == null) {
            commands.put(
                    new CommandKey(command.incarnation(), command.device(), command.action(), command.synchronize()),
                    new ReceivedCommand(command, nowNs, computeWindowNs(delivery.getOperatingTimeBoundMs())));
        }
    }

    /** Removes the commands that had ended when a poll was sent: by their operating window, or as {@code hasEnded} says. */
    void applyPoll(long sendTimeNs, Predicate<FieldCommand> hasEnded) {
        commands.values().removeIf(received -> {
            long elapsedNs = sendTimeNs - received.receiveTimeNs();
            return elapsedNs > received.windowNs() || (elapsedNs > 0 && hasEnded.test(received.command()));
        });
    }

    /** Returns the devices with a command from before {@code incarnation}, whose permit the log may lack. */
    List<String> listDevicesBefore(long incarnation) {
        return commands.keySet().stream()
                .filter(key -> key.incarnation() < incarnation)
                .map(CommandKey::device)
                .distinct()
                .toList();
    }
}
