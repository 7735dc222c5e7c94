package io.interlock.faultharness.workload;

import io.interlock.faultharness.cluster.ScadaClient;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.Timing;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** An operator at a SCADA, who repeats a command without knowing whether it ran. */
final class ScadaScenario {
    private static final int MAX_ATTEMPTS = 3;
    private static final int MAX_SELECTS = 50;

    private final WorkloadContext context;
    private final ScadaClient scada;
    private final List<List<Grid.Point>> deviceGroups;

    ScadaScenario(WorkloadContext context, ScadaClient scada) {
        this.context = context;
        this.scada = scada;
        deviceGroups = Stream.of(context.targets().loadBreakingSwitches, context.targets().contendedStationSwitches)
                .map(devices -> devices.stream()
                        .filter(device -> scada.hasDevice(device.id()))
                        .toList())
                .filter(devices -> !devices.isEmpty())
                .toList();
    }

    void operateRandomDevice() {
        if (deviceGroups.isEmpty()) {
            return;
        }
        Grid.Point device = context.pickElement(context.pickElement(deviceGroups));
        operateDevice(device.id(), !device.isNormallyClosed());
        Timing.sleepMs(context.random().nextInt(3_000));
        operateDevice(device.id(), device.isNormallyClosed());
    }

    /** Selects the opening of closed load-breaking devices, runs {@code action}, and then executes the selections. */
    void runBetweenSelectAndExecute(Runnable action) {
        List<String> selected = context.targets().loadBreakingSwitches.stream()
                .filter(device ->
                        device.isNormallyClosed() && scada.hasDevice(device.id()) && scada.requiresSelect(device.id()))
                .map(Grid.Point::id)
                .limit(MAX_SELECTS)
                .filter(device -> scada.sendCommand("SELECT", device, false).hasPositiveConfirmation())
                .toList();
        action.run();
        WorkloadContext.runConcurrently(selected, device -> scada.sendCommand("EXECUTE", device, false));
    }

    private void operateDevice(String device, boolean isClose) {
        Random random = context.random();
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            boolean requiresSelect = scada.requiresSelect(device);
            if (requiresSelect
                    && scada.sendCommand("SELECT", device, isClose).hasNegativeConfirmation()
                    && random.nextInt(4) > 0) {
                return;
            }
            Timing.sleepMs(random.nextInt(1_000));
            if (requiresSelect && random.nextInt(10) == 0) {
                scada.sendCommand("DESELECT", device, isClose);
            }
            scada.sendCommand("EXECUTE", device, isClose);
        }
    }
}
