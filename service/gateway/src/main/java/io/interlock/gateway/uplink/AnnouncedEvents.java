package io.interlock.gateway.uplink;

import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.protocol.gateway.GatewayToGateway;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The unconfirmed events of the other gateways, as they announced them while they or this one had no leader. */
final class AnnouncedEvents {
    private final Map<String, Entry> entriesByStation = new TreeMap<>();

    private record Entry(long instanceId, List<ObjectEvent> events) {}

    /** Returns the changes that {@code announcement} makes, by station. */
    Map<String, DiagnosisReporter.EventChanges> applyAnnouncement(GatewayToGateway.Announcement announcement) {
        Map<String, DiagnosisReporter.EventChanges> changesByStation = new TreeMap<>();
        Set<String> stations = new TreeSet<>(entriesByStation.keySet());
        stations.addAll(announcement.eventsByStation().keySet());
        for (String station : stations) {
            List<ObjectEvent> events = announcement.eventsByStation().getOrDefault(station, List.of());
            Entry previous = entriesByStation.get(station);
            // A restarted gateway lacks the events of its previous instance without having confirmed them.
            List<ObjectEvent> previousEvents = previous != null && previous.instanceId() == announcement.instanceId()
                    ? previous.events()
                    : List.of();
            if (!events.equals(previousEvents)) {
                entriesByStation.compute(
                        station,
                        (key, entry) -> events.isEmpty() ? null : new Entry(announcement.instanceId(), events));
                changesByStation.put(
                        station,
                        new DiagnosisReporter.EventChanges(
                                subtractEvents(events, previousEvents), subtractEvents(previousEvents, events)));
            }
        }
        return changesByStation;
    }

    void removeStation(String station) {
        entriesByStation.remove(station);
    }

    /** Makes all events of the next applied announcement of {@code instanceId} count as added. */
    void removeInstance(long instanceId) {
        entriesByStation.values().removeIf(entry -> entry.instanceId() == instanceId);
    }

    private static List<ObjectEvent> subtractEvents(List<ObjectEvent> events, List<ObjectEvent> excludedEvents) {
        Set<ObjectEvent> excluded = Set.copyOf(excludedEvents);
        return events.stream().filter(event -> !excluded.contains(event)).toList();
    }
}
