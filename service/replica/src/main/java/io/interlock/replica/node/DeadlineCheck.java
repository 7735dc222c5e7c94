package io.interlock.replica.node;

import io.interlock.core.api.Submission;
import io.interlock.protocol.http.LogTime;
import io.interlock.replica.DeadlineExpiredException;
import io.interlock.replica.ServiceException;
import io.interlock.replica.archiving.ReceiptKey;
import io.interlock.replica.commit.CommittedState;
import io.interlock.replica.commit.StateSummary;
import org.jspecify.annotations.Nullable;

/**
 * Settles a request whose deadline has passed, on any replica. A leader decides a request only in an entry up to its deadline,
 * and log time never decreases along the log. A committed state beyond the deadline therefore has its receipt, if it ever gets one.
 */
final class DeadlineCheck {
    /** From this level, every replica passes a deadline on. */
    private static final int FORMAT_LEVEL = 5;

    private DeadlineCheck() {}

    /** Returns the error that answers {@code submission}, or null if it may go to the leader. Runs on the state thread. */
    static @Nullable RuntimeException findError(CommittedState committed, Submission submission, LogTime deadline) {
        StateSummary applied = committed.getAppliedSummary();
        boolean isSameIncarnation = applied.incarnation() == deadline.incarnation();
        if (isSameIncarnation && applied.logTimeMs() <= deadline.timeMs()) {
            return null;
        }
        ReceiptKey key = ReceiptKey.of(submission);
        if (key != null && committed.getRecords().findReceipt(key) != null) {
            return null;
        }
        if (!isSameIncarnation) {
            return ServiceException.createUnavailable(
                    "The deadline names incarnation %d, but this replica has %d, so the outcome of an earlier attempt is unknown"
                            .formatted(deadline.incarnation(), applied.incarnation()));
        }
        return applied.formatLevel() >= FORMAT_LEVEL
                ? new DeadlineExpiredException(applied.logTimeMs() - deadline.timeMs())
                : ServiceException.createUnavailable(
                        "The deadline has passed, but a replica of 4.0.0 may have ignored it; the outcome is unknown");
    }
}
