package io.interlock.faultharness.workload;

import io.interlock.faultharness.grid.Grid;
import java.util.List;

/**
 * An operator who earths and restores uncontended circuits in turn, in a safe order. On the contended circuits, tags and
 * contrary commands can prevent every earthing of a short run. Only one step may run at a time.
 */
final class OutageScenario {
    private static final List<Grid.Kind> EARTHING_ORDER =
            List.of(Grid.Kind.BREAKER, Grid.Kind.LOAD_BREAK_SWITCH, Grid.Kind.DISCONNECTOR, Grid.Kind.EARTHING_SWITCH);

    private final WorkloadContext context;
    private final List<Targets.Circuit> circuits;
    private int circuitIndex;
    private volatile boolean isEarthing = true;

    OutageScenario(WorkloadContext context, List<Targets.Circuit> circuits) {
        this.context = context;
        this.circuits = circuits;
    }

    /** Commands the first kind of device that is not at the goal, or selects the next goal if there is none. */
    void runStep() {
        boolean isEarthingStep = isEarthing;
        for (Grid.Kind kind : isEarthingStep ? EARTHING_ORDER : EARTHING_ORDER.reversed()) {
            boolean isClose = isEarthingStep == (kind == Grid.Kind.EARTHING_SWITCH);
            List<Grid.Point> devices = circuits.get(circuitIndex).devices().stream()
                    .filter(device -> device.kind() == kind && (isEarthingStep || device.isNormallyClosed() == isClose))
                    .filter(device -> context.field().isClosed(device.id()) != isClose)
                    .toList();
            if (!devices.isEmpty()) {
                WorkloadContext.runConcurrently(devices, device -> operateDevice(device, isClose));
                return;
            }
        }
        isEarthing = !isEarthingStep;
        if (isEarthing) {
            circuitIndex = (circuitIndex + 1) % circuits.size();
        }
    }

    private void operateDevice(Grid.Point device, boolean isClose) {
        if (context.field().isOperating(device.id())) {
            return;
        }
        Operator operator = context.pickOperator();
        List<String> reasonCodes = operator.submitCommand(
                        operator.createCommand(device, isClose).put("dispatch", true))
                .map(decision -> decision.path("reasons").findValuesAsText("code"))
                .orElse(List.of());
        // The grid cannot spare this circuit now.
        if (reasonCodes.contains("NETWORK_SPLIT") || reasonCodes.contains("LOAD_INTERRUPTION")) {
            isEarthing = false;
        }
    }
}
