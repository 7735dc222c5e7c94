package io.interlock.gateway.uplink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.protocol.gateway.GatewayToGateway;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports link problems to the leader, and exchanges unconfirmed events with other gateways through it or without it. Thread-safe. */
public final class DiagnosisReporter implements LeaderChannel.Listener {
    /** Limits the log entries that unstable links cause. */
    private static final long PROBLEM_REPORT_DELAY_NS = MILLISECONDS.toNanos(500);

    private final LeaderChannel leader;
    private final Map<String, String> problemsByStation = new TreeMap<>();
    private final Map<String, String> proxyProblemsByStation = new TreeMap<>();
    private final Map<String, StationEvents> eventsByStation = new TreeMap<>();
    private final Map<String, Consumer<ReplicaToGateway.UnconfirmedEvents>> eventListenersByStation =
            new ConcurrentHashMap<>();
    private final Map<String, Consumer<EventChanges>> announcementListenersByStation = new ConcurrentHashMap<>();
    private final Map<String, List<ObjectEvent>> undatedEventsByStation = new TreeMap<>();
    private final AnnouncedEvents announcedEvents = new AnnouncedEvents();
    private final AnnouncementContinuity continuity = new AnnouncementContinuity();
    private boolean isProblemReportScheduled;

    /** How the unconfirmed events of another gateway have changed while it or this one has no leader. */
    public record EventChanges(List<ObjectEvent> addedEvents, List<ObjectEvent> removedEvents) {}

    private record StationEvents(
            List<ObjectEvent> events, @Nullable Long activeAtNs) {}

    public DiagnosisReporter(LeaderChannel leader, GatewayChannel peers) {
        this.leader = leader;
        peers.setEventSupplier(this::getEventsByStation);
        peers.addListener((gateway, message) -> {
            if (message instanceof GatewayToGateway.Announcement announcement) {
                receiveAnnouncement(gateway, announcement);
            }
        });
    }

    public void addAnnouncementListener(String station, Consumer<EventChanges> listener) {
        announcementListenersByStation.put(station, listener);
    }

    public void addEventListener(String station, Consumer<ReplicaToGateway.UnconfirmedEvents> listener) {
        eventListenersByStation.put(station, listener);
    }

    public void reportProblem(String station, @Nullable String problem) {
        leader.getLoop().execute(() -> setProblem(problemsByStation, station, problem));
    }

    /** Sets why commands of the station's SCADA get no decision, which is shown after any problem of the link. */
    public void reportProxyProblem(String station, @Nullable String problem) {
        leader.getLoop().execute(() -> setProblem(proxyProblemsByStation, station, problem));
    }

    /** {@code activeAtNs} is when a single active connection sent its last answered request, and null for other stations. */
    public void reportUnconfirmedEvents(
            String station, List<ObjectEvent> events, boolean mustBeLogged, @Nullable Long activeAtNs) {
        leader.getLoop().execute(() -> {
            StationEvents report = new StationEvents(events, activeAtNs);
            // An empty report is not repeated to a new leader, where it could erase a later one of another gateway.
            eventsByStation.compute(station, (key, previous) -> events.isEmpty() ? null : report);
            sendEvents(station, report, mustBeLogged);
        });
    }

    /** Sets the announced events of {@code station} that the next leader gets, because no connection of this gateway reports them. */
    public void setUndatedEvents(String station, List<ObjectEvent> events) {
        leader.getLoop()
                .execute(() ->
                        undatedEventsByStation.compute(station, (key, previous) -> events.isEmpty() ? null : events));
    }

    /** Runs {@code task} on another thread once the reported events of {@code station} would survive this gateway. */
    public void runAfterCommit(String station, Runnable task) {
        leader.getLoop().execute(() -> leader.runAfterCommit(station, task));
    }

    public boolean isLeaderless() {
        return leader.isLeaderless();
    }

    @Override
    public void onNewLeader() {
        sendProblems();

        undatedEventsByStation.forEach(
                (station, events) -> leader.sendToLeader(new GatewayToReplica.UnconfirmedEventReport(
                        station, events, true, GatewayToReplica.UnconfirmedEventReport.UNDATED_MS)));
        eventsByStation.forEach((station, report) -> sendEvents(station, report, true));
    }

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof ReplicaToGateway.UnconfirmedEvents unconfirmed) {
            if (!unconfirmed.isReplay()) {
                eventsByStation.remove(unconfirmed.station());
                announcedEvents.removeStation(unconfirmed.station());
                undatedEventsByStation.remove(unconfirmed.station());
            }
            eventListenersByStation
                    .getOrDefault(unconfirmed.station(), events -> {})
                    .accept(unconfirmed);
        }
    }

    /** If both gateways have a leader, it orders their reports instead. */
    private void receiveAnnouncement(String gateway, GatewayToGateway.Announcement announcement) {
        // A gateway that has just resumed from a pause is leaderless too, and has not read its later events yet.
        boolean isContinuous =
                continuity.recordAnnouncement(gateway, leader.getLoop().getMonotonicTimeNs());
        if (leader.isLeaderless() || (announcement.isLeaderless() && isContinuous)) {
            announcedEvents
                    .applyAnnouncement(announcement)
                    .forEach((station, changes) -> announcementListenersByStation
                            .getOrDefault(station, ignored -> {})
                            .accept(changes));
        } else if (!announcement.isLeaderless()) {
            announcedEvents.removeInstance(announcement.instanceId());
        }
    }

    private Map<String, List<ObjectEvent>> getEventsByStation() {
        Map<String, List<ObjectEvent>> events = new TreeMap<>();
        eventsByStation.forEach((station, report) -> events.put(station, report.events()));
        return events;
    }

    private void sendEvents(String station, StationEvents report, boolean mustBeLogged) {
        leader.sendToLeader(new GatewayToReplica.UnconfirmedEventReport(
                station,
                report.events(),
                mustBeLogged,
                report.activeAtNs() == null ? null : leader.toLogTimeMs(report.activeAtNs())));
    }

    private void setProblem(Map<String, String> problems, String station, @Nullable String problem) {
        String previous = problem == null ? problems.remove(station) : problems.put(station, problem);
        if (!Objects.equals(previous, problem) && !isProblemReportScheduled) {
            isProblemReportScheduled = true;
            leader.getLoop().schedule(PROBLEM_REPORT_DELAY_NS, this::sendProblems);
        }
    }

    private void sendProblems() {
        isProblemReportScheduled = false;
        Map<String, String> problems = new TreeMap<>(problemsByStation);
        proxyProblemsByStation.forEach(
                (station, problem) -> problems.merge(station, problem, (first, second) -> first + "; " + second));
        leader.sendToLeader(new GatewayToReplica.LinkProblemReport(problems));
    }
}
