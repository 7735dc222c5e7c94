package io.interlock.workload.profile;

import io.interlock.workload.profile.TimeBreakdown.Distribution;
import io.interlock.workload.profile.TimeBreakdown.Limit;
import io.interlock.workload.profile.TimeBreakdown.ReplicaUsage;
import io.interlock.workload.profile.TimeBreakdown.Requests;
import io.interlock.workload.profile.TimeBreakdown.Slowest;
import io.interlock.workload.profile.TimeBreakdown.StateThreadUsage;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Renders a {@link TimeBreakdown} as text. */
public final class BreakdownFormatter {
    private static final int MAX_LISTED_COUNT = 6;

    private final Formatter output = new Formatter(Locale.ROOT);

    private BreakdownFormatter() {}

    public static String formatBreakdown(TimeBreakdown breakdown) {
        BreakdownFormatter formatter = new BreakdownFormatter();
        formatter.appendLimit(breakdown.limit());
        formatter.appendRequests("Operators (ms)", breakdown.operators(), breakdown.limit());
        formatter.appendRequests("Bursts (ms)", breakdown.bursts(), breakdown.limit());
        formatter.appendReplicas(breakdown.replicas());
        return formatter.output.toString();
    }

    private void appendLimit(Limit limit) {
        output.format(
                "%nWhere the time goes%nLimit: %.2f ms = %.2f for the client's round trip + %.2f between replicas + %.2f for a sync%n",
                limit.sumMs(), limit.clientRoundTripMs(), limit.peerRoundTripMs(), limit.syncMs());
        output.format(
                "Empty entry without load: p50 %.2f ms, p99 %.2f ms%n",
                limit.emptyEntry().p50Ms(), limit.emptyEntry().p99Ms());
    }

    private void appendRequests(String title, Requests requests, Limit limit) {
        if (requests.count() == 0) {
            return;
        }
        output.format("%n%-16s %8s %8s %8s %8s %8s %8s%n", title, "mean", "p50", "p90", "p99", "p99.9", "max");
        requests.phases().forEach(this::appendDistribution);
        appendDistribution("total", requests.total());
        output.format(
                "%,d answered requests, %,d without a trace. p50 is %.1f times the limit, and p99 %.1f times%n",
                requests.count(),
                requests.untracedCount(),
                requests.total().p50Ms() / limit.sumMs(),
                requests.total().p99Ms() / limit.sumMs());
        Slowest slowest = requests.slowest();
        output.format(
                "The slowest 1%%: %,d requests from %.1f ms; %,d in collector pauses, %,d during a leader change%n",
                slowest.count(), slowest.minMs(), slowest.collectorPauseCount(), slowest.leaderChangeCount());
        output.format("  Their longest phase: %s%n", formatValues(slowest.countsByLongestPhase(), "%s %,d"));
        output.format("The slowest request of each of the slowest seconds%n");
        requests.peaks()
                .forEach(peak -> output.format(
                        "  At %.2f s, %s, %.1f ms: %s%n",
                        peak.scheduledMs() / 1000.0,
                        peak.purpose(),
                        peak.latencyMs(),
                        formatValues(peak.phasesMs(), "%s %.1f")));
    }

    private void appendDistribution(String label, Distribution times) {
        output.format(
                "  %-14s %8.2f %8.2f %8.2f %8.2f %8.2f %8.2f%n",
                label, times.meanMs(), times.p50Ms(), times.p90Ms(), times.p99Ms(), times.p999Ms(), times.maxMs());
    }

    private void appendReplicas(List<ReplicaUsage> replicas) {
        for (ReplicaUsage replica : replicas) {
            output.format(
                    "%n%s, leader for %.0f%% of %.0f s: %.1f CPU s; %.2f threads wait for a core; %,d MiB resident, peak %,d%n",
                    replica.id(),
                    replica.leaderPercent(),
                    replica.seconds(),
                    replica.cpuSeconds(),
                    replica.waitingCores(),
                    replica.residentMiB(),
                    replica.peakResidentMiB());
            StateThreadUsage state = replica.stateThread();
            output.format(
                    "  State thread: computing %.1f%%, system calls %.1f%%, waiting for a core %.1f%%, otherwise idle or blocked; %,d KiB of disk I/O%n",
                    state.computingPercent(), state.kernelPercent(), state.runQueuePercent(), state.diskKiB());
            output.format(
                    "  Log on disk %.1f%% (p50 %.2f ms, max %.1f); collector pauses %.1f%% (max %.0f ms)%n",
                    replica.logWritePercent(),
                    replica.logWrite().p50Ms(),
                    replica.logWrite().maxMs(),
                    replica.collectorPausePercent(),
                    replica.longestCollectorPauseMs());
            output.format("  Cores: %s%n", formatValues(replica.coresByThread(), "%s %.2f"));
        }
    }

    private static String formatValues(Map<String, ?> values, String format) {
        return values.entrySet().stream()
                .limit(MAX_LISTED_COUNT)
                .map(entry -> String.format(Locale.ROOT, format, entry.getKey(), entry.getValue()))
                .collect(Collectors.joining(", "));
    }
}
