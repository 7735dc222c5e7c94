package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.StationLink;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.protocol.gateway.ConnectionState;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link ActiveGatewaySelector}s of one term, and their connection to the leader's state and gateways. */
final class ActiveGateways implements ActiveGatewaySelector.Environment {
    private static final long REPORT_TIMEOUT_NS = MILLISECONDS.toNanos(1_500);

    private final EventLoop loop;
    private final Sequencer sequencer;
    private final Map<String, GatewaySession> sessionByGateway;
    private final long startNs;
    private final Map<String, ActiveGatewaySelector> selectorsByStation = new LinkedHashMap<>();
    private final Set<String> reportedGateways = new HashSet<>();
    private final Map<Recipient, List<String>> unsentStations = new LinkedHashMap<>();

    private record Recipient(String gateway, boolean isActive) {}

    ActiveGateways(EventLoop loop, Sequencer sequencer, Map<String, GatewaySession> sessionByGateway) {
        this.loop = loop;
        this.sequencer = sequencer;
        this.sessionByGateway = sessionByGateway;
        startNs = loop.getMonotonicTimeNs();
    }

    void applyReport(String gateway, GatewayToReplica.ConnectionReport report) {
        long nowNs = loop.getMonotonicTimeNs();
        reportedGateways.add(gateway);
        for (ConnectionState connection : report.connections()) {
            ActiveGatewaySelector selector = selectorsByStation.computeIfAbsent(
                    connection.stations().getFirst(), station -> new ActiveGatewaySelector(this));
            selector.applyState(gateway, connection, nowNs);
            selector.updateSelection(nowNs);
        }
        flushActivations();
    }

    void removeGateway(String gateway) {
        selectorsByStation.values().forEach(selector -> selector.removeGateway(gateway));
        updateSelections();
    }

    void updateSelections() {
        long nowNs = loop.getMonotonicTimeNs();
        selectorsByStation.values().forEach(selector -> selector.updateSelection(nowNs));
        flushActivations();
    }

    /** Returns whether the term is so new that a running gateway may not have reached its leader yet. */
    boolean isAwaitingGateways() {
        return loop.getMonotonicTimeNs() - startNs < REPORT_TIMEOUT_NS;
    }

    @Override
    public boolean isStationFresh(String station) {
        StationLink link = findLink(station);
        return link != null && link.status() == StationLink.Status.FRESH;
    }

    @Override
    public boolean isGatewayResponsive(String gateway) {
        GatewaySession session = sessionByGateway.get(gateway);
        return session != null && session.isResponsive();
    }

    @Override
    public boolean isAwaitingGateway(String station) {
        StationLink link = isAwaitingGateways() ? findLink(station) : null;
        return link != null && !reportedGateways.containsAll(link.gateways());
    }

    @Override
    public boolean hasForeignMaster(String station) {
        return sequencer.getSpeculativeState().findAlarm(AlarmCode.FOREIGN_MASTER, station) != null;
    }

    @Override
    public void reportForeignMaster(String station) {
        sequencer.submitAlarmChange(AlarmChange.createRaise(
                AlarmCode.FOREIGN_MASTER,
                station,
                List.of(),
                List.of(),
                "The station ended its active connection twice in 60 s, so another master probably competes for it."
                        + " Give that master its own redundancy group, or the SCADA proxy. Without a proxy, the station"
                        + " stays unknown until this alarm is cleared."));
    }

    @Override
    public void sendActivation(String gateway, String station, boolean isActive) {
        unsentStations
                .computeIfAbsent(new Recipient(gateway, isActive), recipient -> new ArrayList<>())
                .add(station);
    }

    private void flushActivations() {
        unsentStations.forEach((recipient, stations) -> {
            GatewaySession session = sessionByGateway.get(recipient.gateway());
            if (session != null) {
                session.sendMessage(new ReplicaToGateway.Activation(stations, recipient.isActive()));
            }
        });
        unsentStations.clear();
    }

    private @Nullable StationLink findLink(String station) {
        InterlockState state = sequencer.getSpeculativeState();
        int index = state.getModel().getStations().findIndex(station);
        return index == IdIndex.ABSENT ? null : state.getStationLink(index);
    }
}
