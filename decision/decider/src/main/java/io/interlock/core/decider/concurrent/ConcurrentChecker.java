package io.interlock.core.decider.concurrent;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Submission;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.ConcurrentCheck;
import java.util.List;

/** Checks a command, dispatch or tag on any thread. The first two count the earlier pending commands as outstanding. */
public final class ConcurrentChecker {
    private ConcurrentChecker() {}

    /**
     * Checks {@code submission} on the version of {@code context} or a later one. An approved command stays in {@code pending},
     * and the caller must remove it.
     *
     * @param minLogTimeMs a time since the arrival of the request, up to which the leader had fired its timers before that version
     */
    public static CheckResult checkRequest(
            InterlockState context, Submission submission, long minLogTimeMs, PendingCommands pending) {
        if (CheckedTag.needsCheck(submission.request())) {
            return new CheckedTag(context, submission, Math.max(minLogTimeMs, context.getLogTimeMs()));
        }
        if (context.getFormatLevel() < ConcurrentCheck.FORMAT_LEVEL) {
            var unused = checkAlone(context, submission, minLogTimeMs);
            return new CheckResult.Unloggable();
        }
        RequestedCommand command = RequestedCommand.findCommand(context, submission.request());
        // A command that breaks its own rules must not become pending: other checks would count its dangerous worlds.
        if (command == null || command.permitId() == null) {
            CheckedRequest preliminary = context.getTopology()
                    .getWorkspace()
                    .runUntilRulesPass(() -> checkAlone(context, submission, minLogTimeMs));
            if (preliminary != null && !preliminary.isApproved()) {
                return preliminary;
            }
        }
        PendingCommands.Registration registration = pending.addCommand(requireNonNull(command));
        boolean isApproved = false;
        try {
            context.moveToVersion(registration.version());
            long logTimeMs = Math.max(minLogTimeMs, context.getLogTimeMs());
            CheckedRequest checked = new CheckedRequest(
                    context,
                    submission,
                    new ConcurrentCheck(logTimeMs, registration.sequence(), registration.earlierCommands()),
                    null);
            isApproved = checked.isApproved();
            if (isApproved || registration.earlierCommands().isEmpty()) {
                return checked;
            }
        } finally {
            if (!isApproved) {
                pending.removeCommand(registration.sequence());
            }
        }
        // A pending command may itself be refused, so no refusal may depend on one.
        CheckedRequest alone = checkAlone(context, submission, minLogTimeMs);
        return alone.isApproved() ? new CheckResult.Blocked(registration.sequence()) : alone;
    }

    private static CheckedRequest checkAlone(InterlockState context, Submission submission, long minLogTimeMs) {
        return new CheckedRequest(
                context,
                submission,
                new ConcurrentCheck(Math.max(minLogTimeMs, context.getLogTimeMs()), 0, List.of()),
                null);
    }
}
