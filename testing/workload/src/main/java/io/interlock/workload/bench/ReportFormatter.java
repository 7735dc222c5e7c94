package io.interlock.workload.bench;

import io.interlock.protocol.simulator.ControlMessages.Accident;
import io.interlock.protocol.simulator.ControlMessages.GridSummary;
import io.interlock.protocol.simulator.ControlMessages.Trip;
import io.interlock.workload.bench.BenchReport.Consoles;
import io.interlock.workload.bench.BenchReport.Episode;
import io.interlock.workload.bench.BenchReport.Latencies;
import io.interlock.workload.bench.BenchReport.Latency;
import io.interlock.workload.bench.BenchReport.Outcomes;
import io.interlock.workload.bench.BenchReport.ProcessUsage;
import io.interlock.workload.bench.BenchReport.Rates;
import io.interlock.workload.bench.BenchReport.Safety;
import io.interlock.workload.operator.RestorationSettings;
import io.interlock.workload.profile.BreakdownFormatter;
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
        formatter.appendEpisodes(report.episodes());
        if (report.consoles() != null) {
            formatter.appendConsoles(report.consoles());
        }
        formatter.appendOutcomes(report.outcomes(), report.outstandingPermitCount());
        formatter.appendOpenings(report.emergencyOpenings());
        formatter.appendReplicaLoad(report.replicaLoad());
        formatter.appendProcesses(report.processes());
        if (report.timeBreakdown() != null) {
            formatter.output.format("%s", BreakdownFormatter.formatBreakdown(report.timeBreakdown()));
        }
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
        RestorationSettings restoration = settings.restoration();
        if (restoration != null) {
            output.format(
                    "Restoration: %d%% of the stations silent, %,d holds, %,d tags%n",
                    restoration.silentPercent(), restoration.holdCount(), restoration.tagCount());
        }
        Rates rates = report.rates();
        output.format(
                "Each second: %,.1f commands, %,.1f decisions, %,.1f device movements, %,.0f updates%n",
                rates.commands(), rates.decisions(), rates.deviceMovements(), rates.updates());
    }

    private void appendLatencies(Latencies latencies) {
        appendLatencyHeader("Latency (ms)");
        appendLatency("request", latencies.request());
        appendLatency("dispatch", latencies.dispatch());
        appendLatency("empty entry", latencies.emptyEntry());
        appendLatency("cancellation", latencies.cancellation());
        appendLatency("held permit", latencies.heldPermit());
        appendLatency("emergency", latencies.emergencyOpening());
        appendLatency("override", latencies.override());
        appendLatency("tag", latencies.tag());
        appendLatency("reclosing", latencies.reclosing());
        appendLatency("all", latencies.all());
        appendLatency("burst", latencies.burst());
        appendLatency("burst cancellation", latencies.burstCancellation());
        appendLatency("warm-up", latencies.warmUp());
        if (latencies.emptyEntry().count() > 0) {
            output.format(
                    "p99 of all, relative to an empty entry: %.2f%n",
                    latencies.all().p99Ms() / latencies.emptyEntry().p99Ms());
        }
        output.format("First command: %.1f ms%n", latencies.firstCommandMs());
        output.format("Longest gap without an answer: %.1f ms%n", latencies.longestGapMs());
    }

    private void appendEpisodes(List<Episode> episodes) {
        if (!episodes.isEmpty()) {
            appendLatencyHeader("Operators during");
        }
        for (Episode episode : episodes) {
            String name = episode.name() + (episode.replicaId() == null ? "" : " " + episode.replicaId());
            appendLatency(name + " at " + episode.startMs() / 1000 + " s", episode.latency());
        }
        for (Episode episode : episodes) {
            if (episode.name().startsWith("model")) {
                output.format(
                        "The %s took %,d ms%s%n",
                        episode.name(),
                        episode.durationMs(),
                        episode.error() == null ? "" : ", and failed: " + episode.error());
            } else if (episode.error() != null) {
                output.format("The event \"%s\" failed: %s%n", episode.name(), episode.error());
            }
        }
    }

    private void appendConsoles(Consoles consoles) {
        appendLatencyHeader(consoles.count() + " consoles");
        consoles.reads().forEach(this::appendLatency);
        appendCounts(consoles.failuresByStatus());
        output.format(
                "Event streams: %.1f MB, %,d refused or interrupted, silent for up to %,d ms%n",
                consoles.streamBytes() / 1e6, consoles.streamFailureCount(), consoles.longestStreamSilenceMs());
    }

    private void appendLatencyHeader(String title) {
        output.format(
                "%n%-26s %9s %9s %9s %9s %9s %8s %7s %9s %7s%n",
                title, "count", "p50", "p99", "p99.9", "max", "> 250", "failed", "undecided", "missed");
    }

    private void appendLatency(String label, Latency latency) {
        if (latency.count() > 0) {
            output.format(
                    "  %-24s %,9d %9.2f %9.2f %9.2f %9.2f %,8d %,7d %,9d %,7d%n",
                    label,
                    latency.count(),
                    latency.p50Ms(),
                    latency.p99Ms(),
                    latency.p999Ms(),
                    latency.maxMs(),
                    latency.over250MsCount(),
                    latency.failureCount(),
                    latency.undecidedCount(),
                    latency.missCount());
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
        long dispatchCount = outcomes.dispatchedCount() + outcomes.voidedCount();
        Map<String, Long> voided = outcomes.voidedPermitsByReason();
        appendShare("Dispatches of preempted permits", voided.getOrDefault("PERMIT_PREEMPTED", 0L), dispatchCount);
        appendShare("Dispatches after a section changed", voided.getOrDefault("SECTION_CHANGED", 0L), dispatchCount);
        appendShare("Undecided refusals", outcomes.undecidedCount(), outcomes.decisionCount());
        if (!outcomes.burstOutcomes().isEmpty()) {
            output.format("Commands of bursts%n");
            appendCounts(outcomes.burstOutcomes());
        }
        if (!outcomes.failuresByStatus().isEmpty()) {
            output.format("Failed or rejected requests by HTTP status%n");
            appendCounts(outcomes.failuresByStatus());
        }
    }

    private void appendOpenings(BenchReport.Openings openings) {
        if (openings.count() > 0) {
            output.format(
                    "%nEmergency openings: %,d requested, %,d dispatched, %,d of them with an override%n",
                    openings.count(), openings.dispatchedCount(), openings.overriddenCount());
            appendShare("Blocked openings", openings.blockedCount(), openings.count());
            appendCounts(openings.blockedByReason());
            output.format(
                    "Longest time that an opening stayed blocked: %.1f s%n", openings.longestBlockedMs() / 1000.0);
        }
    }

    private void appendReplicaLoad(BenchReport.ReplicaLoad load) {
        output.format(
                "%nOutstanding permits: mean %,.0f, max %,d. Stations that were not fresh: mean %,.0f%n",
                load.meanPermitCount(), load.maxPermitCount(), load.meanStaleStationCount());
        output.format(
                "Elections: %,d%s%n",
                load.electionCount(), load.electionCountsByCause().isEmpty() ? "" : " " + load.electionCountsByCause());
        if (load.longestRequestMs() != null) {
            output.format("Longest request on the state thread, warm-up included: %.1f ms%n", load.longestRequestMs());
        }
    }

    private void appendShare(String label, long count, long totalCount) {
        output.format("%s: %,d of %,d (%.2f%%)%n", label, count, totalCount, 100.0 * count / Math.max(1, totalCount));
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
        output.format("Further accidents that a trip after the dispatch caused: %,d%n", safety.tripAccidentCount());
        safety.latestAccidents().forEach(this::appendAccident);
    }

    private void appendAccident(Accident accident) {
        output.format("  %s at %s (permit %s)", accident.kind(), accident.device(), accident.permitId());
        Trip trip = accident.cause();
        if (trip != null) {
            output.format(
                    ": %s %s %,d ms %s the command arrived",
                    trip.device(),
                    trip.closed() ? "reclosed" : "tripped",
                    Math.abs(trip.delayMs()),
                    accident.isCausedByLaterTrip() ? "after" : "before");
        }
        output.format("%n");
    }
}
