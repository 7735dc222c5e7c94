package io.interlock.replica.field;

import io.interlock.core.api.telemetry.RelayedEvent;
import io.interlock.core.state.ownership.RelayBuffer;
import io.interlock.core.state.ownership.RelayTable;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.sequencer.Sequencer;
import java.util.ArrayList;
import java.util.List;

/** Sends a new owner the events that earlier connections have left for the SCADA. */
final class RelayBacklogs {
    /** A reply ends with the buffer that exceeds it, so that commands do not wait behind the buffers of a whole grid. */
    private static final int MAX_REPLY_BYTES = 256 << 10;

    private RelayBacklogs() {}

    static void answerRequest(Sequencer sequencer, GatewaySession session, GatewayToReplica.BacklogRequest request) {
        RelayTable table = sequencer.getSpeculativeState().getOwnership().getRelayTable();
        List<ReplicaToGateway.Backlog> backlogs = new ArrayList<>();
        long byteCount = 0;
        for (GatewayToReplica.RelayClaim claim : request.claims()) {
            RelayBuffer buffer = table.findCurrentBuffer(claim.station(), claim.streamId());
            if (buffer != null && (byteCount < MAX_REPLY_BYTES || buffer.inheritedCount() == 0)) {
                List<RelayedEvent> events = buffer.listInheritedEvents();
                backlogs.add(new ReplicaToGateway.Backlog(claim, events, buffer.inheritsBroadcastFailure()));
                byteCount +=
                        events.stream().mapToLong(event -> event.bytes().length).sum();
            }
        }
        sequencer.runAfterCommit(() -> session.sendMessage(new ReplicaToGateway.Backlogs(backlogs)));
    }
}
