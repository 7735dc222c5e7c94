package io.interlock.gateway.proxy;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.gateway.uplink.GatewayChannel;
import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.EventLog;
import io.interlock.protocol.gateway.EventLogSender;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Sends the event logs of this gateway's proxies to each leader, or to the other gateways without one, and keeps copies of those that other gateways write. The
 * package-private methods are thread-safe, and their listeners run on another thread.
 */
public final class EventLogClient implements LeaderChannel.Listener, PeerEventLogs.LocalLogs {
    /** A claim ends without a grant only after this long without a leader, because its generation replaces the leader's log. */
    private static final long CLAIM_TIMEOUT_NS = SECONDS.toNanos(2);

    private static final long CLAIM_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(200);

    private static final long COPY_CHECK_INTERVAL_NS = SECONDS.toNanos(1);

    /** A gateway that has announced itself within this time, while either end had no leader, has sent its logs too. */
    private static final long MAX_PEER_SILENCE_NS = SECONDS.toNanos(1);

    /** After a longer time without a source of updates, the writer may have relayed later events than a copy has. */
    private static final long MAX_COPY_AGE_NS = SECONDS.toNanos(5);

    /** Two gateways that start without a leader choose different generations, except with a probability of 1 in this. */
    private static final int MAX_GENERATION_STEP = 1 << 20;

    /** While a report is unconfirmed, the updates of this interval share the next one. */
    private static final long BATCH_DELAY_NS = MILLISECONDS.toNanos(2);

    /** Beyond either limit a report waits for a confirmation, so that event logs do not delay telemetry and commands. */
    private static final int MAX_UNCONFIRMED_REPORTS = 256;

    private static final long MAX_UNCONFIRMED_BYTES = 256 << 10;

    /** With a shorter round trip, a window of 12 frames admits 1,200 events a second. */
    private static final long SLOW_ROUND_TRIP_NS = MILLISECONDS.toNanos(10);

    private final LeaderChannel leader;
    private final PeerEventLogs peers;
    private final RandomGenerator random;
    private final Map<String, EventLog> logsByStation = new LinkedHashMap<>();
    private final Set<String> ownStations = new LinkedHashSet<>();
    private final Map<String, Consumer<EventLogUpdate>> claimListenersByStation = new LinkedHashMap<>();

    /** The copies that have had no source of updates for {@link #MAX_COPY_AGE_NS}, and no update since. */
    private final Set<String> outdatedStations = new HashSet<>();

    /** By station, the generation that this gateway has last continued, so that it takes no more of its events. */
    private final Map<String, Long> closedGenerationsByStation = new HashMap<>();

    /** The copies that may have more events than the leader's. */
    private final Set<String> peerUpdatedStations = new LinkedHashSet<>();

    /** The copies that the leader has updated since {@link #checkCopies}. */
    private final Set<String> leaderUpdatedStations = new HashSet<>();

    private final Set<String> unsentClaims = new LinkedHashSet<>();
    private final Map<String, Consumer<Boolean>> unsentListenersByStation = new LinkedHashMap<>();
    private final SequencedMap<Long, SentReport> unconfirmedReportsById = new LinkedHashMap<>();
    private EventLogSender sender = new EventLogSender(/* splitsLargeUpdates= */ false);

    private long lastReportId;
    private long lastRoundTripNs;
    private boolean isSubscribed;
    private boolean isCopyCheckScheduled;
    private boolean isBatchScheduled;

    /** True if the last leader was at format level 4 or above. */
    private volatile boolean isSupported;

    private record SentReport(Map<String, Consumer<Boolean>> listenersByStation, long byteCount, long timeNs) {}

    public EventLogClient(LeaderChannel leader, GatewayChannel peerChannel, RandomGenerator random) {
        this.leader = leader;
        this.random = random;
        peers = new PeerEventLogs(peerChannel, leader, this);
        peerChannel.addListener(peers);
    }

    /** Returns true if the leader confirms no update, as below format level 4. */
    boolean isUnsupported() {
        return !isSupported && !leader.isLeaderless();
    }

    private boolean isLeaderSlow() {
        Map.Entry<Long, SentReport> oldest = unconfirmedReportsById.firstEntry();
        return lastRoundTripNs > SLOW_ROUND_TRIP_NS
                || (oldest != null
                        && leader.getLoop().getMonotonicTimeNs()
                                        - oldest.getValue().timeNs()
                                > SLOW_ROUND_TRIP_NS);
    }

    private boolean canReplicate() {
        return isSupported && !leader.isLeaderless();
    }

