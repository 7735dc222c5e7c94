package io.interlock.workload.profile;

import io.interlock.workload.profile.TimeBreakdown.Distribution;
import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Converts measurements to the parts of a {@link TimeBreakdown}. */
final class Distributions {
    private Distributions() {}

    static Histogram createHistogram() {
        return new Histogram(3);
    }

    static Distribution summarizeHistogram(Histogram durationsUs) {
        return new Distribution(
                Math.round(durationsUs.getMean()) / 1000.0,
                durationsUs.getValueAtPercentile(50) / 1000.0,
                durationsUs.getValueAtPercentile(90) / 1000.0,
                durationsUs.getValueAtPercentile(99) / 1000.0,
                durationsUs.getValueAtPercentile(99.9) / 1000.0,
                durationsUs.getMaxValue() / 1000.0);
    }

    static <V extends Comparable<V>> Map<String, V> sortByDescendingValue(Map<String, V> values) {
        Map<String, V> sorted = new LinkedHashMap<>();
        values.entrySet().stream()
                .sorted(Map.Entry.<String, V>comparingByValue().reversed())
                .forEach(entry -> sorted.put(entry.getKey(), entry.getValue()));
        return sorted;
    }
}
