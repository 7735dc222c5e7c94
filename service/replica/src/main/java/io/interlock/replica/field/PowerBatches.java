package io.interlock.replica.field;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.PowerPoints;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.PowerLayout;
import io.interlock.replica.sequencer.Sequencer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The leader's side of the gateways' reports of active power. */
final class PowerBatches {
    private PowerBatches() {}

    /** Call it with each heartbeat. */
    static void sendDemand(Sequencer sequencer, GatewaySession session) {
        if (sequencer.getSpeculativeState().getModel().getPowerPoints().size() > 0) {
            session.sendMessage(new ReplicaToGateway.PowerDemand());
        }
    }

    static void submitBatch(
            Sequencer sequencer, GatewaySession session, GatewayToReplica.PowerBatch batch, int frameBytes) {
        if (batch.term() != sequencer.getClock().term()) {
            return;
        }
        List<PowerLayout> layouts = new ArrayList<>();
        sequencer.submitInput(decider -> decider.decidePower(session.getGatewayId(), batch.reports())
                .forEach(station ->
                        layouts.add(createLayout(sequencer.getSpeculativeState().getModel(), station))));
        session.addUncommittedBatch(frameBytes);
        sequencer.runAfterCommit(() ->
                session.acknowledgeBatch(new ReplicaToGateway.PowerCommitted(batch.batchId(), layouts), frameBytes));
    }

    private static PowerLayout createLayout(GridModel model, int station) {
        PowerPoints points = model.getPowerPoints();
        List<Integer> indexes = IntStream.range(points.getFirstPoint(station), points.getFirstPoint(station + 1))
                .boxed()
                .toList();
        return new PowerLayout(
                model.getStations().getId(station),
                points.getLayoutHash(station),
                indexes.stream().map(points.getIds()::getId).toList(),
                indexes.stream().map(points::getDeadbandKw).toList());
    }
}
