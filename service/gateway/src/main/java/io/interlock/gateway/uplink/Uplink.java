package io.interlock.gateway.uplink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.format.FormatConverter;
import io.interlock.gateway.metrics.GatewayMetrics;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.stream.GatewayAlarms;
import io.interlock.gateway.stream.LogClock;
import io.interlock.gateway.stream.StreamQueue;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.GatewayToReplica.CatalogRequest;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.BatchCommitted;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.protocol.gateway.ReplicaToGateway.LeaderHeartbeat;
import io.interlock.protocol.gateway.ReplicaToGateway.SnapshotRequest;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway's side toward the replicas: it follows the leader, sends it batches until they commit, and takes commands. */
public final class Uplink implements LeaderChannel {
    private static final Logger LOGGER = LoggerFactory.getLogger(Uplink.class);
    private static final int MAX_BATCH_ITEMS = 4096;

    /** A new leader gets a report of every station at once, and answers requests only between two batches. */
    private static final int MAX_BATCH_REPORTS = 512;

    private static final String REPORT_LOG_KEY = "report log";

    /** Watermarks alone wait this long for a batch, because every batch costs the replicas a log entry. */
    private static final long WATERMARK_BATCH_INTERVAL_NS = MILLISECONDS.toNanos(25);

    private static final long KEEP_ALIVE_INTERVAL_NS = MILLISECONDS.toNanos(500);

    /** Without a commit for this long, the connections are replaced: TCP's retransmission backoff can outlast a fault. */
    private static final long PROGRESS_TIMEOUT_NS = SECONDS.toNanos(3);

    /** The catalog of a large model is built on demand and takes several megabytes. */
    private static final long CATALOG_TIMEOUT_NS = SECONDS.toNanos(30);

    private static final long LEADERLESS_TIMEOUT_NS = SECONDS.toNanos(1);

    /** Without a commit for this long, the uncommitted changes are saved, and again at this interval. */
    private static final long SAVE_INTERVAL_NS = MILLISECONDS.toNanos(200);

    private final EventLoop loop;
    private final ReportLog reportLog;
    private final GatewayMetrics metrics;
    private final ActiveStreams streams;
    private final SetupReporter setupReporter;
    private final GatewayAlarms alarms = new GatewayAlarms();
    private final BatchWindow window = new BatchWindow();
    private final CommitBarriers barriers = new CommitBarriers();
    private final List<ReplicaConnection> replicas = new ArrayList<>();
    private final List<Cancellable> tasks = new ArrayList<>();
    private final List<Listener> listeners = new ArrayList<>();
    private volatile long lastLeaderMessageNs;
    /** The last time at which this process ran after a pause. A leader's silence during that pause proves nothing. */
    private volatile long lastResumeNs;

    private volatile long lastTimerNs;
    private volatile ClusterView cluster = ClusterView.INITIAL;
    private @Nullable Leader leader;
    private long lastFlushNs;
    private long lastProgressNs;

    private static final class Leader {
        final ReplicaConnection connection;
        final LogClock clock;
        LeaderHeartbeat heartbeat;
        long lastHeartbeatNs;
        int formatLevel;
        boolean isAwaitingCatalog;

        Leader(ReplicaConnection connection, LeaderHeartbeat heartbeat, long nowNs) {
            this.connection = connection;
            this.heartbeat = heartbeat;
            this.lastHeartbeatNs = nowNs;
            this.formatLevel = connection.getFormatLevel();
            this.clock = new LogClock(heartbeat.term(), heartbeat.logTimeMs(), nowNs);
        }

        boolean isSupersededBy(LeaderHeartbeat other) {
            return other.incarnation() == heartbeat.incarnation()
                    ? other.term() > heartbeat.term()
                    : other.incarnation() > heartbeat.incarnation();
        }
    }

