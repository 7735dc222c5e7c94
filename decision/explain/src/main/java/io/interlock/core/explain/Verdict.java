package io.interlock.core.explain;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.Authorization;
import io.interlock.core.kernel.logic.Step;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a check.
 *
 * @param reasons all findings, also those that an override covers
 * @param approval null if the command is refused
 * @param preemptions the ISSUED permits that a permit for this opening voids
 * @param notes the warnings that do not refuse the command
 */
public record Verdict(
        List<Reason> reasons, @Nullable Approval approval, List<Preemption> preemptions, List<String> notes) {
    /** Returns whether {@code note} reports a rule that a longer search, or other rounding, might have found violated. */
    public static boolean isUndecidedRuleNote(String note) {
        return MessageTemplate.UNDECIDED_RULE_WARNING.matchesPrefix(note)
                || MessageTemplate.MARGINAL_LOADING.matchesPrefix(note);
    }

    /** The kernel's consent, and the proofs that it checked for the command's own rules. A rule that passed without one has an empty one. */
    public record Approval(Authorization authorization, Map<ReasonCode, List<Step>> proofs) {}

    /** The opening could make the permit {@code permitId} violate {@code code}, or a search could not exclude that. */
    public record Preemption(String permitId, ReasonCode code, boolean undecided) {}
}
