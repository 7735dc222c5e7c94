package io.interlock.gateway.relay;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
    private static final int MAX_UNCOMMITTED_RELAYS = 4_096;
    private static final String RELAY_BARRIER_KEY = "relayed commands";

    private final LeaderChannel leader;
    private final DiagnosisReporter diagnoses;
    private final Map<String, OpenRequest> requestsById = new LinkedHashMap<>();

    /** The latest releases of selects. No leader acknowledges them, and a repetition has no effect. */
    private final Deque<GatewayToReplica.ProxyRelease> recentReleases = new ArrayDeque<>();

    private final Deque<UncommittedRelay> uncommittedRelays = new ArrayDeque<>();
    private final long runId;
    private long lastRelaySequence;
    private boolean isAwaitingRelayCommit;

    private record UncommittedRelay(RelayedCommand command, long sequence, long timeNs) {}

    /** The {@code user} of the proxies under {@code protocolName} in the gateway's configuration. */
    public record Account(String protocolName, String user) {}

    private record OpenRequest(
            Account account, String station, GatewayToReplica.ProxyRequest message, Consumer<ProxyResult> listener) {}

    /** {@code runId} must differ for each start of a gateway. */
    public ProxyClient(LeaderChannel leader, DiagnosisReporter diagnoses, long runId) {
        this.runId = runId;
        this.leader = leader;
        this.diagnoses = diagnoses;
    }

    /** Passes the decision, and then each state of its permit, to {@code listener} on another thread. Thread-safe. */
    void submitCommand(Account account, String station, Request.ProxyCommand command, Consumer<ProxyResult> listener) {
        OpenRequest request =
                new OpenRequest(account, station, new GatewayToReplica.ProxyRequest(account.user(), command), listener);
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

    /** Shows {@code problem} in the link status of {@code station}, until the leader answers a command for it. Thread-safe. */
    public void reportProblem(String station, String problem) {
        leader.getLoop().execute(() -> diagnoses.reportProxyProblem(station, problem));
    }

    /** Reports an execute that was relayed in shadow mode. Thread-safe. */
    public void reportRelayedCommand(RelayedCommand command) {
        leader.getLoop().execute(() -> {
            uncommittedRelays.add(new UncommittedRelay(
                    command, ++lastRelaySequence, leader.getLoop().getMonotonicTimeNs()));
            if (uncommittedRelays.size() > MAX_UNCOMMITTED_RELAYS) {
                uncommittedRelays.removeFirst();
            }
            RelayedCommand report = command.withOrigin(new RelayedCommand.Origin(runId, lastRelaySequence, 0));
            leader.sendToLeader(
                    command.response() == null
                            ? new GatewayToReplica.RelayReport(report)
                            : new GatewayToReplica.RelayResponse(report));
            awaitRelayCommit();
        });
    }

    private void awaitRelayCommit() {
        if (isAwaitingRelayCommit || uncommittedRelays.isEmpty()) {
            return;
        }
        isAwaitingRelayCommit = true;
        long sequence = lastRelaySequence;
        // A barrier's task must not add the next barrier.
        leader.runAfterCommit(
                RELAY_BARRIER_KEY,
                () -> leader.getLoop().execute(() -> {
                    uncommittedRelays.removeIf(relay -> relay.sequence() <= sequence);
                    isAwaitingRelayCommit = false;
                    awaitRelayCommit();
                }));
    }

    @Override
    public void repeatProxyMessages(Consumer<GatewayToReplica> sender) {
        // Releases come first, because their permits may reserve the devices of the open requests.
        recentReleases.forEach(sender);
        requestsById.values().forEach(request -> sender.accept(request.message()));
    }

    @Override
    public void onNewLeader() {
        repeatProxyMessages(leader::sendToLeader);
        for (UncommittedRelay relay : uncommittedRelays) {
            long delayMs = Math.max(1, NANOSECONDS.toMillis(leader.getLoop().getMonotonicTimeNs() - relay.timeNs()));
            leader.sendToLeader(new GatewayToReplica.RepeatedRelayReport(
                    relay.command().withOrigin(new RelayedCommand.Origin(runId, relay.sequence(), delayMs))));
        }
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
                                : "the SCADA's last command was rejected without a decision ("
                                        + request.account().protocolName() + ".proxy.user is '"
                                        + request.account().user() + "'): " + result.rejection());
                request.listener().accept(result);
            }
        }
    }
}
