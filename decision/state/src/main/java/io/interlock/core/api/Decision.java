package io.interlock.core.api;

import io.interlock.core.model.Action;
import io.interlock.core.rules.Reason;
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
        @Nullable String permitId)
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
                permitId);
    }
}
