package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The logged answer to a command or a dispatch.
 *
 * @param networkVersion the version that was checked; the decision's own log entry creates the next one
 * @param permit the permit as of this decision, or null if the outcome is REFUSED
 * @param notes facts that affected the decision without refusing it, such as an override or a sensor out of service
 * @param wallTimeMs the leader's wall clock in Unix milliseconds; a label that no rule reads
 * @param permitId the permit that was issued, or that a dispatch named
 * @param preemptedPermits the ids of the ISSUED permits that this opening voided
 * @param evaluatorVersion identifies the rules that were applied; null at format level 1, which does not log it
 * @param basis why the command was permitted; null for a refusal, and at format level 1
 */
public record Decision(
        String decisionId,
        Outcome outcome,
        long networkVersion,
        @Nullable Permit permit,
        List<Reason> reasons,
        List<String> notes,
        boolean replayed,
        long wallTimeMs,
        String user,
        String requestId,
        String station,
        String device,
        Action action,
        boolean synchronize,
        @Nullable String permitId,
        @SinceLevel(2) List<String> preemptedPermits,
        @SinceLevel(value = 2, omittable = true) @Nullable Integer evaluatorVersion,
        @SinceLevel(value = 2, omittable = true) @Nullable PermitBasis basis)
        implements Resource {
    /** Returns this decision as the answer to a retry. */
    public Decision markReplayed() {
        return new Decision(
                decisionId,
                outcome,
                networkVersion,
                permit,
                reasons,
                notes,
                true,
                wallTimeMs,
                user,
                requestId,
                station,
                device,
                action,
                synchronize,
                permitId,
                preemptedPermits,
                evaluatorVersion,
                basis);
    }
}
