package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arrival of a switch in the position opposite to its last known one.
 *
 * @param user the holder of {@code permitId}; both are null unless the cause is PERMIT
 * @param omittedCount the movements of this switch since its previous archived one, which exceeded the rate limit
 * @param foundAfterRestore true if the first snapshot after a restore showed it, so that a lost command may explain it
 * @param omittedWallTimesMs the times of those omitted movements, oldest first. They were UNCOMMANDED, and alternate up to this
 *     one. Those from below format level 4 are missing.
 * @param commandInDoubt for a breaker's UNCOMMANDED opening, a command to open it that may have caused it, or null
 * @param source null unless the station has an owning gateway
 */
@SinceLevel(2)
public record Movement(
        String device,
        String station,
        Action action,
        Cause cause,
        @Nullable String user,
        @Nullable String permitId,
        long networkVersion,
        long wallTimeMs,
        long logTimeMs,
        long omittedCount,
        @SinceLevel(value = 4, omittable = true) boolean foundAfterRestore,
        @SinceLevel(value = 4, omittable = true) List<Long> omittedWallTimesMs,
        @SinceLevel(value = 5, omittable = true) @Nullable CommandInDoubt commandInDoubt,
        @SinceLevel(value = 5, omittable = true) @Nullable MovementSource source)
        implements Resource {
    /** Creates a movement that no restore has hidden, without {@code omittedWallTimesMs}. */
    public Movement(
            String device,
            String station,
            Action action,
            Cause cause,
            @Nullable String user,
            @Nullable String permitId,
            long networkVersion,
            long wallTimeMs,
            long logTimeMs,
            long omittedCount) {
        this(
                device,
                station,
                action,
                cause,
                user,
                permitId,
                networkVersion,
                wallTimeMs,
                logTimeMs,
                omittedCount,
                false,
                List.of(),
                null,
                null);
    }

    /** A dispatched command that had no proven result when its breaker opened. That opening still counts as a trip. */
    public record CommandInDoubt(String permitId, String user) {
        /** Returns the words that follow "opened". */
        public String describeCircumstance() {
            return "while the command of %s to open it (permit %s) was in doubt".formatted(user, permitId);
        }
    }

    /** What explains a movement. */
    public enum Cause {
        PERMIT,
        /** A SCADA command that a gateway relayed in shadow mode. */
        RELAYED_COMMAND,
        /** A protection trip, an auto-reclose, or an operation that bypassed this service. */
        UNCOMMANDED
    }
}
