package io.interlock.workload.operator;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;

/** The answer to one request for an emergency opening. */
public enum OpeningResult {
    DISPATCHED,
    /** Refused for reasons that two users may override. */
    OVERRIDABLE,
    /** Refused because the device is tagged or already open, which waiting does not change. */
    TAGGED_OR_OPEN,
    /** Refused for any other reason, such as another permit. */
    BLOCKED,
    /** No decision arrived. */
    FAILED;

    public static OpeningResult classifyExchange(TimedExchange exchange) {
        if (!(exchange.reply() instanceof Decision decision)) {
            return FAILED;
        }
        if (decision.outcome() != Outcome.REFUSED) {
            return DISPATCHED;
        }
        if (decision.reasons().stream()
                .map(Reason::code)
                .anyMatch(code -> code == ReasonCode.TAGGED || code == ReasonCode.ALREADY_IN_POSITION)) {
            return TAGGED_OR_OPEN;
        }
        return decision.reasons().stream().allMatch(Reason::allowsOverride) ? OVERRIDABLE : BLOCKED;
    }
}
