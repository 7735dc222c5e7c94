package io.interlock.gateway.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.gateway.uplink.GatewayChannel;
import io.interlock.gateway.uplink.LeaderChannel;
import io.interlock.protocol.gateway.EventLog;
import io.interlock.protocol.gateway.EventLogSender;
import io.interlock.protocol.gateway.EventLogUpdate;
import io.interlock.protocol.gateway.GatewayToGateway;
import io.interlock.protocol.gateway.PeerStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the event logs to the other gateways while either end has no leader, or the leader is too slow. Use it on the uplink's event loop. */
final class PeerEventLogs implements GatewayChannel.Listener {
    /** A report is lost with its connection, so all logs are then sent again. */
    private static final long RECEIPT_TIMEOUT_NS = SECONDS.toNanos(2);

    private final GatewayChannel channel;
    private final LeaderChannel leader;
    private final LocalLogs logs;
    private final Map<String, Peer> peersByGateway = new TreeMap<>();

    /** By station, the listener of the latest update. */
    private final Map<String, Consumer<Boolean>> listenersByStation = new HashMap<>();

    private long lastReportId;
    private @Nullable Long lastAnnouncementNs;

    /** The logs of this gateway. */
    interface LocalLogs {
        EventLog getLog(String station);

        /** Returns the stations whose log a process without any should get. */
        List<String> listSharedStations();

        /** Returns false if the generation of {@code update} is replaced, or this gateway has claimed it. */
        boolean applyPeerUpdate(EventLogUpdate update);
    }

    private static final class Peer {
        final long instanceId;
        boolean hasAllLogs;
        boolean isLeaderless;
        final EventLogSender sender = new EventLogSender(/* splitsLargeUpdates= */ true);

        @Nullable
        SentReport unconfirmedReport;

        Peer(long instanceId) {
            this.instanceId = instanceId;
        }
    }

    private record SentReport(long id, long timeNs, Map<String, Consumer<Boolean>> listenersByStation) {}

    PeerEventLogs(GatewayChannel channel, LeaderChannel leader, LocalLogs logs) {
        this.channel = channel;
        this.leader = leader;
        this.logs = logs;
    }

    /** Passes true to {@code listener} if another gateway stores the current log of {@code station}. If both have a leader, it is sent only if {@code isUrgent}. */
    void submitLog(String station, Consumer<Boolean> listener, boolean isUrgent) {
        listenersByStation.put(station, listener);
        peersByGateway.forEach((gateway, peer) -> {
            if (isUrgent || leader.isLeaderless() || peer.isLeaderless) {
                peer.sender.markChanged(station);
                sendReport(gateway, peer);
            } else {
                peer.hasAllLogs = false;
            }
        });
    }

    /** Call it when this gateway no longer writes the log of {@code station}. */
    void cancelLog(String station) {
        Consumer<Boolean> listener = listenersByStation.remove(station);
        if (listener != null) {
            listener.accept(false);
        }
        peersByGateway.values().forEach(peer -> peer.sender.discardChanges(station));
    }

    /** Returns the time since another gateway's last announcement while either end had no leader, so that it sends its logs here, or {@link Long#MAX_VALUE}. */
    long getSilenceNs() {
        return lastAnnouncementNs == null ? Long.MAX_VALUE : leader.getLoop().getMonotonicTimeNs() - lastAnnouncementNs;
    }

    @Override
    public void onPeerMessage(String gateway, GatewayToGateway message) {
        switch (message) {
            case PeerStatus ignored -> {}
            case GatewayToGateway.Announcement announcement -> applyAnnouncement(gateway, announcement);
            case GatewayToGateway.EventLogCopies copies -> applyCopies(gateway, copies);
            case GatewayToGateway.EventLogReceipt receipt -> applyReceipt(gateway, receipt);
        }
    }

    private void applyAnnouncement(String gateway, GatewayToGateway.Announcement announcement) {
        long nowNs = leader.getLoop().getMonotonicTimeNs();
        boolean needsAllLogs = announcement.isLeaderless() || leader.isLeaderless();
        if (needsAllLogs) {
            lastAnnouncementNs = nowNs;
        }
        Peer peer = peersByGateway.get(gateway);
        if (peer == null
                || peer.instanceId != announcement.instanceId()
                || (peer.unconfirmedReport != null && nowNs - peer.unconfirmedReport.timeNs() > RECEIPT_TIMEOUT_NS)) {
            peer = new Peer(announcement.instanceId());
            peersByGateway.put(gateway, peer);
        }
        peer.isLeaderless = announcement.isLeaderless();
        if (needsAllLogs && !peer.hasAllLogs) {
            logs.listSharedStations().forEach(peer.sender::markChanged);
            sendReport(gateway, peer);
        }
        peer.hasAllLogs = needsAllLogs;
    }

    private void applyCopies(String gateway, GatewayToGateway.EventLogCopies copies) {
        if (copies.receiverInstanceId() != channel.getInstanceId()) {
            return;
        }
        List<String> rejectedStations = new ArrayList<>();
        for (EventLogUpdate update : copies.updates()) {
            if (!logs.applyPeerUpdate(update)) {
                rejectedStations.add(update.station());
            }
        }
        channel.sendMessage(gateway, new GatewayToGateway.EventLogReceipt(copies.reportId(), rejectedStations));
    }

    private void applyReceipt(String gateway, GatewayToGateway.EventLogReceipt receipt) {
        Peer peer = peersByGateway.get(gateway);
        SentReport report = peer == null ? null : peer.unconfirmedReport;
        if (peer == null || report == null || report.id() != receipt.reportId()) {
            return;
        }
        peer.unconfirmedReport = null;
        receipt.rejectedStations().forEach(peer.sender::resetCursor);
        report.listenersByStation().forEach((station, listener) -> {
            if (!receipt.rejectedStations().contains(station)) {
                listener.accept(true);
            }
        });
        sendReport(gateway, peer);
    }

    private void sendReport(String gateway, Peer peer) {
        if (peer.unconfirmedReport != null || !peer.sender.hasUnsentChanges()) {
            return;
        }
        List<EventLogUpdate> updates = peer.sender.pollUpdates(logs::getLog);
        Map<String, Consumer<Boolean>> listeners = new LinkedHashMap<>();
        updates.stream()
                .map(EventLogUpdate::station)
                .filter(station -> !peer.sender.hasUnsentChanges(station))
                .forEach(station -> listeners.computeIfAbsent(station, listenersByStation::get));
        peer.unconfirmedReport = new SentReport(++lastReportId, leader.getLoop().getMonotonicTimeNs(), listeners);
        channel.sendMessage(gateway, new GatewayToGateway.EventLogCopies(peer.instanceId, lastReportId, updates));
    }
}
