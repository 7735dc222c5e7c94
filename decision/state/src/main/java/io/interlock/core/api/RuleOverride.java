package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import io.interlock.core.rules.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Two users' consent to one command in spite of the OVERRIDABLE {@code reasons} of a refused decision.
 *
 * @param permitId the permit that consumed it
 * @param refusedUser the user of the refused decision; if that is a SCADA proxy, its next matching command
 *     consumes the override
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
        @SinceLevel(value = 2, omittable = true) @Nullable String refusedUser)
        implements Resource {
    public static final long LIFETIME_MS = 300_000;

    /** A stage in the life cycle of an override. */
    public enum State {
        REQUESTED,
        APPROVED,
        CONSUMED,
        EXPIRED,
        VOIDED
    }

    public RuleOverride withState(State newState) {
        return copyWith(newState, approvedBy, permitId);
    }

    public RuleOverride markApproved(String approver) {
        return copyWith(State.APPROVED, approver, null);
    }

    public RuleOverride markConsumed(String consumingPermitId) {
        return copyWith(State.CONSUMED, approvedBy, consumingPermitId);
    }

    private RuleOverride copyWith(State newState, @Nullable String approver, @Nullable String newPermitId) {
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
                refusedUser);
    }
}
