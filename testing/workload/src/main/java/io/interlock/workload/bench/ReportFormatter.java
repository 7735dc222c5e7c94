package io.interlock.workload.bench;

import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.workload.bench.BenchReport.Latencies;
import io.interlock.workload.bench.BenchReport.Latency;
import io.interlock.workload.bench.BenchReport.Outcomes;
import io.interlock.workload.bench.BenchReport.ProcessUsage;
import io.interlock.workload.bench.BenchReport.Rates;
import io.interlock.workload.bench.BenchReport.Safety;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Renders a {@link BenchReport} as text. */
public final class ReportFormatter {
    private final Formatter output = new Formatter(Locale.ROOT);

    private ReportFormatter() {}

    public static String formatReport(BenchReport report) {
        ReportFormatter formatter = new ReportFormatter();
        formatter.appendLoad(report);
        formatter.appendLatencies(report.latency());
        formatter.appendOutcomes(report.outcomes(), report.outstandingPermitCount());
        formatter.appendProcesses(report.processes());
        formatter.appendSafety(report.safety());
        return formatter.output.toString();
    }

    private void appendLoad(BenchReport report) {
        BenchSettings settings = report.settings();
        output.format(
                "%,d stations, %d operators, %d s%n",
                report.stationCount(), settings.workload().operatorCount(), settings.durationSeconds());
        GridSummary grid = report.gridAfterScenarios();
        if (grid != null) {
            output.format(
                    "After %s: %d islands, %,d of %,d loads dead%n",
                    settings.scenarios(), grid.islandCount(), grid.deadLoadCount(), grid.loadCount());
        }
        Rates rates = report.rates();
        output.format(
                "Each second: %,.1f commands, %,.1f decisions, %,.1f device movements, %,.0f updates%n",
                rates.commands(), rates.decisions(), rates.deviceMovements(), rates.updates());
    }

    private void appendLatencies(Latencies latencies) {
        output.format(
                "%n%-14s %9s %9s %9s %9s %9s %8s %7s%n",
                "Latency (ms)", "count", "p50", "p99", "p99.9", "max", "> 250", "failed");
        appendLatency("request", latencies.request());
        appendLatency("dispatch", latencies.dispatch());
        appendLatency("empty entry", latencies.emptyEntry());
        appendLatency("cancellation", latencies.cancellation());
        appendLatency("held permit", latencies.heldPermit());
        appendLatency("warm-up", latencies.warmUp());
        output.format("First command: %.1f ms%n", latencies.firstCommandMs());
        output.format("Longest gap without an answer: %.1f ms%n", latencies.longestGapMs());
    }

    private void appendLatency(String label, Latency latency) {
        if (latency.count() > 0) {
            output.format(
                    "  %-12s %,9d %9.2f %9.2f %9.2f %9.2f %,8d %,7d%n",
                    label,
                    latency.count(),
                    latency.p50Ms(),
                    latency.p99Ms(),
                    latency.p999Ms(),
                    latency.maxMs(),
                    latency.over250MsCount(),
                    latency.failureCount());
        }
    }

    private void appendOutcomes(Outcomes outcomes, int outstandingPermitCount) {
        output.format(
                "%nCommands: %,d permitted, %,d refused; %,d were for the ten busiest stations%n",
                outcomes.permittedCount(), outcomes.refusedCount(), outcomes.commandCountOfTenBusiestStations());
        appendCounts(outcomes.refusalsByReason());
        output.format(
                "Permits: %,d dispatched, %,d voided, %,d outstanding at the end%n",
                outcomes.dispatchedCount(), outcomes.voidedCount(), outstandingPermitCount);
        appendCounts(outcomes.voidedPermitsByReason());
        if (!outcomes.failuresByStatus().isEmpty()) {
            output.format("Failed requests by HTTP status%n");
            appendCounts(outcomes.failuresByStatus());
        }
    }

    private void appendCounts(Map<String, Long> counts) {
        counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .forEach(entry -> output.format("  %-26s %,9d%n", entry.getKey(), entry.getValue()));
    }

    private void appendProcesses(List<ProcessUsage> processes) {
        if (!processes.isEmpty()) {
            output.format("%n%-14s %13s %9s %7s%n", "Process", "resident MiB", "peak MiB", "cores");
        }
        for (ProcessUsage process : processes) {
            output.format(
                    "  %-12s %,13d %,9d %7.2f%n",
                    process.id(), process.residentMiB(), process.peakResidentMiB(), process.cores());
        }
    }

    private void appendSafety(Safety safety) {
        output.format(
                "%nVerification mismatches: %,d (%d replicas responded)%n",
                safety.verificationMismatchCount(), safety.respondingReplicaCount());
        output.format("Accidents: %,d%n", safety.accidentCount());
        for (Accident accident : safety.latestAccidents()) {
            output.format("  %s at %s (permit %s)%n", accident.kind(), accident.device(), accident.permitId());
        }
    }
}
