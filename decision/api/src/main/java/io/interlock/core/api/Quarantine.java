package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import org.jspecify.annotations.Nullable;

/**
 * The time after a gap in which no reply of a station counts, because it may show a position from before a missed event.
 *
 * @param reason a clause for operators
 * @param remedy a clause that names the settings that would shorten it, or null
 */
@SinceLevel(5)
public record Quarantine(String reason, @Nullable String remedy, long endLogTimeMs, long endWallTimeMs) {
    /** Says why the station is unknown, for how much longer, and what would shorten that. */
    public String describeWait(long logTimeMs) {
        return describeWait(
                logTimeMs < endLogTimeMs
                        ? "its replies count in " + Math.ceilDiv(endLogTimeMs - logTimeMs, 1_000) + " s"
                        : "it awaits a reply");
    }

    public String describeWait(String endClause) {
        return reason + ", so " + endClause + (remedy == null ? "" : "; " + remedy);
    }
}
