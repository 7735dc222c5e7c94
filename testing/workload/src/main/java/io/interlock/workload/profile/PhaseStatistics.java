package io.interlock.workload.profile;

import io.interlock.workload.profile.TimeBreakdown.Distribution;
import io.interlock.workload.profile.TimeBreakdown.Peak;
import io.interlock.workload.profile.TimeBreakdown.Requests;
import io.interlock.workload.profile.TimeBreakdown.Slowest;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Summarizes the phases of one group of requests, in memory that does not grow with the run. */
final class PhaseStatistics {
    private static final double SLOWEST_FRACTION = 0.01;
    private static final int MAX_PEAK_COUNT = 8;
    private static final double MIN_PAUSE_FRACTION = 0.25;

    private final Histogram latenciesUs = Distributions.createHistogram();
    private final List<Histogram> phaseDurationsUs = Stream.generate(Distributions::createHistogram)
            .limit(RequestBreakdown.PHASE_NAMES.size())
            .toList();

    /** The keys are the buckets of {@link #latenciesUs}. */
    private final NavigableMap<Long, Causes> causesByLatencyUs = new TreeMap<>();

    private final Map<Long, Peak> peakBySecond = new TreeMap<>();
    private long untracedCount;

    private static final class Causes {
        final Map<String, Long> countsByLongestPhase = new HashMap<>();
        long count;
        long collectorPauseCount;
        long leaderChangeCount;

        void addCauses(Causes other) {
            other.countsByLongestPhase.forEach((phase, more) -> countsByLongestPhase.merge(phase, more, Long::sum));
            count += other.count;
            collectorPauseCount += other.collectorPauseCount;
            leaderChangeCount += other.leaderChangeCount;
        }
    }

    void recordUntracedRequest(long latencyUs) {
        latenciesUs.recordValue(latencyUs);
        untracedCount++;
    }

    void recordRequest(RequestBreakdown request) {
        long latencyUs = request.getLatencyUs();
        latenciesUs.recordValue(latencyUs);
        for (int index = 0; index < phaseDurationsUs.size(); index++) {
            phaseDurationsUs.get(index).recordValue(request.getDurationUs(index));
        }
        Causes causes =
                causesByLatencyUs.computeIfAbsent(latenciesUs.lowestEquivalentValue(latencyUs), unused -> new Causes());
        causes.countsByLongestPhase.merge(request.findLongestPhase(), 1L, Long::sum);
        causes.count++;
        causes.collectorPauseCount += request.getCollectorPauseUs() >= MIN_PAUSE_FRACTION * latencyUs ? 1 : 0;
        causes.leaderChangeCount += request.hasLeaderChange() ? 1 : 0;
    }

    /** Keeps {@code request} while it is the slowest of its second, and that second is among the slowest. */
    void recordPeak(RequestBreakdown request, long scheduledMs, String purpose) {
        double latencyMs = request.getLatencyUs() / 1000.0;
        Peak previous = peakBySecond.get(scheduledMs / 1000);
        if (previous == null || previous.latencyMs() < latencyMs) {
            peakBySecond.put(scheduledMs / 1000, new Peak(scheduledMs, purpose, latencyMs, request.listLongPhasesMs()));
        }
        if (peakBySecond.size() > MAX_PEAK_COUNT) {
            peakBySecond
                    .values()
                    .remove(Collections.min(peakBySecond.values(), Comparator.comparingDouble(Peak::latencyMs)));
        }
    }

    Requests summarizeRequests() {
        Map<String, Distribution> phases = new LinkedHashMap<>();
        for (int index = 0; index < phaseDurationsUs.size(); index++) {
            phases.put(
                    RequestBreakdown.PHASE_NAMES.get(index),
                    Distributions.summarizeHistogram(phaseDurationsUs.get(index)));
        }
        return new Requests(
                latenciesUs.getTotalCount(),
                untracedCount,
                Distributions.summarizeHistogram(latenciesUs),
                phases,
                summarizeSlowest(),
                List.copyOf(peakBySecond.values()));
    }

    private Slowest summarizeSlowest() {
        Causes slowest = new Causes();
        long minLatencyUs = 0;
        for (Map.Entry<Long, Causes> bucket : causesByLatencyUs.reversed().entrySet()) {
            if (slowest.count >= SLOWEST_FRACTION * (latenciesUs.getTotalCount() - untracedCount)) {
                break;
            }
            slowest.addCauses(bucket.getValue());
            minLatencyUs = bucket.getKey();
        }
        return new Slowest(
                slowest.count,
                minLatencyUs / 1000.0,
                Distributions.sortByDescendingValue(slowest.countsByLongestPhase),
                slowest.collectorPauseCount,
                slowest.leaderChangeCount);
    }
}
