package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import org.jspecify.annotations.Nullable;

/**
 * One administrator's proposal, which takes effect when a second approves it.
 *
 * @param decidedBy the administrator who approved or rejected it
 * @param expiryCause null unless it has EXPIRED at format level 4 or later
 */
public record AdminChange(
        String id,
        State state,
        AdminAction action,
        String justification,
        String proposedBy,
        @Nullable String decidedBy,
        long expiresAtLogTimeMs,
        @SinceLevel(value = 4, omittable = true) @Nullable ExpiryCause expiryCause)
        implements Resource {
    public static final long LIFETIME_MS = 3_600_000;

    public AdminChange(
            String id,
            State state,
            AdminAction action,
            String justification,
            String proposedBy,
            @Nullable String decidedBy,
            long expiresAtLogTimeMs) {
        this(id, state, action, justification, proposedBy, decidedBy, expiresAtLogTimeMs, null);
    }

    /** A stage in the life cycle of a proposal. */
    public enum State {
        PROPOSED,
        APPLIED,
        REJECTED,
        EXPIRED,
        /** What it would change has changed since it was proposed. */
        @SinceLevel(2)
        OUTDATED
    }

    public AdminChange withState(State newState, @Nullable String administrator) {
        return new AdminChange(
                id, newState, action, justification, proposedBy, administrator, expiresAtLogTimeMs, null);
    }

    public AdminChange markExpired(@Nullable ExpiryCause cause) {
        return new AdminChange(id, State.EXPIRED, action, justification, proposedBy, null, expiresAtLogTimeMs, cause);
    }
}
