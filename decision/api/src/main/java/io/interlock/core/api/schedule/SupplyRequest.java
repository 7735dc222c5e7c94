package io.interlock.core.api.schedule;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.interlock.core.Ranges;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request to restore the supply of one load, of one station or, if both are null, of the whole grid.
 *
 * @param maxStepPercent the share of its island's capacity that one step may pick up; 10 if null
 * @param maxIslandPercent the share of its capacity up to which the plan loads an island; 90 if null
 */
public record SupplyRequest(
        @Nullable String load,
        @Nullable String station,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double maxStepPercent,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double maxIslandPercent) {
    public SupplyRequest {
        if (maxStepPercent != null) {
            Ranges.checkNumber("maxStepPercent", maxStepPercent, 1, 100);
        }
        if (maxIslandPercent != null) {
            Ranges.checkNumber("maxIslandPercent", maxIslandPercent, 1, 100);
        }
    }

    public SupplyRequest(@Nullable String load, @Nullable String station) {
        this(load, station, null, null);
    }

    public double resolveStepPercent() {
        return Objects.requireNonNullElse(maxStepPercent, 10.0);
    }

    public double resolveIslandPercent() {
        return Objects.requireNonNullElse(maxIslandPercent, 90.0);
    }
}
