package io.interlock.gateway.uplink;

import io.interlock.core.api.telemetry.StationReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** The acknowledged reports with a movement that only the leader's memory holds, so that a new leader needs them again. */
final class UnloggedReports {
    /** Beyond it, the oldest reports are dropped. */
    private static final int MAX_ITEMS = 32_768;

    private final Deque<StationReport> reports = new ArrayDeque<>();

    /** Adds the acknowledged {@code committedReports}, and keeps only the reports that change one of {@code unloggedDevices}. */
    void updateReports(List<StationReport> committedReports, List<String> unloggedDevices) {
        if (unloggedDevices.isEmpty()) {
            reports.clear();
            return;
        }
        Set<String> devices = Set.copyOf(unloggedDevices);
        for (StationReport committed : committedReports) {
            if (committed.snapshot() != null) {
                // A leader that has read the new epoch would count the movements of the old one again.
                reports.removeIf(
                        report -> report.station().equals(committed.station()) && report.epoch() != committed.epoch());
            }
            reports.add(committed);
        }
        reports.removeIf(report -> report.changes().stream().noneMatch(change -> devices.contains(change.point())));
        int itemCount = reports.stream().mapToInt(BatchWindow::countItems).sum();
        while (itemCount > MAX_ITEMS) {
            itemCount -= BatchWindow.countItems(reports.removeFirst());
        }
    }

    /** Removes and returns all reports, oldest first. */
    List<StationReport> drainReports() {
        List<StationReport> drained = List.copyOf(reports);
        reports.clear();
        return drained;
    }
}
