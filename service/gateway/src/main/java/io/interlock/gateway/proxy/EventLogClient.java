package io.interlock.gateway.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.EventLog;
import io.interlock.protocol.gateway.EventLogSender;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Sends the event logs of this gateway's proxies to each leader, and keeps copies of those that other gateways write. The
 * package-private methods are thread-safe, and their listeners run on another thread.
 */
public final class EventLogClient implements LeaderChannel.Listener {
    private static final long CLAIM_TIMEOUT_NS = SECONDS.toNanos(2);

    /** After a longer time without a leader, the other gateway has probably relayed later events than its copy has. */
    private static final long MAX_COPY_AGE_NS = SECONDS.toNanos(5);

    /** Two gateways that start without a leader choose different generations, except with a probability of 1 in this. */
    private static final int MAX_GENERATION_STEP = 1 << 20;

    private final LeaderChannel leader;
    private final RandomGenerator random;
    private final Map<String, EventLog> logsByStation = new HashMap<>();
    private final Set<String> ownStations = new LinkedHashSet<>();
    private final Map<String, Consumer<EventLogUpdate>> claimListenersByStation = new LinkedHashMap<>();
    private final Set<String> unsentClaims = new LinkedHashSet<>();
    private final Map<String, Consumer<Boolean>> unsentListenersByStation = new LinkedHashMap<>();
    private final Map<String, Consumer<Boolean>> sentListenersByStation = new LinkedHashMap<>();
    private EventLogSender sender = new EventLogSender();
    private long lastReportId;
    private boolean isAwaitingConfirmation = true;

    /** False until a leader confirms a report, which none does below format level 4. */
    private volatile boolean isSupported;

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
            sendReport(false);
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
            sender.markChanged(station);
            unsentListenersByStation.put(station, listener);
            sendReport(false);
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
        sentListenersByStation.forEach(unsentListenersByStation::putIfAbsent);
        sentListenersByStation.clear();
        isAwaitingConfirmation = false;
        sendReport(true);
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.EventLogConfirmation confirmation
                && confirmation.reportId() == lastReportId) {
            isSupported = true;
            isAwaitingConfirmation = false;
            sentListenersByStation.forEach((station, listener) ->
                    listener.accept(!confirmation.rejectedStations().contains(station)));
            sentListenersByStation.clear();
            sendReport(false);
        } else if (message instanceof ReplicaToGateway.EventLogChanges changes) {
            changes.updates().forEach(this::applyCopyUpdate);
            changes.grantedStations().forEach(this::finishClaim);
            leader.sendToLeader(new GatewayToReplica.EventLogAcknowledgement());
        }
    }

    private void applyCopyUpdate(EventLogUpdate update) {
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

    private void sendReport(boolean isSubscription) {
        if (isAwaitingConfirmation) {
            return;
        }
        List<EventLogUpdate> updates = sender.pollUpdates(this::getLog);
        if (updates.isEmpty() && unsentClaims.isEmpty() && !isSubscription) {
            return;
        }
        for (EventLogUpdate update : updates) {
            Consumer<Boolean> listener = unsentListenersByStation.remove(update.station());
            if (listener != null) {
                sentListenersByStation.put(update.station(), listener);
            }
        }
        isAwaitingConfirmation = true;
        leader.sendToLeader(new GatewayToReplica.EventLogReport(++lastReportId, List.copyOf(unsentClaims), updates));
        unsentClaims.clear();
    }

    private EventLog getLog(String station) {
        return logsByStation.computeIfAbsent(station, EventLog::new);
    }
}
