package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Two users' consent to one command in spite of the OVERRIDABLE {@code reasons} of a refused decision.
 *
 * @param permitId the permit that consumed it
 * @param refusedUser the user of the refused decision; if that is a SCADA proxy, its next matching command
 *     consumes the override
 * @param cancellation who rejected or withdrew it, or null
 */
public record RuleOverride(
        String id,
        State state,
        String decisionId,
        String station,
        String device,
        Action action,
        boolean synchronize,
        List<Reason> reasons,
        String justification,
        String requestedBy,
        @Nullable String approvedBy,
        long expiresAtLogTimeMs,
        @Nullable String permitId,
        @SinceLevel(value = 2, omittable = true) @Nullable String refusedUser,
        @SinceLevel(2) @Nullable Cancellation cancellation)
        implements Resource {
    public static final long LIFETIME_MS = 300_000;

    /** A stage in the life cycle of an override. */
    public enum State {
        REQUESTED,
        APPROVED,
        CONSUMED,
        EXPIRED,
        VOIDED,
        @SinceLevel(2)
        REJECTED,
        @SinceLevel(2)
        WITHDRAWN
    }

    /** A user's decision to end an override unused. */
    public record Cancellation(String user, @Nullable String reason) {}

    public RuleOverride markCancelled(Cancellation cause) {
        return copyWith(cause.user().equals(requestedBy) ? State.WITHDRAWN : State.REJECTED, approvedBy, null, cause);
    }

    public RuleOverride withState(State newState) {
        return copyWith(newState, approvedBy, permitId, cancellation);
    }

    public RuleOverride markApproved(String approver) {
        return copyWith(State.APPROVED, approver, null, null);
    }

    public RuleOverride markConsumed(String consumingPermitId) {
        return copyWith(State.CONSUMED, approvedBy, consumingPermitId, null);
    }

    private RuleOverride copyWith(
            State newState,
            @Nullable String approver,
            @Nullable String newPermitId,
            @Nullable Cancellation newCancellation) {
        return new RuleOverride(
                id,
                newState,
                decisionId,
                station,
                device,
                action,
                synchronize,
                reasons,
                justification,
                requestedBy,
                approver,
                expiresAtLogTimeMs,
                newPermitId,
                refusedUser,
                newCancellation);
    }
}
