package io.interlock.core.state.supervision;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.Movement;
import io.interlock.core.api.Reading;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.SwitchKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is remembered of a point that has moved, or whose station has reported it as unknown.
 *
 * @param lastKnown the value before the unknown one that is reported now, or null
 * @param lastKnownLogTimeMs a log time at which {@code lastKnown} was still true
 * @param repeatedTripUntilMs the log time before which another trip counts as repeated
 * @param rateLimitMs the state of the switch's {@link RateLimit}
 * @param omittedCount the movements since the last archived one
 * @param releasedBy the operator who has released the open switch since its last movement
 * @param kindAtMovement the kind of the switch at {@code lastMovement}, if a model update has changed it since
 */
public record PointHistory(
        String point,
        @Nullable Reading lastKnown,
        @Nullable Long lastKnownLogTimeMs,
        @Nullable Movement lastMovement,
        long repeatedTripUntilMs,
        long rateLimitMs,
        long omittedCount,
        @Nullable String releasedBy,
        @SinceLevel(value = 4, omittable = true) @Nullable SwitchKind kindAtMovement) {
    /** The off-delay of a trip alarm, which keeps a chattering breaker from ending and raising it again and again. */
    private static final long REST_TIME_MS = 2_000;

    boolean isAtRest(long logTimeMs) {
        return lastMovement == null || logTimeMs - lastMovement.logTimeMs() >= REST_TIME_MS;
    }

    /** Returns the last movement if the rate limit has kept it from the archive, or else null. */
    @Nullable
    Movement findUnarchivedMovement() {
        return omittedCount > 0 ? lastMovement : null;
    }

    /** Returns the wall times of the movements since the last archived one. */
    List<Long> listUnarchivedWallTimesMs() {
        Movement last = findUnarchivedMovement();
        return last == null ? List.of() : TimeList.appendTime(last.omittedWallTimesMs(), last.wallTimeMs());
    }

    PointHistory markArchived(long newRateLimitMs) {
        return new PointHistory(
                point,
                lastKnown,
                lastKnownLogTimeMs,
                lastMovement,
                repeatedTripUntilMs,
                newRateLimitMs,
                0,
                releasedBy,
                kindAtMovement);
    }

    PointHistory withReleasedBy(@Nullable String user) {
        return new PointHistory(
                point,
                lastKnown,
                lastKnownLogTimeMs,
                lastMovement,
                repeatedTripUntilMs,
                rateLimitMs,
                omittedCount,
                user,
                kindAtMovement);
    }

    /** Returns this history for the switch after a model update has replaced {@code previousKind}. */
    PointHistory applyKindChange(SwitchKind previousKind) {
        return new PointHistory(
                point,
                lastKnown,
                lastKnownLogTimeMs,
                lastMovement,
                repeatedTripUntilMs,
                rateLimitMs,
                omittedCount,
                null,
                requireNonNullElse(kindAtMovement, previousKind));
    }

    PointHistory withLastKnown(@Nullable Reading value, @Nullable Long logTimeMs) {
        return new PointHistory(
                point,
                value,
                logTimeMs,
                lastMovement,
                repeatedTripUntilMs,
                rateLimitMs,
                omittedCount,
                releasedBy,
                kindAtMovement);
    }
}
