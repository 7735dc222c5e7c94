package io.interlock.faultharness.workload;

import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.Timing;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Operators who switch and tag the same circuit at the same moment, through different replicas. */
record CircuitScenarios(WorkloadContext context) {
    private static final long GOAL_PERIOD_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int CONTRARY_COMMAND_PERCENT = 10;

    /**
     * Commands all devices of {@code circuit} at once toward a goal that alternates between earthed and in service,
     * and a few away from it. Only the service's refusals put the steps in a safe order.
     */
    void raceOnCircuit(Targets.Circuit circuit) {
        boolean isEarthing =
                (System.nanoTime() / GOAL_PERIOD_NS + context.targets().circuits.indexOf(circuit)) % 2 == 0;
        WorkloadContext.runConcurrently(circuit.devices(), device -> {
            boolean isClose = !context.field().isClosed(device.id());
            boolean isClosedAtGoal = isEarthing == (device.kind() == Grid.Kind.EARTHING_SWITCH);
            if (isClose == isClosedAtGoal || context.random().nextInt(100) < CONTRARY_COMMAND_PERCENT) {
                switchDevice(device, isClose);
            }
        });
    }

    /** Write skew: each breaker of a dead tie may close, but not all of them. */
    void raceOnTie(Targets.Circuit tie) {
        WorkloadContext.runConcurrently(tie.listBreakers(), breaker -> switchDevice(breaker, true));
        Timing.sleepMs(500);
        WorkloadContext.runConcurrently(tie.listBreakers(), breaker -> switchDevice(breaker, false));
    }

    /** Keeps a tag of {@code kind} on a contended circuit for a few seconds. */
    void holdTag(String kind) {
        Targets.Circuit circuit = context.pickElement(context.targets().circuits);
        Operator owner = context.pickOperator();
        Optional<String> tagId = kind.equals("DO_NOT_OPERATE")
                ? owner.addTag(
                        kind, "device", context.pickElement(circuit.devices()).id())
                : owner.addTag(kind, "line", circuit.line().id());
        if (tagId.isPresent()) {
            Timing.sleepMs(context.random().nextInt(3_000, 10_000));
            owner.removeTag(tagId.get());
        }
    }

    private void switchDevice(Grid.Point device, boolean isClose) {
        Operator operator = context.pickOperator();
        if (context.random().nextBoolean()) {
            operator.operateDevice(device, isClose);
        } else {
            operator.requestPermit(device, isClose).ifPresent(permitId -> {
                Timing.sleepMs(context.random().nextInt(300));
                operator.dispatchPermit(permitId);
            });
        }
    }
}
