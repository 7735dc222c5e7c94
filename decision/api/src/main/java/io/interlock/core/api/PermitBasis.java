package io.interlock.core.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a command is permitted.
 *
 * @param summary one sentence for an operator
 * @param readings the most significant of the known readings that the proof relies on
 * @param readingCount the number of all such readings
 */
public record PermitBasis(String summary, List<KnownReading> readings, int readingCount) {
    /** The override without which the command would have been refused with {@code codes}. */
    public record Waiver(String overrideId, List<ReasonCode> codes) {}

    /** {@code ageMs} is the time since the station last confirmed {@code reading}. */
    public record KnownReading(
            String device,
            String station,
            Reading reading,
            @Nullable Long ageMs) {}
}
