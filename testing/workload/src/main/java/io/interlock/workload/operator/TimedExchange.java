package io.interlock.workload.operator;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import org.jspecify.annotations.Nullable;

/**
 * A logged request and its final answer, retries included. Times are on the clock of {@link System#nanoTime}.
 *
 * @param scheduledTimeNs when the request was due; it was not sent earlier
 * @param reply null if the request failed with {@code httpStatus}
 */
public record TimedExchange(
        Purpose purpose,
        String user,
        Request request,
        long scheduledTimeNs,
        long sendTimeNs,
        long answerTimeNs,
        int httpStatus,
        @Nullable Resource reply) {
    /** Why a request was sent. */
    public enum Purpose {
        COMMAND,
        DISPATCH,
        CANCELLATION,
        HELD_PERMIT,
        EMPTY_ENTRY,
        /** The first request for an emergency opening. */
        EMERGENCY_OPENING,
        /** The same opening again, with an override or after it was blocked. */
        REPEATED_OPENING,
        OVERRIDE,
        TAG,
        /** A permit to close a tripped breaker, which is never dispatched. */
        RECLOSING,
        /** A command of the account that sends bursts. */
        BURST,
        BURST_CANCELLATION;

        /** Returns whether a person waits for the answer. */
        public boolean isOperatorRequest() {
            return this != EMPTY_ENTRY && this != BURST && this != BURST_CANCELLATION;
        }
    }

    /** A request that the state of its resource forbids, such as a tag on a moving device. */
    static final int CONFLICT_STATUS = 409;

    /** Version 1.0.0 marks a refusal at a work limit only by this text. */
    private static final String UNDECIDED_TEXT = "too many positions are uncertain to prove it safe";

    /** Returns whether the service decided the request. A rejection with status 409 is a decision too. */
    public boolean isAnswered() {
        return reply != null || httpStatus == CONFLICT_STATUS;
    }

    /** Returns whether the reply is a refusal whose every reason is a work limit. */
    public boolean isUndecided() {
        return reply instanceof Decision decision
                && decision.outcome() == Outcome.REFUSED
                && decision.reasons().stream()
                        .allMatch(reason -> decision.evaluatorVersion() == null
                                ? reason.message().contains(UNDECIDED_TEXT)
                                : reason.undecided());
    }

    @Nullable
    String findIssuedPermitId() {
        return reply instanceof Decision decision && decision.outcome() == Outcome.PERMITTED
                ? decision.permitId()
                : null;
    }
}
