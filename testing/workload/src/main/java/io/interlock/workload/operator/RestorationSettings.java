package io.interlock.workload.operator;

import static io.interlock.core.Ranges.checkRange;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of the restoration scenario.
 *
 * @param permitCount the number of permits to keep outstanding, besides those of emergency openings and those in
 *     doubt; null for as many as the operators' work leaves
 * @param tagCount the number of DO_NOT_OPERATE tags
 */
public record RestorationSettings(
        int silentPercent, @Nullable Integer permitCount, int holdCount, int tagCount) {
    public static final RestorationSettings DEFAULT = new RestorationSettings(20, null, 500, 1000);
    public static final int MEDIAN_DISPATCH_DELAY_MS = 8000;

    /** The service's limit. */
    private static final int MAX_TAG_COUNT = 20_000;

    public RestorationSettings {
        checkRange("the percentage of silent stations", silentPercent, 0, 100);
        checkRange("the number of permits", Objects.requireNonNullElse(permitCount, 0), 0, 100_000);
        checkRange("the number of holds", holdCount, 0, MAX_TAG_COUNT);
        checkRange("the number of tags besides " + holdCount + " holds", tagCount, 0, MAX_TAG_COUNT - holdCount);
    }
}
