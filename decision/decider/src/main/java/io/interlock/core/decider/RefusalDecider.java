package io.interlock.core.decider;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Event;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.prover.search.SearchAttempt;
import io.interlock.core.prover.search.Workspace;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides a command in place of a tick, on any thread. The refusal of a command outside a switching order
 * changes the state exactly as a tick does, so the entries that were decided after the tick stay valid.
 */
public final class RefusalDecider {
    private RefusalDecider() {}

    /** Returns whether a refusal of {@code request} can replace a tick. */
    public static boolean isEligible(Request request) {
        return request instanceof Request.Command command && command.orderId() == null;
    }

    /**
     * Returns the entry that refuses {@code submission} at the version and time of {@code tick}, the successor of {@code
     * predecessor}. Returns {@code tick} for any other answer, or if the work exceeds that of a first attempt.
     */
    public static LogEntry replaceTick(InterlockState predecessor, LogEntry tick, Submission submission) {
        if (!isEligible(submission.request()) || predecessor.isTimerDue(tick.logTimeMs())) {
            return tick;
        }
        DecisionContext context =
                new DecisionContext(predecessor, ArchiveLookup.EMPTY, tick.logTimeMs(), tick.wallTimeMs());
        try {
            Workspace workspace = predecessor.getTopology().getWorkspace();
            EntryContent.Answer answer = SearchAttempt.FIRST.runCheck(
                    workspace,
                    () -> workspace.runPreliminaryCheck(() -> RequestRouter.answerRequest(context, submission)));
            StateQueries.prepareSupports(predecessor, answer);
            return answer != null && isRefusal(answer.receipt())
                    ? new LogEntry(tick.term(), tick.predecessorVersion(), tick.logTimeMs(), tick.wallTimeMs(), answer)
                    : tick;
        } catch (RejectedException e) {
            return tick;
        }
    }

    /** Returns what applying {@code replacement}, the result of {@link #replaceTick} for {@code tick}, would yield. */
    public static AppliedEntry applyReplacement(AppliedEntry tick, LogEntry replacement) {
        if (!(replacement.content() instanceof EntryContent.Answer answer)) {
            return tick;
        }
        List<Event> events = new ArrayList<>(tick.effects().events());
        events.addFirst(new Event(
                tick.successor().getNumber(),
                replacement.wallTimeMs(),
                answer.receipt().reply()));
        Effects effects = new Effects(true, answer.receipt(), events, List.of(), null, false);
        return new AppliedEntry(tick.predecessor(), replacement, effects, tick.successor());
    }

    /** Returns whether {@code receipt} refuses an eligible request. */
    public static boolean isRefusal(Receipt receipt) {
        return isEligible(receipt.submission().request())
                && receipt.reply() instanceof Decision decision
                && decision.outcome() == Outcome.REFUSED;
    }
}
