package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Alarm;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link ActiveGatewaySelector}s of one term, and their connection to the leader's state and gateways. */
final class ActiveGateways implements ActiveGatewaySelector.Environment {
    private static final long REPORT_TIMEOUT_NS = MILLISECONDS.toNanos(1_500);

    /** A pass over the selectors takes a heartbeat for each, but at least a minute. */
    private static final int MIN_BALANCING_PERIOD = 600;

    private final EventLoop loop;
    private final Sequencer sequencer;
    private final Map<String, GatewaySession> sessionByGateway;
    private final StreamSelector streams;
    private final StationOwners owners;

    private final List<ActiveGatewaySelector> selectors = new ArrayList<>();
    private final Set<ActiveGatewaySelector> unsettledSelectors = new LinkedHashSet<>();
    private final Map<String, ActiveGatewaySelector> selectorsByStation = new HashMap<>();
    private final Map<String, Contact> contactsByGateway = new HashMap<>();
    private final Map<Recipient, List<String>> unsentStations = new LinkedHashMap<>();

    /** When a command ended the wait for each station's active gateway of the previous term. */
    private final Map<String, Long> abandonTimesNsByStation = new HashMap<>();

    private long startNs;
    private long balancingCount;

    /** A session that has reported its connections, and has been responsive since {@code startNs}. */
    private record Contact(GatewaySession session, long startNs) {}

    private record Recipient(String gateway, boolean isActive) {}

    ActiveGateways(
            EventLoop loop, Sequencer sequencer, Map<String, GatewaySession> sessionByGateway, StreamSelector streams) {
        this.loop = loop;
        this.sequencer = sequencer;
        this.sessionByGateway = sessionByGateway;
        this.streams = streams;
        owners = new StationOwners(sequencer, sessionByGateway);
    }

    /** Call it when the leader is announced to the gateways. */
    void startReportTimeout() {
        startNs = loop.getMonotonicTimeNs();
    }

    StationOwners getOwners() {
        return owners;
    }

    StreamSelector getStreams() {
        return streams;
    }

    void applyReport(String gateway, GatewayToReplica.ConnectionReport report) {
        long nowNs = loop.getMonotonicTimeNs();
        GatewaySession session = requireNonNull(sessionByGateway.get(gateway));
        contactsByGateway.compute(
                gateway,
                (key, contact) ->
                        contact != null && contact.session().equals(session) ? contact : new Contact(session, nowNs));
        for (ConnectionState connection : report.connections()) {
            owners.recordConnection(gateway, connection);
            ActiveGatewaySelector selector = getOrCreateSelector(connection.stations());
            selector.applyState(gateway, connection, nowNs);
            selector.updateSelection(nowNs);
            unsettledSelectors.add(selector);
        }
        flushActivations();
    }

    void applyLinkTestSuccess(String gateway, String station) {
        ActiveGatewaySelector selector = selectorsByStation.get(station);
        if (selector != null) {
            selector.applyLinkTestSuccess(gateway, loop.getMonotonicTimeNs());
            flushActivations();
        }
    }

    void removeGateway(String gateway) {
        contactsByGateway.remove(gateway);
        selectors.forEach(selector -> selector.removeGateway(gateway));
        unsettledSelectors.addAll(selectors);
        updateSelections();
    }

    void updateSelections() {
        long nowNs = loop.getMonotonicTimeNs();
        contactsByGateway.replaceAll((gateway, contact) ->
                contact.session().isResponsive() ? contact : new Contact(contact.session(), nowNs));
        if (sessionByGateway.values().stream()
                .anyMatch(session -> !session.isResponsive() || session.hasSlowUplink())) {
            unsettledSelectors.addAll(selectors);
        }
        unsettledSelectors.forEach(selector -> selector.updateSelection(nowNs));
        unsettledSelectors.removeIf(ActiveGatewaySelector::isSettled);
        flushActivations();
    }

    /** Call it once in each heartbeat interval. */
    void balanceNextOwner() {
        int index = (int) (balancingCount++ % Math.max(MIN_BALANCING_PERIOD, selectors.size()));
        if (index < selectors.size()) {
            selectors.get(index).balanceOwner(loop.getMonotonicTimeNs());
        }
    }

    /** Returns whether the term is so new that a running gateway may not have reached its leader yet. */
    boolean isAwaitingGateways() {
        return loop.getMonotonicTimeNs() - startNs < REPORT_TIMEOUT_NS;
    }

    @Override
    public boolean isStationFresh(String station, long marginMs) {
        StationLink link = findLink(station);
        return link != null
                && link.status() == StationLink.Status.FRESH
                && requireNonNull(link.ageMs()) + marginMs <= StationLink.MAX_AGE_MS;
    }

    @Override
    public boolean isGatewayResponsive(String gateway) {
        GatewaySession session = sessionByGateway.get(gateway);
        return session != null && session.isResponsive();
    }

    @Override
    public boolean canReceiveGrant(String gateway) {
        return isGatewayResponsive(gateway)
                && requireNonNull(sessionByGateway.get(gateway)).hearsLeader();
    }

    @Override
    public boolean hasSlowerUplink(String gateway, String standby) {
        GatewaySession session = sessionByGateway.get(gateway);
        GatewaySession standbySession = sessionByGateway.get(standby);
        return session != null && standbySession != null && session.hasSlowerUplink(standbySession);
    }

