package io.interlock.faultharness.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.faultharness.client.FieldControl;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.Timing;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Conflicts between a bus coupler and a bay's second busbar disconnector, which may move only while that is closed. */
record CouplerScenarios(WorkloadContext context) {
    private static final int TRAVEL_REPORT_MS = 3_000;

    /** Longer than the operating window of a disconnector. */
    private static final int SILENCE_SECONDS = 45;

    private record BusTransfer(Grid.Point coupler, Grid.Point disconnector) {}

    void requestBusTransferAfterCouplerOpening() {
        pickBusTransfer()
                .ifPresent(transfer -> new PermitScenarios(context)
                        .holdAndCancelPermits(List.of(transfer.coupler(), transfer.disconnector())));
    }

    /** The disconnector has no permit and does not move. */
    void openCouplerBesideTravelReport() {
        pickBusTransfer().ifPresent(transfer -> {
            context.field().setChatter(transfer.disconnector().id(), TRAVEL_REPORT_MS);
            Timing.sleepMs(TRAVEL_REPORT_MS + PermitScenarios.CHANGE_VISIBILITY_MS);
            requestOpening(transfer.coupler());
            context.field().setChatter(transfer.disconnector().id(), 0);
        });
    }

    /** Silences a station that has a permit for a bus transfer, and asks to open the coupler until that is permitted. */
    void openCouplerAtSilentStation() {
        Operator holder = context.pickOperator();
        pickBusTransfer()
                .ifPresent(transfer -> holder.requestPermit(transfer.disconnector(), true)
                        .ifPresent(permitId -> {
                            if (context.random().nextBoolean()) {
                                holder.dispatchPermit(permitId);
                            }
                            context.field()
                                    .runWithLag(transfer.coupler().station(), FieldControl.SILENCE_LAG_MS, () -> {
                                        for (int second = 0;
                                                second < SILENCE_SECONDS && !requestOpening(transfer.coupler());
                                                second++) {
                                            Timing.sleepMs(1_000);
                                        }
                                    });
                            holder.dispatchPermit(permitId);
                        }));
    }

    /** Returns false if another permit blocks the opening. A permit is cancelled at once. */
    private boolean requestOpening(Grid.Point coupler) {
        Operator operator = context.pickOperator();
        Optional<JsonNode> decision = operator.submitCommand(operator.createCommand(coupler, false));
        decision.flatMap(Operator::findPermitId).ifPresent(operator::cancelPermit);
        return decision.isPresent()
                && !decision.get().path("reasons").findValuesAsText("code").contains("PERMIT_CONFLICT");
    }

    private Optional<BusTransfer> pickBusTransfer() {
        Grid.Point disconnector = context.pickElement(context.targets().openDisconnectors);
        Set<Integer> firstSide = findNodesBehindClosedDisconnectors(disconnector.node1());
        Set<Integer> secondSide = findNodesBehindClosedDisconnectors(disconnector.node2());
        return context.grid().findAttachedPoints(firstSide).stream()
                .filter(Grid.Point::isLoadBreaking)
                .filter(context.grid().findAttachedPoints(secondSide)::contains)
                .findFirst()
                .map(coupler -> new BusTransfer(coupler, disconnector));
    }

    private Set<Integer> findNodesBehindClosedDisconnectors(int node) {
        return context.grid()
                .findReachableNodes(
                        node,
                        edge -> edge.kind() == Grid.Kind.DISCONNECTOR
                                && edge.device() != null
                                && edge.device().isNormallyClosed());
    }
}
