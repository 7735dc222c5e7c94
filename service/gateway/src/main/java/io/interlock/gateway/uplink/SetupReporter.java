package io.interlock.gateway.uplink;

import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.format.FormatConverter;
import io.interlock.protocol.gateway.GatewayToReplica;
import java.util.List;

/** Sends the station setups ahead of all telemetry, so that no command can use an address that the cluster does not know. */
final class SetupReporter {
    /** Bounds the time for which one message occupies the leader. */
    private static final int STATIONS_PER_MESSAGE = 16;

    private final List<StationSetup> setups;
    private long incarnation;
    private long confirmingBatchId = Long.MAX_VALUE;
    private boolean isCommitted;

    SetupReporter(List<StationSetup> setups) {
        this.setups = setups;
    }

    /** Sends the setups unless {@code leaderIncarnation} has committed them. The commit of {@code nextBatchId} confirms them. */
    void sendSetups(ReplicaConnection leader, long leaderIncarnation, long nextBatchId) {
        if (isCommitted && incarnation == leaderIncarnation) {
            return;
        }
        isCommitted = false;
        incarnation = leaderIncarnation;
        confirmingBatchId = FormatConverter.hasType(GatewayToReplica.SetupReport.class, leader.getFormatLevel())
                ? nextBatchId
                : Long.MAX_VALUE;
        for (int index = 0; index < setups.size(); index += STATIONS_PER_MESSAGE) {
            leader.sendMessage(new GatewayToReplica.SetupReport(
                    setups.subList(index, Math.min(index + STATIONS_PER_MESSAGE, setups.size())), null));
        }
        leader.sendMessage(new GatewayToReplica.SetupReport(
                List.of(), setups.stream().map(StationSetup::station).toList()));
    }

    void handleCommit(long batchId) {
        isCommitted |= batchId >= confirmingBatchId;
    }
}
