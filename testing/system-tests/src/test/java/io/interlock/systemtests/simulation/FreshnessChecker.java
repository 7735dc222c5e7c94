package io.interlock.systemtests.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.Reading;
import io.interlock.core.api.Resource;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.simulator.ControlMessages;
import io.interlock.simulator.recording.FieldEvent;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Every reading that a decision takes as known was true at some instant of the preceding 2 s of true time. */
final class FreshnessChecker implements PromiseChecker {
    /** A simulated station receives changes through the network, so its watermark covers only those it has received. */
    private static final long MAX_AGE_NS = SECONDS.toNanos(2) + FaultInjector.MAX_LATENCY_NS;

    private final Map<String, TreeMap<Long, String>> valuesByPoint = new TreeMap<>();
    private final Predicate<String> isTravelHidden;
    private final Set<String> commandedDevices = new HashSet<>();

    /** {@code isTravelHidden} selects the devices that indicate their previous position during commanded travel. */
    FreshnessChecker(Predicate<String> isTravelHidden) {
        this.isTravelHidden = isTravelHidden;
    }

    @Override
    public void checkFieldEvent(FieldEvent event, long timeNs) {
        if (event instanceof FieldEvent.CommandStarted command && isTravelHidden.test(command.device())) {
            commandedDevices.add(command.device());
        } else if (event instanceof FieldEvent.DeviceChanged change) {
            if (change.position() != ControlMessages.Indication.INTERMEDIATE
                    || !commandedDevices.contains(change.device())) {
                commandedDevices.remove(change.device());
                recordValue(change.device(), change.position().name(), timeNs);
            }
        } else if (event instanceof FieldEvent.SensorChanged change) {
            recordValue(change.sensor(), change.live() ? "LIVE" : "DEAD", timeNs);
        }
    }

    @Override
    public void checkReply(InterlockState state, Resource reply, long decidedNs) {
        valuesByPoint.forEach((point, values) -> {
            Reading reading =
                    state.getTopology().getReading(state.getModel().getPoints().requireIndex(point));
            Long windowStartNs = Objects.requireNonNullElse(values.floorKey(decidedNs - MAX_AGE_NS), 0L);
            if (!reading.isUnknown()
                    && !values.tailMap(windowStartNs).headMap(decidedNs + 1).containsValue(reading.name())) {
                throw new AssertionError("%s read %s at %d ns, but its true values were %s"
                        .formatted(point, reading, decidedNs, values));
            }
        });
    }

    private void recordValue(String point, String value, long timeNs) {
        valuesByPoint.computeIfAbsent(point, key -> new TreeMap<>()).put(timeNs, value);
    }
}
