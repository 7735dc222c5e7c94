package io.interlock.faultharness.workload;

import io.interlock.faultharness.client.FieldControl;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.Timing;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An operator who opens one end of an uncontended line, and tries to close it again beside a disconnector that reports
 * travel, and after a change at the tripped far end. Each step waits until the previous one must have been read.
 */
final class LineProbeScenario {
    /** The time in which a reading settles at a station without a cache, and a link sample proves that. */
    private static final long SETTLING_MS = PermitScenarios.CHANGE_VISIBILITY_MS + 1_000;

    /** Shorter periods would end the report of travel before it has settled. */
    private static final int TRAVEL_REPORT_MS = 4_000;

    private static final int CLOSE_REQUEST_COUNT = 4;

    private final WorkloadContext context;
    private final List<Targets.Circuit> circuits;
    private final Set<Targets.Circuit> busyCircuits;

    /** Other scenarios share {@code busyCircuits}, which must be thread-safe. */
    LineProbeScenario(WorkloadContext context, Set<Targets.Circuit> busyCircuits) {
        this.context = context;
        this.busyCircuits = busyCircuits;
        circuits = context.targets().uncontendedCircuits.stream()
                .filter(circuit -> circuit.listBreakers().size() == 2
                        && circuit.listBreakers().stream()
                                .allMatch(breaker -> breaker.kind() == Grid.Kind.BREAKER && breaker.isNormallyClosed()))
                .toList();
    }

    void probeLine() {
        if (circuits.isEmpty()) {
            return;
        }
        Targets.Circuit circuit = context.pickElement(circuits);
        if (!busyCircuits.add(circuit)) {
            return;
        }
        Operator operator = context.pickOperator();
        Grid.Point near = circuit.listBreakers().getFirst();
        Grid.Point far = circuit.listBreakers().getLast();
        operator.operateDevice(near, false);
        Timing.sleepMs(SETTLING_MS);
        if (!context.field().isClosed(near.id())) {
            findDisconnector(circuit, near).ifPresent(disconnector -> closeBesideTravel(operator, near, disconnector));
            findDisconnector(circuit, far)
                    .ifPresent(disconnector -> closeAfterFarChange(operator, near, far, disconnector));
            operator.operateDevice(near, true);
            operator.operateDevice(far, true);
            Timing.sleepMs(SETTLING_MS);
        }
        busyCircuits.remove(circuit);
    }

    private void closeBesideTravel(Operator operator, Grid.Point breaker, Grid.Point disconnector) {
        context.field().setChatter(disconnector.id(), TRAVEL_REPORT_MS);
        Timing.sleepMs(TRAVEL_REPORT_MS + PermitScenarios.CHANGE_VISIBILITY_MS);
        for (int count = 0; count < CLOSE_REQUEST_COUNT; count++) {
            operator.requestPermit(breaker, true).ifPresent(operator::cancelPermit);
            Timing.sleepMs(500);
        }
        context.field().setChatter(disconnector.id(), 0);
    }

    /** The sections of {@code farDisconnector} are affected only because closing {@code near} changes their color. */
    private void closeAfterFarChange(Operator operator, Grid.Point near, Grid.Point far, Grid.Point farDisconnector) {
        if (context.client()
                .getResource("/v1/points/" + FieldControl.encodeId(far.id()))
                .filter(point -> point.path("reading").asText().equals("CLOSED"))
                .isEmpty()) {
            return;
        }
        long startNs = System.nanoTime();
        context.field().tripBreaker(far.id());
        context.recorder().addObservation(new RecordedObservation.Trip(far.id(), startNs, System.nanoTime()));
        Timing.sleepMs(SETTLING_MS);
        operator.requestPermit(near, true).ifPresent(permitId -> {
            new PermitScenarios(context).toggleReport(farDisconnector);
            operator.dispatchPermit(permitId);
        });
    }

    private Optional<Grid.Point> findDisconnector(Targets.Circuit circuit, Grid.Point breaker) {
        return context.grid().findAttachedPoints(Set.of(breaker.node1(), breaker.node2())).stream()
                .filter(point -> point.kind() == Grid.Kind.DISCONNECTOR
                        && circuit.devices().contains(point))
                .findFirst();
    }
}