    /** Takes over the log of {@code station}, and passes its content with a new generation to {@code listener}. */
    void claimLog(String station, Consumer<EventLogUpdate> listener) {
        leader.getLoop().execute(() -> {
            claimListenersByStation.put(station, listener);
            if (!canReplicate()) {
                finishClaim(station);
                return;
            }
            unsentClaims.add(station);
            scheduleReport();
            checkClaim(station, listener);
        });
    }

    private void checkClaim(String station, Consumer<EventLogUpdate> listener) {
        if (!listener.equals(claimListenersByStation.get(station))) {
            return;
        }
        if (!isSupported || leader.getLeaderSilenceNs() > CLAIM_TIMEOUT_NS) {
            finishClaim(station);
        } else {
            leader.getLoop().schedule(CLAIM_CHECK_INTERVAL_NS, () -> checkClaim(station, listener));
        }
    }

    /**
     * Passes true to {@code listener} once the leader or another gateway has {@code update}, or false if another gateway has claimed the log.
     * The listener replaces one of the same station whose update is still unsent. If {@code isAcknowledgementDue} and the leader is
     * slow, the other gateways get the update directly too.
     */
    void submitUpdate(EventLogUpdate update, boolean isAcknowledgementDue, Consumer<Boolean> listener) {
        leader.getLoop().execute(() -> {
            String station = update.station();
            EventLog log = getLog(station);
            if (update.generation() < log.getGeneration()
                    || (update.generation() == log.getGeneration() && !ownStations.contains(station))) {
                listener.accept(false);
                return;
            }
            log.applyUpdate(update);
            ownStations.add(station);
            outdatedStations.remove(station);
            peers.submitLog(station, listener, isAcknowledgementDue && isLeaderSlow());
            sender.markChanged(station);
            unsentListenersByStation.put(station, listener);
            scheduleReport();
        });
    }

    /** Call it when another gateway is active. If that one writes no log, it may relay later events than the own log has. */
    void releaseLog(String station) {
        leader.getLoop().execute(() -> {
            if (ownStations.contains(station)) {
                getLog(station).discardEvents();
                stopWriting(station);
            }
        });
    }

    @Override
    public void onNewLeader() {
        isSupported = leader.canSend(GatewayToReplica.EventLogReport.class);
        sender = new EventLogSender(/* splitsLargeUpdates= */ false);
        // A writer that has restarted no longer has its logs, and may claim them from this leader.
        listSharedStations().forEach(sender::markChanged);
        unsentClaims.addAll(claimListenersByStation.keySet());
        unconfirmedReportsById
                .reversed()
                .values()
                .forEach(report -> report.listenersByStation().forEach(unsentListenersByStation::putIfAbsent));
        unconfirmedReportsById.clear();
        isSubscribed = true;
        sendReport(true);
    }

    @Override
    public List<String> listSharedStations() {
        return logsByStation.keySet().stream()
                .filter(station ->
                        ownStations.contains(station) || !(getLog(station).isEmpty() || isOutdatedRepetition(station)))
                .toList();
    }

    /** Returns true if the SCADA has been sent all events of the copy, and probably later ones, which they would revert. */
    private boolean isOutdatedRepetition(String station) {
        return outdatedStations.contains(station) && getLog(station).isTransmitted();
    }

