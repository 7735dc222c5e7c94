package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.Alarm;
import io.interlock.core.api.Event;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Request;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.api.telemetry.TelemetryResult;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.clock.TermClock;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.commit.StateSummary;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts gateways on every replica, so that a new leader can use their connections at once. */
public final class GatewayEndpoint {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayEndpoint.class);
    private static final long HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final long RESEND_INTERVAL_NS = SECONDS.toNanos(3);
    private static final long ALARM_CHECK_INTERVAL_NS = SECONDS.toNanos(3);
    private static final long CATALOG_EXPIRY_INTERVAL_NS = SECONDS.toNanos(3);
    private static final long PROBLEM_LOG_INTERVAL_NS = SECONDS.toNanos(10);

    /** Silence is counted in heartbeats and not in time, so that a pause of this process disconnects nobody. */
    private static final int MAX_SILENT_HEARTBEATS = 50;

    /** Exceeds the gateways' keep-alive interval of 500 ms, and leaves time for a transfer before readings expire. */
    private static final int ISOLATED_HEARTBEATS = 8;

    /** A gateway that has missed a keep-alive by this much is lost, as far as the choice of IEC 104 streams goes. */
    private static final int LOST_HEARTBEATS = 9;

    private final ReplicaContext context;
    private final Map<String, GatewaySession> sessionByGateway = new TreeMap<>();

    /** Outlasts sessions and terms, so that a restarted gateway can dial one that is cut off from the replicas. */
    private final Map<String, String> addressesByGateway = new TreeMap<>();

    /** On the leader, the committed commands without a result, by permit id and in the order of their dispatch. */
    private final Map<String, ReplicaToGateway.DeliverCommand> unresolvedCommands = new LinkedHashMap<>();

    private final GatewayContacts contacts;
    private @Nullable Leadership leadership;

    /** Exists before {@link #leadership}, because a new leader decides commands before its first commit. */
    private @Nullable ActiveGateways activeGateways;

    private @Nullable CommandGate commandGate;
    private @Nullable ProxyRequests proxyRequests;
    private @Nullable CatalogProvider cachedCatalog;
    private long nextProblemLogNs;
    private long heartbeatsWithoutContact = ISOLATED_HEARTBEATS;

    private record Leadership(
            Sequencer sequencer,
            CatalogProvider catalog,
            StreamSelector streams,
            StationDiagnoses diagnoses,
            ActiveGateways activeGateways,
            ProxyRequests proxyRequests,
            EventLogStore eventLogs) {
        Leadership withCatalog(CatalogProvider newCatalog) {
            return new Leadership(sequencer, newCatalog, streams, diagnoses, activeGateways, proxyRequests, eventLogs);
        }
    }

    public GatewayEndpoint(ReplicaContext context) {
        this.context = context;
        contacts = new GatewayContacts(context.getLoop(), sessionByGateway.values());
        nextProblemLogNs = context.getLoop().getMonotonicTimeNs();
    }

    /** Binds the gateway address, and returns the tasks to cancel at shutdown. */
    public List<Cancellable> start() {
        EventLoop loop = context.getLoop();
        EventLoop gatewayLoop = context.environment().gatewayLoop();
        Framing framing = Framing.ofLengthPrefix(ReplicaToGateway.MAX_FRAME_BYTES);
        return List.of(
                context.environment()
                        .network()
                        .listen(
                                gatewayLoop,
                                context.settings().gatewayAddress(),
                                framing,
                                () -> new GatewayConnection(this, gatewayLoop, loop)),
                loop.schedulePeriodically(HEARTBEAT_INTERVAL_NS, this::checkSessions),
                loop.schedulePeriodically(ALARM_CHECK_INTERVAL_NS, this::withdrawOrphanAlarms),
                loop.schedulePeriodically(CATALOG_EXPIRY_INTERVAL_NS, this::expirePreviousCatalog),
                loop.schedulePeriodically(RESEND_INTERVAL_NS, () -> resendCommands(sessionByGateway.values())));
    }

    /** Follows the commits of {@code sequencer}, which must not have decided a request yet. */
    public void followSequencer(Sequencer sequencer) {
        InterlockState state = sequencer.getSpeculativeState();
        for (FieldCommand command : state.getUnresolvedCommands()) {
            Permit permit = state.findOutstandingPermit(command.permitId());
            addCommand(command, permit != null && !state.getSupervision().isProxyUser(permit.holder()));
        }
        sequencer.setCommitListener(this::handleCommit);
        StreamSelector streams = new StreamSelector(
                station -> sequencer.getSpeculativeState().findEpochInUse(station),
                station -> sequencer.getSpeculativeState().listLinkedGateways(station),
                this::requestSnapshot);
        activeGateways = new ActiveGateways(context.getLoop(), sequencer, sessionByGateway, streams);
        commandGate = new CommandGate(context.getLoop(), sequencer, sessionByGateway, activeGateways);
        sequencer.setRequestGate(commandGate::admitRequest);
        proxyRequests = new ProxyRequests(context, sequencer);
        contacts.startHandling(this::handleEarlyMessage);
    }

    /** {@code mayLead} is whether the new leader is unknown, or is this replica. */
    public void changeLeader(boolean mayLead) {
        if (mayLead) {
            contacts.requestContact();
        } else {
            contacts.close();
        }
    }

    private void handleEarlyMessage(GatewaySession session, GatewayToReplica message) {
        switch (message) {
            case GatewayToReplica.ProxyRequest request ->
                requireNonNull(proxyRequests).submitRequest(session, request);
            case GatewayToReplica.ProxyRelease release ->
                requireNonNull(proxyRequests).releaseRequest(release.requestId());
            default -> requireNonNull(commandGate).recordContact(session.getGatewayId());
        }
    }

    /** Announces the leader. An entry of its term must be committed. */
    public void startLeading(Sequencer sequencer) {
        requireNonNull(activeGateways).startReportTimeout();
        requireNonNull(commandGate).recordAnnouncement();
        leadership = new Leadership(
                sequencer,
                getCurrentCatalog(),
                activeGateways.getStreams(),
                new StationDiagnoses(sequencer, sessionByGateway.values()),
                activeGateways,
                requireNonNull(proxyRequests),
                activeGateways.getOwners().getEventLogs());
        initializeSessions(sessionByGateway.values());
    }

    public boolean hasRecentContact() {
        return heartbeatsWithoutContact < ISOLATED_HEARTBEATS - 2;
    }

    public boolean isIsolated() {
        return heartbeatsWithoutContact >= ISOLATED_HEARTBEATS
                && sessionByGateway.values().stream().allMatch(GatewaySession::isReading);
    }

    public void stopLeading() {
        leadership = null;
        activeGateways = null;
        proxyRequests = null;
        contacts.close();
        if (commandGate != null) {
            commandGate.close();
            commandGate = null;
        }
        unresolvedCommands.clear();
        sessionByGateway.values().forEach(GatewaySession::discardUncommittedBatches);
    }

    private void handleCommit(Effects effects) {
        List<ReplicaToGateway.DeliverCommand> commands = new ArrayList<>(0);
        boolean isFromApi = effects.receipt() == null
                || !(effects.receipt().submission().request() instanceof Request.ProxyCommand);
        effects.fieldCommands().forEach(command -> commands.add(addCommand(command, isFromApi)));
        for (Event event : effects.events()) {
            if (event.resource() instanceof Permit permit && !permit.state().isOutstanding()) {
                unresolvedCommands.remove(permit.id());
            }
        }
        if (leadership == null) {
            return;
        }
        if (effects.modelChanged()
                || !leadership.catalog().describesState(context.committed().getSummary())) {
            leadership = leadership.withCatalog(getCurrentCatalog());
            sessionByGateway.values().forEach(this::sendHeartbeat);
            // A task of its own, because it decides an entry.
            context.getLoop().execute(() -> {
                if (leadership != null) {
                    leadership.activeGateways().getOwners().grantAddedStations();
                }
            });
        }
        if (!commands.isEmpty()) {
            GatewaySession.broadcastMessages(sessionByGateway.values(), commands);
        }
        leadership.proxyRequests().reportCommittedEvents(effects.events());
        if (effects.receipt() != null
                && effects.receipt().reply() instanceof Alarm alarm
                && alarm.state() == Alarm.State.CLEARED) {
            // A gateway of 3.1.0 takes every listed alarm for active, so it needs a list without this one.
            sessionByGateway.values().stream()
                    .filter(session -> GatewayAlarmReports.isRaisedBy(alarm, session.getGatewayId()))
                    .forEach(session -> sendActiveAlarms(session, List.of()));
            // A gateway that has not raised the alarm yet may have its condition too.
            if (alarm.code().isReportedByGateway()
                    && getFormatLevel() >= ReplicaToGateway.ActiveAlarms.CLEARED_ALARM_LEVEL) {
                sessionByGateway.values().forEach(session -> sendActiveAlarms(session, List.of(alarm)));
            }
        }
    }

    /** Encodes the catalog during the replay, because restarted gateways can report nothing before they have it. */
    public void prepareCatalog() {
        if (context.committed().getSummary().model() != null) {
            CatalogProvider catalog = getCurrentCatalog();
            context.environment().backgroundExecutor().execute(() -> catalog.encodeCatalog(null));
        }
    }

    /** Returns the format level at which gateways may send: what the cluster can log. Thread-safe. */
    int getFormatLevel() {
        return context.committed().getPublishedFormatLevel();
    }

    void addSession(GatewaySession session) {
        GatewaySession replaced = sessionByGateway.put(session.getGatewayId(), session);
        if (replaced != null) {
            replaced.close("the gateway opened a new connection");
            releaseProxyRequests(replaced);
        }
        initializeSessions(List.of(session));
    }

    void removeSession(GatewaySession session) {
        if (sessionByGateway.remove(session.getGatewayId(), session)) {
            logLinkLoss(session.getGatewayId());
            releaseProxyRequests(session);
        }
    }

    void handleMessage(GatewaySession session, GatewayToReplica message, int frameBytes) {
        heartbeatsWithoutContact = 0;
        if (leadership != null) {
            requireNonNull(commandGate).recordContact(session.getGatewayId());
        }
        if (message instanceof GatewayToReplica.KeepAlive keepAlive) {
            session.recordRoundTrip(keepAlive.roundTripMs());
            session.sendMessage(new ReplicaToGateway.KeepAliveReply());

        } else if (leadership != null) {
            handleLeaderMessage(leadership, session, message, frameBytes);
        } else {
            contacts.addMessage(session, message);
        }
    }

    private void handleLeaderMessage(
            Leadership leader, GatewaySession session, GatewayToReplica message, int frameBytes) {
        String gateway = session.getGatewayId();
        if (OldGateways.isRejected(leader.sequencer().getSpeculativeState(), session)) {
            OldGateways.answerRejectedGateway(session, message);
            return;
        }
        leader.diagnoses().replayUnconfirmedEvents(session);
        switch (message) {
            case GatewayToReplica.KeepAlive ignored -> {}
            case GatewayToReplica.ContactReply ignored -> {}
            case GatewayToReplica.CatalogRequest request -> {
                if (request.knownCatalogId() == null) {
                    sendLastRestore(leader.sequencer().getSpeculativeState(), session);
                }
                sendCatalog(leader.catalog(), session, request.knownCatalogId());
            }
            case GatewayToReplica.LinkProblemReport report ->
                leader.diagnoses().logProblems(session.getGatewayId(), report.problemsByStation());
            case GatewayToReplica.UnconfirmedEventReport report ->
                leader.diagnoses().relayUnconfirmedEvents(session, report);
            case ReportBatch batch -> handleBatch(leader, session, batch, frameBytes);
            case GatewayToReplica.StreamUpload upload -> {
                if (isCurrent(leader, upload.term(), upload.catalogId())) {
                    leader.activeGateways().getOwners().submitUpload(session, upload, frameBytes);
                }
            }
            case GatewayToReplica.PowerBatch batch ->
                PowerBatches.submitBatch(leader.sequencer(), session, batch, frameBytes);
            case GatewayToReplica.BacklogRequest request ->
                RelayBacklogs.answerRequest(leader.sequencer(), session, request);
            case GatewayToReplica.HandoverRequest request ->
                leader.activeGateways().getOwners().sendSuccessors(session, request);
            case GatewayToReplica.LinkTestSuccess success ->
                leader.activeGateways().applyLinkTestSuccess(gateway, success.station());
            case GatewayToReplica.AlarmReport report -> handleAlarmReport(leader.sequencer(), session, report);
            case GatewayToReplica.SetupReport report ->
                CommissioningReports.submitSetups(leader.sequencer(), gateway, report);
            case GatewayToReplica.RelayReport report ->
                CommissioningReports.submitRelay(leader.sequencer(), gateway, report.command());
            case GatewayToReplica.RelayResponse report ->
                CommissioningReports.submitRelay(leader.sequencer(), gateway, report.command());
            case GatewayToReplica.RepeatedRelayReport report ->
                CommissioningReports.submitRelay(leader.sequencer(), gateway, report.command());
            case GatewayToReplica.EventLogReport report -> leader.eventLogs().applyReport(session, report);
            case GatewayToReplica.EventLogAcknowledgement ignored ->
                leader.eventLogs().applyAcknowledgement(session);
            case GatewayToReplica.ConnectionReport report -> {
                leader.activeGateways().applyReport(gateway, report);
                leader.eventLogs().applyConnections(session, report.connections());
            }
            case GatewayToReplica.AddressReport report -> {
                addressesByGateway.put(gateway, session.toDialAddress(report.stationAddress()));
                GatewaySession.broadcastMessages(
                        sessionByGateway.values(),
                        List.of(new ReplicaToGateway.PeerAddresses(new TreeMap<>(addressesByGateway))));
            }
            case GatewayToReplica.ProxyRequest request -> leader.proxyRequests().submitRequest(session, request);
            case GatewayToReplica.ProxyRelease release -> leader.proxyRequests().releaseRequest(release.requestId());
        }
    }

    private void expirePreviousCatalog() {
        if (cachedCatalog != null) {
            getCurrentCatalog().expirePreviousCatalog();
        }
    }

    private CatalogProvider getCurrentCatalog() {
        StateSummary state = context.committed().getSummary();
        if (cachedCatalog == null || !cachedCatalog.describesState(state)) {
            cachedCatalog = new CatalogProvider(state, context.settings().initialSettings(), cachedCatalog);
        }
        return cachedCatalog;
    }

    private static boolean isCurrent(Leadership leader, long term, String catalogId) {
        return term == leader.sequencer().getClock().term()
                && catalogId.equals(leader.catalog().getCatalogId())
                && leader.catalog()
                        .describesState(StateSummary.of(leader.sequencer().getSpeculativeState()));
    }

    private void handleBatch(Leadership leader, GatewaySession session, ReportBatch batch, int frameBytes) {
        if (!isCurrent(leader, batch.term(), batch.catalogId())) {
            return;
        }
        leader.diagnoses().logEvents();
        TelemetryBatch telemetry = leader.streams().selectReports(session.getGatewayId(), batch);
        long batchId = batch.batchId();
        session.addUncommittedBatch(frameBytes);
        TelemetryResult result = leader.sequencer().submitTelemetry(telemetry, () -> {});
        leader.sequencer()
                .runAfterCommit(() -> session.acknowledgeBatch(
                        new ReplicaToGateway.BatchCommitted(batchId, result.unloggedDevices()), frameBytes));
        resendCommandsToNewLinks(session, batch.links());
        if (!result.snapshotRequests().isEmpty()) {
            session.sendMessage(new ReplicaToGateway.SnapshotRequest(result.snapshotRequests()));
        }
        if (!result.problems().isEmpty()) {
            reportProblems(session, result.problems());
        }
    }

    private void handleAlarmReport(Sequencer sequencer, GatewaySession session, GatewayToReplica.AlarmReport report) {
        List<AlarmChange> changes = GatewayAlarmReports.computeChanges(
                sequencer.getSpeculativeState(), session.getGatewayId(), report.conditions());
        if (!changes.isEmpty()) {
            sequencer.submitReport(new EntryContent.AlarmChanges(changes));
        }
        sequencer.runAfterCommit(() -> {
            session.setAlarmReportId(report.reportId());
            sendActiveAlarms(session, List.of());
        });
    }

    private void withdrawOrphanAlarms() {
        if (leadership != null) {
            List<AlarmChange> changes = GatewayAlarmReports.computeOrphanWithdrawals(
                    leadership.sequencer().getSpeculativeState(), sessionByGateway.keySet());
            if (!changes.isEmpty()) {
                leadership.sequencer().submitReport(new EntryContent.AlarmChanges(changes));
            }
        }
    }

    private void sendActiveAlarms(GatewaySession session, List<Alarm> clearedAlarms) {
        long reportId = session.getAlarmReportId();
        context.committed().execute(() -> {
            List<Alarm> alarms = new ArrayList<>(
                    GatewayAlarmReports.listAlarms(context.committed().getState(), session.getGatewayId()));
            alarms.addAll(clearedAlarms);
            session.sendMessage(new ReplicaToGateway.ActiveAlarms(reportId, alarms));
        });
    }

    private void reportProblems(GatewaySession session, List<String> problems) {
        context.metrics().telemetryProblems().increment();
        long nowNs = context.getLoop().getMonotonicTimeNs();
        if (nowNs - nextProblemLogNs >= 0) {
            nextProblemLogNs = nowNs + PROBLEM_LOG_INTERVAL_NS;
            LOGGER.warn("Dropped telemetry of gateway {}: {}", session.getGatewayId(), problems);
        }
    }

    private void requestSnapshot(String gatewayId, String station) {
        GatewaySession session = sessionByGateway.get(gatewayId);
        if (session != null) {
            session.sendMessage(new ReplicaToGateway.SnapshotRequest(List.of(station)));
        }
    }

    private void releaseProxyRequests(GatewaySession session) {
        if (proxyRequests != null) {
            proxyRequests.releaseRequests(session);
        }
    }

    private void logLinkLoss(String gatewayId) {
        if (leadership != null) {
            leadership.streams().removeGateway(gatewayId);
            leadership.diagnoses().logProblems(gatewayId, Map.of());

            leadership.activeGateways().removeGateway(gatewayId);
            leadership.eventLogs().removeGateway(gatewayId);
            leadership
                    .sequencer()
                    .submitTelemetry(new TelemetryBatch(gatewayId, List.of(), List.of(), List.of(), true), () -> {});
        }
    }

    private static void sendLastRestore(InterlockState state, GatewaySession session) {
        Long restoreLogTimeMs = state.findRestoreLogTimeMs();
        if (restoreLogTimeMs != null) {
            session.sendMessage(new ReplicaToGateway.LastRestore(state.getLogTimeMs() - restoreLogTimeMs));
        }
    }

    private void sendCatalog(CatalogProvider catalog, GatewaySession session, @Nullable String knownCatalogId) {
        if (session.tryStartCatalogTransfer()) {
            context.environment().backgroundExecutor().execute(() -> {
                byte[] frame = catalog.encodeCatalog(knownCatalogId);
                context.getLoop().execute(() -> {
                    session.finishCatalogTransfer(frame);
                    if (leadership != null && !leadership.catalog().equals(catalog)) {
                        // A request for the newer catalog may have been ignored during the transfer.
                        sendCatalog(leadership.catalog(), session, null);
                    }
                });
            });
        }
    }

    private void initializeSessions(Collection<GatewaySession> sessions) {
        sessions.forEach(this::sendHeartbeat);
        resendCommands(sessions);
    }

    /** A command or its status may have been lost after the commit. A station answers a duplicate with the status. */
    private void resendCommands(Collection<GatewaySession> sessions) {
        if (leadership != null) {
            GatewaySession.broadcastMessages(sessions, List.copyOf(unresolvedCommands.values()));
        }
    }

    /** A gateway drops a command without a link, and the periodic copy would miss the delivery deadline. */
    private void resendCommandsToNewLinks(GatewaySession session, List<GatewayToReplica.LinkState> links) {
        Set<String> stations = links.stream()
                .filter(GatewayToReplica.LinkState::isUp)
                .map(GatewayToReplica.LinkState::station)
                .collect(Collectors.toSet());
        if (!stations.isEmpty()) {
            GatewaySession.broadcastMessages(
                    List.of(session),
                    unresolvedCommands.values().stream()
                            .filter(delivery ->
                                    stations.contains(delivery.command().station()))
                            .toList());
        }
    }

    private ReplicaToGateway.DeliverCommand addCommand(FieldCommand command, boolean isFromApi) {
        GridModel model = requireNonNull(context.committed().getSummary().model());
        SwitchKind kind = model.getSwitchKind(model.getPoints().requireIndex(command.device()));
        var message = new ReplicaToGateway.DeliverCommand(
                command, OperatingTimes.computeOperatingTimeMs(kind, command.synchronize()), isFromApi);
        unresolvedCommands.put(command.permitId(), message);
        return message;
    }

    private void checkSessions() {
        heartbeatsWithoutContact++;
        if (leadership != null) {

            leadership.activeGateways().updateSelections();
            leadership.activeGateways().balanceNextOwner();
            leadership.eventLogs().countHeartbeat();
            if (!leadership.activeGateways().isAwaitingGateways()) {
                leadership.proxyRequests().cancelAbandonedSelections();
            }
        }
        Set<String> silentGateways = new HashSet<>();
        for (GatewaySession session : sessionByGateway.values()) {
            sendHeartbeat(session);
            int silentIntervalCount = session.countSilentInterval();
            if (silentIntervalCount >= LOST_HEARTBEATS) {
                silentGateways.add(session.getGatewayId());
            }
            if (silentIntervalCount > MAX_SILENT_HEARTBEATS) {
                session.close("no frame for " + MAX_SILENT_HEARTBEATS + " heartbeat intervals");
            }
        }
        if (leadership != null) {
            leadership
                    .streams()
                    .checkSelections(
                            leadership
                                    .sequencer()
                                    .getClock()
                                    .getTimeMs(context.getLoop().getMonotonicTimeNs()),
                            silentGateways);
        }
    }

    private void sendHeartbeat(GatewaySession session) {
        if (leadership != null) {
            TermClock clock = leadership.sequencer().getClock();
            session.sendMessage(new ReplicaToGateway.LeaderHeartbeat(
                    clock.term(),
                    context.committed().getSummary().incarnation(),
                    clock.getTimeMs(context.getLoop().getMonotonicTimeNs()),
                    OldGateways.isRejected(leadership.sequencer().getSpeculativeState(), session)
                            ? OldGateways.REJECTION_CATALOG.catalogId()
                            : leadership.catalog().getCatalogId()));
            PowerBatches.sendDemand(leadership.sequencer(), session);
        }
    }
}
