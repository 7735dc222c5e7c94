package io.interlock.gateway.uplink;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.gateway.metrics.GatewayMetrics;
import io.interlock.gateway.stream.CatalogUpdate;
import io.interlock.gateway.stream.ChangeStream;
import io.interlock.gateway.stream.ClusterView;
import io.interlock.gateway.stream.LogClock;
import io.interlock.gateway.stream.StreamQueue;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The one stream of each station that this gateway reports, and the link changes that are still to be reported. */
final class ActiveStreams {
    private final StreamQueue queue;
    private final GatewayMetrics metrics;
    private final Map<String, ChangeStream> streamsByStation = new LinkedHashMap<>();
    private final Map<String, LinkState> changedLinks = new LinkedHashMap<>();
    private final Map<String, List<StationReport>> convertedReportsByStation = new LinkedHashMap<>();
    private final Set<String> standbyStations = new LinkedHashSet<>();

    ActiveStreams(StreamQueue queue, GatewayMetrics metrics) {
        this.queue = queue;
        this.metrics = metrics;
    }

    boolean hasUrgentReports() {
        return queue.hasUrgentStream();
    }

    /** Drains queued streams until the reports reach {@code maxItems} or {@code maxReports}. */
    List<StationReport> drainReports(ClusterView cluster, LogClock clock, int maxItems, int maxReports) {
        List<StationReport> reports = new ArrayList<>();
        int itemCount = 0;
        while (itemCount < maxItems && reports.size() < maxReports) {
            ChangeStream stream = queue.pollStream();
            if (stream == null) {
                break;
            }
            if (stream.tryActivate()) {
                activateStream(stream, cluster);
            }
            if (!stream.equals(streamsByStation.get(stream.getHeader().station()))) {
                continue;
            }
            int firstIndex = reports.size();
            List<StationReport> converted =
                    convertedReportsByStation.remove(stream.getHeader().station());
            if (converted != null) {
                reports.addAll(converted);
            }
            if (!stream.drainReports(clock, reports)) {
                setLinkState(stream, false);
            }
            for (StationReport report : reports.subList(firstIndex, reports.size())) {
                itemCount += BatchWindow.countItems(report);
                metrics.changes().increment(report.changes().size());
                metrics.snapshots().increment(report.snapshot() == null ? 0 : 1);
            }
        }
        return reports;
    }

    Stream<StationReport> copyUnsentEvents() {
        return streamsByStation.values().stream()
                .map(ChangeStream::copyUnsentEvents)
                .filter(Objects::nonNull);
    }

    List<LinkState> drainChangedLinks() {
        List<LinkState> links = List.copyOf(changedLinks.values());
        changedLinks.clear();
        return links;
    }

    /** Marks every link and watermark as unsent, for a leader that has not received them. */
    void resendLinksAndWatermarks() {
        standbyStations.forEach(this::reportLinkWithoutStream);
        for (ChangeStream stream : List.copyOf(streamsByStation.values())) {
            setLinkState(stream, true);
            stream.resendWatermark();
        }
    }

    /**
     * Applies the catalog of {@code cluster}, and returns the {@code uncommitted} batches less the reports of the stations
     * whose entry differs in {@code previous}. Those are converted, and sent together with the station's next snapshot.
     */
    List<List<StationReport>> applyCatalog(
            ClusterView previous, ClusterView cluster, List<List<StationReport>> uncommitted) {
        List.copyOf(streamsByStation.values()).forEach(stream -> applyCatalogEntry(stream, cluster));
        Set<String> changedStations = new HashSet<>(previous.stations().keySet());
        changedStations.removeIf(station -> Objects.equals(
                previous.stations().get(station), cluster.stations().get(station)));
        List<List<StationReport>> remaining = new ArrayList<>();
        for (List<StationReport> batch : uncommitted) {
            remaining.add(batch.stream()
                    .filter(report -> !changedStations.contains(report.station()))
                    .toList());
            batch.stream()
                    .filter(report -> changedStations.contains(report.station())
                            && streamsByStation.containsKey(report.station()))
                    .forEach(report -> convertedReportsByStation
                            .computeIfAbsent(report.station(), absent -> new ArrayList<>())
                            .add(report));
        }
        convertedReportsByStation.forEach((station, reports) -> reports.replaceAll(new CatalogUpdate(
                requireNonNull(previous.stations().get(station)),
                requireNonNull(cluster.stations().get(station)))::convertReport));
        return remaining;
    }

    void setStandby(String station, boolean isStandby) {
        if (isStandby ? standbyStations.add(station) : standbyStations.remove(station)) {
            reportLinkWithoutStream(station);
        }
    }

    void requestSnapshot(String station) {
        ChangeStream stream = streamsByStation.get(station);
        if (stream != null) {
            stream.requestSnapshot();
        }
    }

    /** Passes {@code delivery} to the station's session. Without a link it is dropped; the leader sends it again. */
    void deliverCommand(DeliverCommand delivery) {
        ChangeStream stream = streamsByStation.get(delivery.command().station());
        if (stream != null) {
            metrics.commands().increment();
            stream.getSession().deliverCommand(delivery);
        }
    }

    private void activateStream(ChangeStream stream, ClusterView cluster) {
        ChangeStream previous = streamsByStation.get(stream.getHeader().station());
        if (previous != null && !previous.getSession().equals(stream.getSession())) {
            previous.getSession().close("a newer connection of this station replaces this one");
        }
        setLinkState(stream, true);
        applyCatalogEntry(stream, cluster);
    }

    private void applyCatalogEntry(ChangeStream stream, ClusterView cluster) {
        StationPoints entry = cluster.stations().get(stream.getHeader().station());
        if (entry != null) {
            stream.applyCatalog(entry);
            return;
        }
        setLinkState(stream, false);
        stream.getSession().close("the station is no longer in the model");
        convertedReportsByStation.remove(stream.getHeader().station());
    }

    private void setLinkState(ChangeStream stream, boolean isUp) {
        String station = stream.getHeader().station();
        if (isUp) {
            streamsByStation.put(station, stream);
        } else {
            streamsByStation.remove(station);
        }
        changedLinks.put(station, new LinkState(station, isUp, false));
        reportLinkWithoutStream(station);
    }

    /** Without a stream, a link is up only if it is a standby. */
    private void reportLinkWithoutStream(String station) {
        if (!streamsByStation.containsKey(station)) {
            changedLinks.put(station, new LinkState(station, standbyStations.contains(station), false));
        }
        metrics.linkedStations().set(streamsByStation.size() + standbyStations.size());
    }
}