    private void checkCopies() {
        if (Math.min(leader.getLeaderSilenceNs(), peers.getSilenceNs()) > MAX_COPY_AGE_NS) {
            logsByStation.keySet().stream()
                    .filter(station -> !ownStations.contains(station))
                    .forEach(outdatedStations::add);
        }
        sendPeerUpdates();
        leaderUpdatedStations.clear();
        leader.getLoop().schedule(COPY_CHECK_INTERVAL_NS, this::checkCopies);
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.EventLogConfirmation confirmation) {
            SentReport report = unconfirmedReportsById.remove(confirmation.reportId());
            if (report == null) {
                return;
            }

            lastRoundTripNs = leader.getLoop().getMonotonicTimeNs() - report.timeNs();
            report.listenersByStation()
                    .forEach((station, listener) ->
                            listener.accept(!confirmation.rejectedStations().contains(station)));
            scheduleReport();
        } else if (message instanceof ReplicaToGateway.EventLogChanges changes) {
            for (EventLogUpdate update : changes.updates()) {
                applyCopyUpdate(update);
                leaderUpdatedStations.add(update.station());
                if (update.lastSequence() == getLog(update.station()).getLastSequence()) {
                    peerUpdatedStations.remove(update.station());
                }
            }
            changes.grantedStations().forEach(this::finishClaim);
            leader.sendToLeader(new GatewayToReplica.EventLogAcknowledgement());
        }
    }

    @Override
    public boolean applyPeerUpdate(EventLogUpdate update) {
        if (closedGenerationsByStation.getOrDefault(update.station(), 0L) == update.generation()
                || !applyCopyUpdate(update)) {
            return false;
        }
        peerUpdatedStations.add(update.station());
        if (peers.getSilenceNs() <= MAX_PEER_SILENCE_NS) {
            sendPeerUpdates();
        }
        return true;
    }

    /** Passes on what writers that do not reach the leader have sent. */
    private void sendPeerUpdates() {
        peerUpdatedStations.removeIf(station -> {
            boolean isDue = !leaderUpdatedStations.contains(station);
            if (isDue) {
                sender.markChanged(station);
            }
            return isDue;
        });
        scheduleReport();
    }

    private boolean applyCopyUpdate(EventLogUpdate update) {
        String station = update.station();
        EventLog log = getLog(station);
        if (update.generation() <= log.getGeneration()
                && (ownStations.contains(station)
                        || (update.generation() < log.getGeneration()
                                && !log.isEmpty()
                                && !isOutdatedRepetition(station)))) {
            return false;
        }
        if (update.generation() != log.getGeneration() || ownStations.contains(station)) {
            stopWriting(station);
        }
        outdatedStations.remove(station);
        log.applyUpdate(update);
        if (!isCopyCheckScheduled) {
            isCopyCheckScheduled = true;
            checkCopies();
        }
        return true;
    }

    private void stopWriting(String station) {
        ownStations.remove(station);
        sender.discardChanges(station);
        peers.cancelLog(station);
        Consumer<Boolean> listener = unsentListenersByStation.remove(station);
        if (listener != null) {
            listener.accept(false);
        }
    }

    private void finishClaim(String station) {
        Consumer<EventLogUpdate> listener = claimListenersByStation.remove(station);
        unsentClaims.remove(station);
        if (listener == null) {
            return;
        }
        EventLog log = getLog(station);
        if (isOutdatedRepetition(station) || (leader.isLeaderless() && mayLackLaterEvents(station))) {
            log.discardEvents();
        }
        closedGenerationsByStation.put(station, log.getGeneration());
        // The log time orders the generation after those that this gateway has lost in a restart.
        long logTimeMs = requireNonNullElse(leader.toLogTimeMs(leader.getLoop().getMonotonicTimeNs()), 0L);
        long baseGeneration = Math.max(log.getGeneration(), MILLISECONDS.toSeconds(logTimeMs) * MAX_GENERATION_STEP);
        listener.accept(log.createUpdate(0).withGeneration(baseGeneration + random.nextInt(2, MAX_GENERATION_STEP)));
    }

    /** Returns true if, without a leader, another gateway may have relayed later events, which those of the log would revert. */
    private boolean mayLackLaterEvents(String station) {
        return ownStations.contains(station)
                ? peers.getSilenceNs() > MAX_PEER_SILENCE_NS
                : leader.getLeaderSilenceNs() > MAX_COPY_AGE_NS && peers.getSilenceNs() > leader.getLeaderSilenceNs();
    }

    private void scheduleReport() {
        if (unconfirmedReportsById.isEmpty()) {
            sendReport(false);
        } else if (isSupported && !isBatchScheduled) {
            isBatchScheduled = true;
            leader.getLoop().schedule(BATCH_DELAY_NS, () -> {
                isBatchScheduled = false;
                sendReport(false);
            });
        }
    }

    private void sendReport(boolean isSubscription) {
        if (!isSubscribed
                || unconfirmedReportsById.size() >= MAX_UNCONFIRMED_REPORTS
                || unconfirmedReportsById.values().stream()
                                .mapToLong(SentReport::byteCount)
                                .sum()
                        >= MAX_UNCONFIRMED_BYTES) {
            return;
        }
        List<EventLogUpdate> updates = sender.pollUpdates(this::getLog);
        if (updates.isEmpty() && unsentClaims.isEmpty() && !isSubscription) {
            return;
        }
        Map<String, Consumer<Boolean>> listenersByStation = new LinkedHashMap<>();
        for (EventLogUpdate update : updates) {
            Consumer<Boolean> listener = unsentListenersByStation.remove(update.station());
            if (listener != null) {
                listenersByStation.put(update.station(), listener);
            }
        }
        unconfirmedReportsById.put(
                ++lastReportId,
                new SentReport(
                        listenersByStation,
                        updates.stream().mapToLong(EventLogUpdate::countBytes).sum(),
                        leader.getLoop().getMonotonicTimeNs()));
        leader.sendToLeader(new GatewayToReplica.EventLogReport(
                lastReportId, List.copyOf(unsentClaims), updates, !sender.hasUnsentChanges()));
        unsentClaims.clear();
    }

    @Override
    public EventLog getLog(String station) {
        return logsByStation.computeIfAbsent(station, EventLog::new);
    }
}