    @Override
    public boolean isAwaitingGateway(String station, String standby) {
        Contact contact = contactsByGateway.get(standby);
        if (contact != null && loop.getMonotonicTimeNs() - contact.startNs() >= REPORT_TIMEOUT_NS) {
            return false;
        }
        if (abandonTimesNsByStation.keySet().stream()
                .anyMatch(abandoned ->
                        Objects.equals(selectorsByStation.get(abandoned), selectorsByStation.get(station)))) {
            return false;
        }
        // The logged links cannot tell: a leader without a quorum loses every gateway.
        return !sequencer.getSpeculativeState().getSupervision().getEvidence(station).setups().keySet().stream()
                .allMatch(gateway -> contactsByGateway.containsKey(gateway) && isGatewayResponsive(gateway));
    }

    @Override
    public boolean hasDispatchedPermit(String station) {
        InterlockState state = sequencer.getSpeculativeState();
        int index = state.getModel().getStations().findIndex(station);
        return index != IdIndex.ABSENT && state.getTables().permits().hasDispatchedPermit(index);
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
                "The station ended its active connection twice in 60 s: another master competes for it, or the link is unstable."
                        + " Give that master its own redundancy group, or the SCADA proxy. Without a proxy, the station"
                        + " is unknown for up to 40 s after each time, unless an opening is requested."));
    }

    @Override
    public void withdrawForeignMaster(String station) {
        sequencer.submitAlarmChange(
                AlarmChange.createWithdrawal(AlarmCode.FOREIGN_MASTER, station, List.of(), List.of()));
    }

    @Override
    public boolean mayActivateGateway(String gateway, String station) {
        return OldGateways.mayActivateGateway(sequencer.getSpeculativeState(), sessionByGateway, gateway, station);
    }

    @Override
    public boolean hasFailedDisk(String gateway) {
        Alarm alarm = sequencer.getSpeculativeState().findAlarm(AlarmCode.GATEWAY_DISK_FAILED, Alarm.NO_STATION);
        return alarm != null && alarm.elements().contains(gateway);
    }

    @Override
    public boolean isHandedOverTo(String gateway, String station) {
        return owners.isHandedOverTo(gateway, station);
    }

    @Override
    public void sendSuccessor(String owner, String successor, String station) {
        GatewaySession session = sessionByGateway.get(owner);
        if (session != null) {
            owners.trySendSuccessor(session, successor, station);
        }
    }

    @Override
    public void sendLinkTest(String gateway, String station) {
        requireNonNull(sessionByGateway.get(gateway)).sendMessage(new ReplicaToGateway.LinkTest(station));
    }

    @Override
    public void sendActivation(String gateway, String station, boolean isActive) {
        unsentStations
                .computeIfAbsent(new Recipient(gateway, isActive), recipient -> new ArrayList<>())
                .add(station);
    }

    @Override
    public boolean canSuspendDialing() {
        return sequencer.getSpeculativeState().getFormatLevel() >= ReplicaToGateway.DialControl.FORMAT_LEVEL;
    }

    @Override
    public void sendDialControl(String gateway, String station, boolean isSuspended) {
        GatewaySession session = sessionByGateway.get(gateway);
        if (session != null) {
            session.sendMessage(new ReplicaToGateway.DialControl(station, isSuspended));
        }
    }

    /** Stops waiting for {@code gateway}, which was active for {@code station} in the previous term. */
    void abandonGateway(String gateway, String station) {
        abandonTimesNsByStation.put(station, loop.getMonotonicTimeNs());
        streams.abandonAppliedStream(gateway, station);
    }

    /** Returns since when a new stream of {@code station} is expected, or null if none is. An opening ends any backoff. */
    @Nullable
    Long startStreamChange(String station, boolean isOpening) {
        long nowNs = loop.getMonotonicTimeNs();
        ActiveGatewaySelector selector = selectorsByStation.get(station);
        Long activationNs = selector == null ? null : selector.startForCommand(isOpening, nowNs);
        flushActivations();
        if (isStationFresh(station, 0)) {
            return nowNs;
        }
        return activationNs == null ? abandonTimesNsByStation.get(station) : activationNs;
    }

    /** Returns the session of the standby that is testing its link to {@code station}, or null. */
    @Nullable
    GatewaySession findTestingSession(String station) {
        ActiveGatewaySelector selector = selectorsByStation.get(station);
        String gateway = selector == null ? null : selector.findTestingGateway();
        return gateway == null ? null : sessionByGateway.get(gateway);
    }

    private ActiveGatewaySelector getOrCreateSelector(List<String> stations) {
        ActiveGatewaySelector known = selectorsByStation.get(stations.getFirst());
        ActiveGatewaySelector selector = known == null ? new ActiveGatewaySelector(this) : known;
        if (known == null) {
            selectors.add(selector);
        }
        stations.forEach(station -> selectorsByStation.put(station, selector));
        return selector;
    }

    private void flushActivations() {
        unsentStations.forEach((recipient, stations) -> {
            GatewaySession session = sessionByGateway.get(recipient.gateway());
            var activation = new ReplicaToGateway.Activation(stations, recipient.isActive());
            List<String> granted = owners.listStationsToGrant(recipient.gateway(), stations);
            if (recipient.isActive() && !granted.isEmpty()) {
                owners.grantStations(recipient.gateway(), granted, activation);
            } else if (session != null) {
                session.sendMessage(activation);
            }
        });
        unsentStations.clear();
    }

    @Nullable
    StationLink findLink(String station) {
        InterlockState state = sequencer.getSpeculativeState();
        int index = state.getModel().getStations().findIndex(station);
        return index == IdIndex.ABSENT ? null : state.getStationLink(index);
    }
}
