package io.interlock.gateway.owner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.gateway.driver.PointLayout;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The commands that this process has received for one station, on any connection, and that can still move their switch. After a restore,
 * only the gateways know them. Thread-safe.
 */
final class OpenCommandTable {
    private final PointLayout layout;
    private final long startNs;
    private final Map<String, OpenCommand> commandsByPermit = new HashMap<>();

    private record OpenCommand(long incarnation, String device, long endNs) {}

    OpenCommandTable(PointLayout layout, long startNs) {
        this.layout = layout;
        this.startNs = startNs;
    }

    /** The leader repeats an unresolved command, and a copy does not begin its window anew. */
    synchronized void addCommand(ReplicaToGateway.DeliverCommand delivery, long nowNs) {
        removeEndedCommands(nowNs);
        long windowMs =
                OperatingTimes.DELIVERY_WINDOW_MS + layout.maxCommandDelayMs() + delivery.getOperatingTimeBoundMs();
        commandsByPermit.putIfAbsent(
                delivery.command().permitId(),
                new OpenCommand(
                        delivery.command().incarnation(),
                        delivery.command().device(),
                        nowNs + MILLISECONDS.toNanos(windowMs)));
    }

    /** Call it when the station has proved that the command can move nothing any more. */
    synchronized void removeCommand(String permitId) {
        commandsByPermit.remove(permitId);
    }

    /** Call it once no command from before {@code incarnation} can arrive. */
    synchronized StreamRecord.OpenCommands listEarlierCommands(long incarnation, long nowNs) {
        removeEndedCommands(nowNs);
        Map<String, Long> remainingMsByDevice = new TreeMap<>();
        commandsByPermit.values().stream()
                .filter(command -> command.incarnation() != incarnation)
                .forEach(command -> remainingMsByDevice.merge(
                        command.device(), NANOSECONDS.toMillis(command.endNs() - nowNs) + 1, Math::max));
        return new StreamRecord.OpenCommands(
                incarnation,
                NANOSECONDS.toMillis(nowNs - startNs),
                remainingMsByDevice,
                layout.points().stream()
                        .filter(PointLayout.Point::canSynchronize)
                        .map(PointLayout.Point::id)
                        .toList());
    }

    private void removeEndedCommands(long nowNs) {
        commandsByPermit.values().removeIf(command -> nowNs - command.endNs() > 0);
    }
}