    public Uplink(
            EventLoop loop, StreamQueue queue, GatewayMetrics metrics, List<StationSetup> setups, ReportLog reportLog) {
        this.reportLog = reportLog;
        setupReporter = new SetupReporter(setups);
        this.loop = loop;
        lastLeaderMessageNs = loop.getMonotonicTimeNs();
        lastResumeNs = lastLeaderMessageNs;
        lastTimerNs = lastLeaderMessageNs;
        this.metrics = metrics;
        this.streams = new ActiveStreams(queue, metrics);
    }

    /** Dials the replicas. Call it on the event loop. */
    public void start(Network network, Map<String, String> addressesByReplica, long batchIntervalNs) {
        new TreeMap<>(addressesByReplica).forEach((replicaId, address) -> {
            ReplicaConnection replica = new ReplicaConnection(replicaId, this, loop);
            replicas.add(replica);
            tasks.add(replica.startDialing(network, address));
        });
        lastProgressNs = loop.getMonotonicTimeNs();
        tasks.add(loop.schedulePeriodically(batchIntervalNs, this::flushIfDue));
        tasks.add(loop.schedulePeriodically(KEEP_ALIVE_INTERVAL_NS, this::checkConnections));
        tasks.add(loop.schedulePeriodically(SAVE_INTERVAL_NS, this::saveUncommittedReports));
    }

    /** Closes all connections. Call it on the event loop. */
    public void stop() {
        tasks.forEach(Cancellable::cancel);
    }

    /** Thread-safe. */
    public ClusterView getCluster() {
        return cluster;
    }

    public GatewayAlarms getAlarms() {
        return alarms;
    }

    /** Call it before {@link #start}. */
    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public void sendToLeader(GatewayToReplica message) {
        if (leader != null) {
            leader.connection.sendMessage(message);
        }
        if (message instanceof GatewayToReplica.ProxyRequest || message instanceof GatewayToReplica.ProxyRelease) {
            replicas.stream()
                    .filter(replica -> leader == null || !leader.connection.equals(replica))
                    .forEach(replica -> replica.sendCopy(message));
        }
    }

    @Override
    public boolean canSend(Class<? extends GatewayToReplica> type) {
        return leader != null && FormatConverter.hasType(type, leader.connection.getFormatLevel());
    }

    @Override
    public void runAfterCommit(String key, Runnable task) {
        barriers.putBarrier(key, task);
    }

    @Override
    public @Nullable LogClock findSynchronizedClock() {
        return leader == null || leader.isAwaitingCatalog ? null : leader.clock;
    }

    @Override
    public void setStandby(String station, boolean isStandby) {
        streams.setStandby(station, isStandby);
    }

    @Override
    public boolean isLeaderless() {
        long nowNs = loop.getMonotonicTimeNs();
        return getLeaderSilenceNs() > LEADERLESS_TIMEOUT_NS
                && nowNs - lastTimerNs <= LEADERLESS_TIMEOUT_NS
                && nowNs - lastResumeNs > LEADERLESS_TIMEOUT_NS;
    }

    @Override
    public long getLeaderSilenceNs() {
        return loop.getMonotonicTimeNs() - lastLeaderMessageNs;
    }

