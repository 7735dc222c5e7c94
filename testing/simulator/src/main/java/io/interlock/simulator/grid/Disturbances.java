package io.interlock.simulator.grid;

import io.interlock.core.model.SwitchKind;
import io.interlock.protocol.simulator.ControlMessages.Indication;
import io.interlock.simulator.grid.PointCatalog.Device;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.transport.Cancellable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Recurring position changes that no command causes: chattering contacts, and breakers that trip and reclose. */
final class Disturbances {
    private static final long CYCLE_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_CYCLE_BACKLOG_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Consecutive breakers of the model cycle together, as those of one station do in a fault. */
    private static final int BREAKERS_PER_BURST = 8;

    private final SimulatorEnvironment environment;
    private final FieldEquipment equipment;
    private final List<Device> breakers;
    private final Map<String, Cancellable> chatterTimers = new HashMap<>();
    private Cancellable cycleTimer = () -> {};
    private long lastCycleTimeNs;
    private double dueCycleCount;

    Disturbances(SimulatorEnvironment environment, PointCatalog catalog, FieldEquipment equipment) {
        this.environment = environment;
        this.equipment = equipment;
        breakers = catalog.getDevices().stream()
                .filter(device -> device.definition().kind() == SwitchKind.BREAKER)
                .toList();
    }

    /** Toggles the indication between the position and INTERMEDIATE every {@code periodMs}; 0 stops that. */
    void setChatter(Device device, int periodMs) {
        Cancellable timer = chatterTimers.remove(device.id());
        if (timer != null) {
            timer.cancel();
            equipment.setBouncing(device, false);
        }
        if (periodMs > 0) {
            Runnable toggle = () -> equipment.setBouncing(device, !equipment.isBouncing(device));
            chatterTimers.put(
                    device.id(),
                    environment.loop().schedulePeriodically(TimeUnit.MILLISECONDS.toNanos(periodMs), toggle));
        }
    }

    /** Makes random closed breakers trip and reclose, which is two changes each time. */
    void setPositionChangeRate(int changesPerSecond) {
        cycleTimer.cancel();
        if (changesPerSecond > 0 && !breakers.isEmpty()) {
            lastCycleTimeNs = environment.loop().getMonotonicTimeNs();
            cycleTimer = environment
                    .loop()
                    .schedulePeriodically(CYCLE_PERIOD_NS, () -> cycleDueBreakers(changesPerSecond / 2.0));
        }
    }

    private void cycleDueBreakers(double cyclesPerSecond) {
        long nowNs = environment.loop().getMonotonicTimeNs();
        dueCycleCount += cyclesPerSecond * Math.min(nowNs - lastCycleTimeNs, MAX_CYCLE_BACKLOG_NS) / 1e9;
        lastCycleTimeNs = nowNs;
        while (dueCycleCount >= 1) {
            int cycleCount = cycleBurst((int) Math.min(dueCycleCount, BREAKERS_PER_BURST));
            dueCycleCount = cycleCount == 0 ? 0 : dueCycleCount - cycleCount;
        }
    }

    private int cycleBurst(int maxCycleCount) {
        int startIndex = environment.random().nextInt(breakers.size());
        int cycleCount = 0;
        for (int offset = 0; offset < breakers.size() && cycleCount < maxCycleCount; offset++) {
            Device breaker = breakers.get((startIndex + offset) % breakers.size());
            if (equipment.getIndication(breaker) == Indication.CLOSED) {
                equipment.cycleBreaker(breaker);
                cycleCount++;
            }
        }
        return cycleCount;
    }
}
