package io.interlock.core.api;

import org.jspecify.annotations.Nullable;

/**
 * A switch that is open against its normal position, or a breaker after any recorded opening. A supply plan
 * closes it only after a release, which ends with its next movement.
 *
 * @param openedBy the user whose command opened it
 * @param releasedBy the operator who released it, or null
 * @param withdrawal the withdrawal of its release, after which no order closes it and WITHDRAWN_CIRCUIT refuses commands; or null
 * @param commandInDoubt the command that may have opened this TRIPPED breaker on purpose, or null. Only a request that
 *     names its permit then releases it
 */
public record OpenSwitch(
        String device,
        String station,
        Cause cause,
        @Nullable String openedBy,
        @Nullable Long openedAtWallTimeMs,
        @Nullable String releasedBy,
        @Nullable Withdrawal withdrawal,
        Movement.@Nullable CommandInDoubt commandInDoubt) {
    /** {@code justification} is abbreviated; the archive has all of it. */
    public record Withdrawal(String user, String justification) {}

    /** A breaker that a restore found open may have tripped, so it counts too. */
    public boolean isUnreleasedTrip() {
        return (cause == Cause.TRIPPED || (cause == Cause.UNRECORDED && openedAtWallTimeMs != null))
                && releasedBy == null;
    }

    /** Returns whether a release of all trips includes this switch. */
    public boolean isReleasableInBulk() {
        return isUnreleasedTrip() && withdrawal == null && commandInDoubt == null;
    }

    /** Why the switch is open. */
    public enum Cause {
        /** A breaker opened without a command: by protection, or by local operation. */
        TRIPPED,
        /** A command opened it, or it is no breaker. */
        SWITCHED_OFF,
        /** It has been open since its first report, or is a breaker that a restore found open. */
        UNRECORDED
    }
}
