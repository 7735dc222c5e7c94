package io.interlock.core.rules;

import io.interlock.core.kernel.network.Reading;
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
    /** {@code ageMs} is the time since the station last confirmed {@code reading}. */
    public record KnownReading(
            String device,
            String station,
            Reading reading,
            @Nullable Long ageMs) {}
}
