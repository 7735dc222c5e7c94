package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;

/**
 * The arrival of a switch in the position opposite to its last known one.
 *
 * @param user the holder of {@code permitId}; both are null unless the cause is PERMIT
 * @param omittedCount the movements of this switch since its previous archived one, which exceeded the rate limit
 * @param foundAfterRestore true if the first snapshot after a restore showed it, so that a lost command may explain it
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
        @SinceLevel(value = 4, omittable = true) boolean foundAfterRestore)
        implements Resource {
    /** Creates a movement that no restore has hidden. */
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
                false);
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
