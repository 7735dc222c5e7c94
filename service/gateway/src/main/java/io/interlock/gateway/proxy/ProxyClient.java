package io.interlock.gateway.proxy;

import io.interlock.core.api.Request;
import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.gateway.uplink.DiagnosisReporter;
import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.ProxyResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the commands of a gateway's proxies to the leader, and again to each new one until they are released. */
public final class ProxyClient implements LeaderChannel.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProxyClient.class);
    private static final int MAX_RECENT_RELEASES = 1_024;

    private final LeaderChannel leader;
    private final DiagnosisReporter diagnoses;
    private final String user;
    private final Map<String, OpenRequest> requestsById = new LinkedHashMap<>();

    /** The latest releases of selects. No leader acknowledges them, and a repetition has no effect. */
    private final Deque<GatewayToReplica.ProxyRelease> recentReleases = new ArrayDeque<>();

    private record OpenRequest(String station, GatewayToReplica.ProxyRequest message, Consumer<ProxyResult> listener) {}

    public ProxyClient(LeaderChannel leader, DiagnosisReporter diagnoses, String user) {
        this.leader = leader;
        this.diagnoses = diagnoses;
        this.user = user;
    }

    /** Passes the decision, and then each state of its permit, to {@code listener} on another thread. Thread-safe. */
    void submitCommand(String station, Request.ProxyCommand command, Consumer<ProxyResult> listener) {
        OpenRequest request = new OpenRequest(station, new GatewayToReplica.ProxyRequest(user, command), listener);
        leader.getLoop().execute(() -> {
            requestsById.put(command.requestId(), request);
            leader.sendToLeader(request.message());
        });
    }

    /** Ends the retries and results of a request, and cancels its permit if that is still ISSUED. Thread-safe. */
    void releaseRequest(String requestId) {
        leader.getLoop().execute(() -> {
            OpenRequest request = requestsById.remove(requestId);
            if (request == null) {
                return;
            }
            var release = new GatewayToReplica.ProxyRelease(requestId);
            leader.sendToLeader(release);
            if (!request.message().command().dispatch()) {
                recentReleases.add(release);
                if (recentReleases.size() > MAX_RECENT_RELEASES) {
                    recentReleases.removeFirst();
                }
            }
        });
    }

    /** Thread-safe. */
    boolean isLeaderless() {
        return leader.isLeaderless();
    }

    /** Reports an execute that was relayed in shadow mode. Thread-safe. */
    void reportRelayedCommand(RelayedCommand command) {
        GatewayToReplica message = command.response() == null
                ? new GatewayToReplica.RelayReport(command)
                : new GatewayToReplica.RelayResponse(command);
        leader.getLoop().execute(() -> leader.sendToLeader(message));
    }

    @Override
    public void onNewLeader() {
        // Releases come first, because their permits may reserve the devices of the open requests.
        recentReleases.forEach(leader::sendToLeader);
        requestsById.values().forEach(request -> leader.sendToLeader(request.message()));
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ProxyResult result) {
            if (result.rejection() != null) {
                LOGGER.warn("The leader rejected a command of the SCADA: {}", result.rejection());
            }
            OpenRequest request = requestsById.get(result.requestId());
            if (request != null) {
                diagnoses.reportProxyProblem(
                        request.station(),
                        result.rejection() == null
                                ? null
                                : "the SCADA's last command was rejected without a decision (iec104.proxy.user is '"
                                        + user + "'): " + result.rejection());
                request.listener().accept(result);
            }
        }
    }
}
