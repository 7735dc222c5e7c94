package io.interlock.gateway.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.EventLog;
import io.interlock.protocol.gateway.EventLogSender;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.Cancellable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Sends the event logs of this gateway's proxies to each leader, and keeps copies of those that other gateways write. The
 * package-private methods are thread-safe, and their listeners run on another thread.
 */
public final class EventLogClient implements LeaderChannel.Listener {
    private static final long CLAIM_TIMEOUT_NS = SECONDS.toNanos(2);

    /** A running writer has normally sent its logs to a new leader by then. */
    private static final long COPY_RESEND_DELAY_NS = SECONDS.toNanos(2);

    /** After a longer time without a leader, the other gateway has probably relayed later events than its copy has. */
    private static final long MAX_COPY_AGE_NS = SECONDS.toNanos(5);

    /** Two gateways that start without a leader choose different generations, except with a probability of 1 in this. */
    private static final int MAX_GENERATION_STEP = 1 << 20;

    /** While a report is unconfirmed, the updates of this interval share the next one. */
    private static final long BATCH_DELAY_NS = MILLISECONDS.toNanos(2);

    /** Beyond either limit a report waits for a confirmation, so that event logs do not delay telemetry and commands. */
    private static final int MAX_UNCONFIRMED_REPORTS = 256;

    private static final long MAX_UNCONFIRMED_BYTES = 256 << 10;

    private final LeaderChannel leader;
    private final RandomGenerator random;
    private final Map<String, EventLog> logsByStation = new HashMap<>();
    private final Set<String> ownStations = new LinkedHashSet<>();
    private final Map<String, Consumer<EventLogUpdate>> claimListenersByStation = new LinkedHashMap<>();

    /** The stations whose log the current leader has neither sent nor been sent. */
    private final Set<String> unsharedStations = new LinkedHashSet<>();

    private final Set<String> unsentClaims = new LinkedHashSet<>();
    private final Map<String, Consumer<Boolean>> unsentListenersByStation = new LinkedHashMap<>();
    private final SequencedMap<Long, SentReport> unconfirmedReportsById = new LinkedHashMap<>();
    private EventLogSender sender = new EventLogSender();
    private Cancellable copyResendTimer = () -> {};
    private long lastReportId;
    private boolean isSubscribed;
    private boolean isBatchScheduled;

    /** False until a leader confirms a report, which none does below format level 4. */
    private volatile boolean isSupported;

    private record SentReport(Map<String, Consumer<Boolean>> listenersByStation, long byteCount) {}

    public EventLogClient(LeaderChannel leader, RandomGenerator random) {
        this.leader = leader;
        this.random = random;
    }

    boolean canReplicate() {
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
            leader.getLoop().schedule(CLAIM_TIMEOUT_NS, () -> {
                if (listener.equals(claimListenersByStation.get(station))) {
                    finishClaim(station);
                }
            });
        });
    }

    /**
     * Passes true to {@code listener} once the leader has {@code update}, or false if another gateway has claimed the log.
     * The listener replaces one of the same station whose update is still unsent.
     */
    void submitUpdate(EventLogUpdate update, Consumer<Boolean> listener) {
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
            unsharedStations.remove(station);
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
        sender = new EventLogSender();
        ownStations.forEach(sender::markChanged);
        unsentClaims.addAll(claimListenersByStation.keySet());
        unconfirmedReportsById
                .reversed()
                .values()
                .forEach(report -> report.listenersByStation().forEach(unsentListenersByStation::putIfAbsent));
        unconfirmedReportsById.clear();
        isSubscribed = true;
        sendReport(true);
        unsharedStations.addAll(logsByStation.keySet());
        unsharedStations.removeAll(ownStations);
        copyResendTimer.cancel();
        copyResendTimer = leader.getLoop().schedule(COPY_RESEND_DELAY_NS, this::resendCopies);
    }

    /** A writer that has restarted no longer has its logs, and may claim them from this leader. */
    private void resendCopies() {
        unsharedStations.stream()
                .filter(station -> !getLog(station).isEmpty() && !claimListenersByStation.containsKey(station))
                .forEach(sender::markChanged);
        unsharedStations.clear();
        scheduleReport();
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.EventLogConfirmation confirmation) {
            SentReport report = unconfirmedReportsById.remove(confirmation.reportId());
            if (report == null) {
                return;
            }
            isSupported = true;
            report.listenersByStation()
                    .forEach((station, listener) ->
                            listener.accept(!confirmation.rejectedStations().contains(station)));
            scheduleReport();
        } else if (message instanceof ReplicaToGateway.EventLogChanges changes) {
            changes.updates().forEach(this::applyCopyUpdate);
            changes.grantedStations().forEach(this::finishClaim);
            leader.sendToLeader(new GatewayToReplica.EventLogAcknowledgement());
        }
    }

    private void applyCopyUpdate(EventLogUpdate update) {
        unsharedStations.remove(update.station());
        EventLog log = getLog(update.station());
        if (update.generation() > log.getGeneration() || !ownStations.contains(update.station())) {
            stopWriting(update.station());
            log.applyUpdate(update);
        }
    }

    private void stopWriting(String station) {
        ownStations.remove(station);
        sender.discardChanges(station);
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
        // Without a leader, nothing shows whether the other gateway has relayed later events, which these would revert.
        if (leader.isLeaderless() && (ownStations.contains(station) || leader.getLeaderSilenceNs() > MAX_COPY_AGE_NS)) {
            log.discardEvents();
        }

        listener.accept(
                log.createUpdate(0).withGeneration(log.getGeneration() + random.nextInt(2, MAX_GENERATION_STEP)));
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
                        updates.stream().mapToLong(EventLogUpdate::countBytes).sum()));
        leader.sendToLeader(new GatewayToReplica.EventLogReport(lastReportId, List.copyOf(unsentClaims), updates));
        unsentClaims.clear();
    }

    private EventLog getLog(String station) {
        return logsByStation.computeIfAbsent(station, EventLog::new);
    }
}
