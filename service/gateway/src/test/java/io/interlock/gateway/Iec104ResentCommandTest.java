package io.interlock.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.Action;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The leader sends a command again for as long as its permit is in doubt. */
class Iec104ResentCommandTest extends AbstractIec104Test {
    @Test
    void endsTheWindowOfCommandsOfAnEarlierIncarnationDespiteTheirCopies() {
        linkStation(Map.of());
        List<DeliverCommand> deliveries =
                List.of(deliverCommand("A.Q0", Action.CLOSE, false, 1), deliverCommand("A.Q0", Action.CLOSE, false, 1));
        leader.incarnation = 2;
        runUntil(() -> leader.getSnapshotReports("A").getLast().snapshot().incarnation() == 2);
        assertThat(getPendingDevices()).containsExactly("A.Q0");

        for (int count = 0; count < 20; count++) {
            deliveries.forEach(leader::sendMessage);
            runForMs(3_000);
        }

        assertThat(getPendingDevices()).isEmpty();
    }

    private List<String> getPendingDevices() {
        return leader.getSnapshotReports("A").getLast().snapshot().pendingDevices();
    }
}
