package io.interlock.gateway.activation;

import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.ConnectionState.Phase;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reports the phases of a gateway's {@link ActivationAgent}s to the leader, and passes its choices to them. */
public final class ActivationClient implements LeaderChannel.Listener {
    private final LeaderChannel leader;
    private final PeerGateways peers;

    /** Keyed by the first station of each outstation. */
    private final Map<String, Status> statusByStation = new LinkedHashMap<>();

    record Status(
            ActivationAgent agent,
            List<String> stations,
            boolean isProxied,
            Phase phase,
            long startNs,
            boolean isDialingSuspended,
            long connectionEpoch,
            boolean needsGrant) {}

    public ActivationClient(LeaderChannel leader, PeerGateways peers) {
        this.peers = peers;
        this.leader = leader;
    }

    /** Thread-safe. */
    boolean isLeaderless() {
        return leader.isLeaderless();
    }

    /** Thread-safe. */
    long getLeaderSilenceNs() {
        return leader.getLeaderSilenceNs();
    }

    /** Returns whether another gateway has both a leader and the active connection of {@code station}. Thread-safe. */
    boolean isActiveAtPeer(String station) {
        return peers.isActiveAtPeer(station);
    }

    /** Thread-safe. */
    void reportStatus(Status status) {
        peers.setActive(status.stations().getFirst(), status.phase() == Phase.ACTIVE);
        leader.getLoop().execute(() -> {
            statusByStation.put(status.stations().getFirst(), status);
            // The stream of an owner is no link of its own.
            status.stations()
                    .forEach(
                            station -> leader.setStandby(station, status.phase().isConnected()));
            sendReport(List.of(status));
        });
    }

    @Override
    public void onNewLeader() {

        if (!statusByStation.isEmpty()) {
            sendReport(statusByStation.values());
        }
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.Activation activation) {
            for (String station : activation.stations()) {
                Status status = statusByStation.get(station);
                if (status != null) {
                    status.agent().applyActivation(activation.isActive());
                }
            }
        } else if (message instanceof ReplicaToGateway.DialControl control) {
            Status status = statusByStation.get(control.station());
            if (status != null) {
                status.agent().setDialingSuspended(control.isSuspended());
            }
        }
    }

    private void sendReport(Collection<Status> statuses) {
        if (!leader.canSend(GatewayToReplica.StreamUpload.class)) {
            // A leader without grants would activate a connection that cannot start.
            return;
        }
        long nowNs = leader.getLoop().getMonotonicTimeNs();
        leader.sendToLeader(new GatewayToReplica.ConnectionReport(statuses.stream()
                .map(status -> new ConnectionState(
                        status.stations(),
                        status.isProxied(),
                        status.phase(),
                        nowNs - status.startNs(),
                        status.isDialingSuspended(),
                        status.connectionEpoch(),
                        status.needsGrant()))
                .toList()));
    }
}
