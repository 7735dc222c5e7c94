package io.interlock.gateway.owner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.core.model.Position;
import io.interlock.gateway.driver.ObjectListener;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Turns the end positions that the events of one station show into records.
 *
 * <p>The leader attributes a movement by its order relative to the command's results. Some stations prove only afterwards that a
 * command has caused it, by a termination or by the next reply. Such an event is held briefly, and its frame is not acknowledged.
 */
final class SwitchEventReporter {
    private static final long MAX_HOLD_NS = MILLISECONDS.toNanos(300);

    /** Ends the backlog of a station that is never idle. */
    private static final long MAX_BACKLOG_NS = SECONDS.toNanos(60);

    private final RecordStream stream;
    private final BiConsumer<String, Position> reportListener;

    /** The devices with a running command that has not explained a movement. */
    private final Set<String> awaitedDevices = new HashSet<>();

    private final Map<String, HeldEvent> heldEventsByDevice = new LinkedHashMap<>();
    private long backlogEndNs;

    private record HeldEvent(StreamRecord.SwitchEvent event, long arrivalNs) {}

    /** {@code reportListener} takes each position that is reported while a command has not explained it. */
    SwitchEventReporter(RecordStream stream, BiConsumer<String, Position> reportListener) {
        this.stream = stream;
        this.reportListener = reportListener;
    }

    /** Call it at a gap, after which the station may send old events. */
    void startBacklog(long nowNs) {
        List.copyOf(heldEventsByDevice.keySet()).forEach(this::releaseEvent);
        backlogEndNs = nowNs + MAX_BACKLOG_NS;
    }

    void endBacklog(long endNs) {
        backlogEndNs = endNs;
    }

    void awaitExplanation(String device) {
        releaseEvent(device);
        awaitedDevices.add(device);
    }

    /** Call it after the command's result is appended. */
    void endWait(String device) {
        awaitedDevices.remove(device);
        releaseEvent(device);
    }

    void reportEvent(String device, Position position, ObjectListener.EventDetails details, long nowNs) {
        releaseEvent(device);
        var event = new StreamRecord.SwitchEvent(
                device, position, details.timeTagMs(), details.isCommanded(), nowNs - backlogEndNs < 0);
        if (awaitedDevices.contains(device)) {
            heldEventsByDevice.put(device, new HeldEvent(event, nowNs));
        } else {
            stream.appendRecord(event);
        }
    }

    void releaseEvent(String device) {
        HeldEvent held = heldEventsByDevice.remove(device);
        if (held != null) {
            reportListener.accept(device, held.event().position());
            stream.appendRecord(held.event());
        }
    }

    /** Releases the events that have waited too long, and returns true if others remain. */
    boolean holdsEvent(long nowNs) {
        if (!heldEventsByDevice.isEmpty()) {
            List.copyOf(heldEventsByDevice.values()).stream()
                    .filter(held -> nowNs - held.arrivalNs() >= MAX_HOLD_NS)
                    .forEach(held -> releaseEvent(held.event().device()));
        }
        return !heldEventsByDevice.isEmpty();
    }
}