    void onMessage(ReplicaConnection replica, ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.ContactRequest request) {
            replica.answerContactRequest(request);
            listeners.forEach(listener -> listener.repeatProxyMessages(replica::sendMessage));
            return;
        }
        if (message instanceof LeaderHeartbeat heartbeat && (leader == null || leader.isSupersededBy(heartbeat))) {
            LOGGER.info("Replica {} is the leader of term {}", replica.getId(), heartbeat.term());
            leader = new Leader(replica, heartbeat, loop.getMonotonicTimeNs());
            metrics.leaderConnected().set(1);
            synchronizeCatalog(leader);
        }
        Leader sender = leader;
        if (sender == null || !sender.connection.equals(replica)) {
            return;
        }
        switch (message) {
            case ReplicaToGateway.KeepAliveReply reply -> {}
            case LeaderHeartbeat heartbeat -> onHeartbeat(sender, heartbeat);
            case Catalog catalog -> onCatalog(sender, catalog);
            case ReplicaToGateway.CatalogChanges changes -> onCatalogChanges(sender, changes);
            case BatchCommitted committed -> {
                window.removeCommitted(committed.batchId());
                setupReporter.handleCommit(committed.batchId());
                barriers.handleCommit(committed.batchId());
                lastProgressNs = loop.getMonotonicTimeNs();
            }
            case SnapshotRequest request -> request.stations().forEach(streams::requestSnapshot);
            case ReplicaToGateway.ActiveAlarms active -> alarms.applyActiveAlarms(active);
            case DeliverCommand delivery -> {
                listeners.forEach(listener -> listener.onMessage(delivery));
                streams.deliverCommand(delivery);
            }
            default -> listeners.forEach(listener -> listener.onMessage(message));
        }
    }

    void onDisconnect(ReplicaConnection replica, String reason) {
        if (leader != null && leader.connection.equals(replica)) {
            LOGGER.info("The connection to leader {} closed: {}", replica.getId(), reason);
            leader = null;
            metrics.leaderConnected().set(0);
        }
    }

    private void onHeartbeat(Leader sender, LeaderHeartbeat heartbeat) {
        long nowNs = loop.getMonotonicTimeNs();
        sender.clock.addSample(heartbeat.logTimeMs(), nowNs);
        boolean isCatalogChanged = !heartbeat.catalogId().equals(sender.heartbeat.catalogId());
        sender.heartbeat = heartbeat;
        sender.lastHeartbeatNs = nowNs;
        lastLeaderMessageNs = nowNs;
        // The link states that were sent at a lower level lack components, so they are sent again.
        boolean isUpgraded = sender.formatLevel != sender.connection.getFormatLevel();
        sender.formatLevel = sender.connection.getFormatLevel();
        if (isCatalogChanged || isUpgraded) {
            synchronizeCatalog(sender);
        } else if (window.getBatchCount() == 0 && !sender.isAwaitingCatalog) {
            lastProgressNs = nowNs;
        }
    }

    private void synchronizeCatalog(Leader target) {
        listeners.forEach(Listener::onNewLeader);
        lastProgressNs = loop.getMonotonicTimeNs();
        target.isAwaitingCatalog = !target.heartbeat.catalogId().equals(cluster.catalogId());
        if (target.isAwaitingCatalog) {
            target.connection.sendMessage(new CatalogRequest(
                    target.heartbeat.catalogId(), cluster.catalogId().isEmpty() ? null : cluster.catalogId()));
        } else {
            cluster = new ClusterView(target.heartbeat.incarnation(), cluster.catalogId(), cluster.stations());
            resendUncommitted(target, window.drainForResend());
        }
    }

    private void onCatalogChanges(Leader sender, ReplicaToGateway.CatalogChanges changes) {
        if (changes.baseCatalogId().equals(cluster.catalogId())) {
            Map<String, StationPoints> stations = new HashMap<>(cluster.stations());
            changes.removedStations().forEach(stations::remove);
            changes.changedStations().forEach(entry -> stations.put(entry.station(), entry));
            onCatalog(sender, new Catalog(changes.catalogId(), List.copyOf(stations.values())));
        } else if (sender.isAwaitingCatalog) {
            synchronizeCatalog(sender);
        }
    }

    private void onCatalog(Leader sender, Catalog catalog) {
        if (!sender.isAwaitingCatalog || !catalog.catalogId().equals(sender.heartbeat.catalogId())) {
            // The model changed again in between. The heartbeat that says so causes another request.
            return;
        }
        Map<String, StationPoints> stations = new HashMap<>();
        catalog.stations().forEach(entry -> stations.put(entry.station(), entry));
        ClusterView previous = cluster;
        cluster = new ClusterView(sender.heartbeat.incarnation(), catalog.catalogId(), stations);
        sender.isAwaitingCatalog = false;
        lastProgressNs = loop.getMonotonicTimeNs();
        resendUncommitted(sender, streams.applyCatalog(previous, cluster, window.drainForResend()));
    }

    private void resendUncommitted(Leader target, List<List<StationReport>> uncommitted) {
        setupReporter.sendSetups(target.connection, target.heartbeat.incarnation(), window.getNextBatchId());
        alarms.requestReport();
        barriers.unassignBatches();
        streams.resendLinksAndWatermarks();
        sendBatch(target, List.of(), true, streams.drainChangedLinks());
        Stream.concat(reportLog.drainRecoveredBatches(cluster.catalogId()).stream(), uncommitted.stream())
                .filter(reports -> !reports.isEmpty())
                .forEach(reports -> sendBatch(target, reports, false, List.of()));
        if (!reportLog.isEmpty()) {
            runAfterCommit(REPORT_LOG_KEY, reportLog::deleteFiles);
        }
        flushStreams(target);
    }

    private void saveUncommittedReports() {
        if (loop.getMonotonicTimeNs() - lastProgressNs < SAVE_INTERVAL_NS) {
            return;
        }
        List<StationReport> reports = Stream.concat(window.copyNewEvents(), streams.copyUnsentEvents())
                .toList();
        if (!reports.isEmpty()) {
            reportLog.saveReports(cluster.catalogId(), reports);
            runAfterCommit(REPORT_LOG_KEY, reportLog::deleteFiles);
        }
    }

    private void flushIfDue() {
        long nowNs = loop.getMonotonicTimeNs();
        if (nowNs - lastTimerNs > LEADERLESS_TIMEOUT_NS) {
            lastResumeNs = nowNs;
        }
        lastTimerNs = nowNs;
        if (leader != null
                && !leader.isAwaitingCatalog
                && (streams.hasUrgentReports()
                        || barriers.hasUnassignedBarrier()
                        || nowNs - lastFlushNs >= WATERMARK_BATCH_INTERVAL_NS)) {
            flushStreams(leader);
        }
    }

    private void flushStreams(Leader target) {
        lastFlushNs = loop.getMonotonicTimeNs();
        GatewayToReplica.AlarmReport alarmReport = alarms.pollReport();
        if (alarmReport != null) {
            target.connection.sendMessage(alarmReport);
        }
        boolean hasMore = true;
        while (hasMore && !window.isFull()) {
            List<StationReport> reports =
                    streams.drainReports(cluster, target.clock, MAX_BATCH_ITEMS, MAX_BATCH_REPORTS);
            List<LinkState> links = streams.drainChangedLinks();
            hasMore = reports.size() >= MAX_BATCH_REPORTS || BatchWindow.countItems(reports) >= MAX_BATCH_ITEMS;
            boolean hasBarrier = !hasMore && barriers.hasUnassignedBarrier();
            if (hasBarrier) {
                barriers.assignBatch(window.getNextBatchId());
            }
            if (hasBarrier || !reports.isEmpty() || !links.isEmpty()) {
                sendBatch(target, reports, false, links);
            }
        }
    }

    private void sendBatch(Leader target, List<StationReport> reports, boolean hasAllLinks, List<LinkState> links) {
        long batchId = window.addBatch(reports);
        metrics.batches().increment();
        target.connection.sendMessage(
                new ReportBatch(target.clock.getTerm(), cluster.catalogId(), batchId, reports, hasAllLinks, links));
    }

    private void checkConnections() {
        metrics.uncommittedBatches().set(window.getBatchCount());
        long nowNs = loop.getMonotonicTimeNs();
        boolean isLeaderBuildingCatalog =
                leader != null && leader.isAwaitingCatalog && nowNs - leader.lastHeartbeatNs <= PROGRESS_TIMEOUT_NS;
        // During an election, a connection that answers keep-alives is about to be needed.
        if (leader != null
                && nowNs - lastProgressNs > (isLeaderBuildingCatalog ? CATALOG_TIMEOUT_NS : PROGRESS_TIMEOUT_NS)) {
            lastProgressNs = nowNs;
            replicas.forEach(replica -> replica.close("the leader made no progress within the timeout"));
        } else {
            replicas.forEach(ReplicaConnection::sendKeepAlive);
            replicas.stream()
                    .filter(replica -> leader == null || !leader.connection.equals(replica))
                    .forEach(ReplicaConnection::checkIdleTimeout);
        }
    }
}
