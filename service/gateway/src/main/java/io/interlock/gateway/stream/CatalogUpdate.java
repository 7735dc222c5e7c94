package io.interlock.gateway.stream;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.core.api.telemetry.StationReport.Snapshot;
import io.interlock.protocol.gateway.ReplicaToGateway.SensorThreshold;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import java.util.HashSet;
import java.util.Set;

/** A change of one station's catalog entry. It retains the values of the points whose kind and threshold stay the same. */
public final class CatalogUpdate {
    private final Set<String> retainedPoints;

    public CatalogUpdate(StationPoints previous, StationPoints next) {
        retainedPoints = new HashSet<>(previous.switches());
        retainedPoints.retainAll(Set.copyOf(next.switches()));
        previous.sensors().stream()
                .filter(Set.copyOf(next.sensors())::contains)
                .map(SensorThreshold::sensor)
                .forEach(retainedPoints::add);
    }

    boolean retainsPoint(String point) {
        return retainedPoints.contains(point);
    }

    /** Returns {@code report} with only the retained points. A snapshot must follow it in the same batch. */
    public StationReport convertReport(StationReport report) {
        Snapshot snapshot = report.snapshot();
        return new StationReport(
                report.station(),
                report.epoch(),
                report.fromSequence(),
                report.toSequence(),
                snapshot == null
                        ? null
                        : new Snapshot(
                                snapshot.readings().stream()
                                        .filter(reading -> retainsPoint(reading.point()))
                                        .toList(),
                                snapshot.incarnation(),
                                snapshot.pendingDevices(),
                                snapshot.maxCommandDelayMs()),
                report.changes().stream()
                        .filter(change -> retainsPoint(change.point()))
                        .toList(),
                report.commands(),
                report.watermark());
    }
}
