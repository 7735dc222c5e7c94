package io.interlock.core.state;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.rules.CommandChecker;
import io.interlock.core.rules.Reason;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.state.log.PermitRecord;
import io.interlock.core.topology.SectionSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides logged commands and dispatches again, for followers and the offline audit. It compares what has an effect,
 * not message texts, which may differ between software versions.
 */
public final class DecisionVerifier {
    /** Entries do not name the software that wrote them, but later versions extend this text. */
    private static final String VERSION_1_0_UNDECIDED_TEXT = "too many positions are uncertain to prove it safe";

    private DecisionVerifier() {}

    private record Summary(
            Outcome outcome,
            long networkVersion,
            Set<ReasonCode> reasons,
            @Nullable Permit permit,
            @Nullable SectionSet affectedSections,
            PermitRecord.@Nullable Delivery delivery) {}

    /**
     * Returns how the decision in {@code entry} differs from one made now on {@code predecessor}, the state before the
     * entry. Returns null if they agree, if the entry holds no decision, or if it does not apply to that state.
     */
    public static @Nullable String findMismatch(InterlockState predecessor, LogEntry entry) {
        if (!(entry.content() instanceof EntryContent.Answer logged)
                || !(logged.receipt().reply() instanceof Decision decision)
                || entry.predecessorVersion() != predecessor.getVersion()
                || entry.term() != predecessor.getTerm()) {
            return null;
        }
        String subject = "Decision " + decision.decisionId();
        if (predecessor.isTimerDue(entry.logTimeMs())) {
            return subject + " ignores a staleness or expiry that was due at log time " + entry.logTimeMs();
        }
        Submission submission = logged.receipt().submission();
        Request request = submission.request() instanceof Request.ProxyCommand command
                ? command.toApiRequest(null)
                : submission.request();
        if (request instanceof Request.Dispatch dispatch
                && predecessor.findOutstandingPermit(dispatch.permitId()) == null) {
            return decision.outcome() == Outcome.REFUSED && logged.permit() == null
                    ? null
                    : subject + " uses permit " + dispatch.permitId() + ", which is not outstanding";
        }
        try {
            DecisionContext context =
                    new DecisionContext(predecessor, ArchiveLookup.EMPTY, entry.logTimeMs(), entry.wallTimeMs());
            EntryContent.Answer replayed = RequestRouter.answerRequest(context, submission);
            Summary expected = summarizeAnswer(replayed);
            boolean isUndecided =
                    ((Decision) replayed.receipt().reply()).reasons().stream().anyMatch(CommandChecker::isUndecided);
            Summary actual = summarizeAnswer(logged);
            return expected.equals(actual) || isRefusalOfWeakerSearch(decision, actual, expected)
                    ? null
                    : subject + " is " + actual + ", expected " + expected
                            + (isUndecided ? "; this version could not decide the command within its work limit" : "");
        } catch (RejectedException e) {
            return subject + " should have been rejected: " + e.getMessage();
        }
    }

    /**
     * Version 1.0 refuses as undecided what later versions decide, and omits an undecided conflict beside a locked
     * reason. Neither lets a device move. An undecided refusal of this version must replay exactly.
     */
    private static boolean isRefusalOfWeakerSearch(Decision decision, Summary actual, Summary expected) {
        Set<ReasonCode> withConflict = new TreeSet<>(actual.reasons());
        withConflict.add(ReasonCode.PERMIT_CONFLICT);
        return actual.outcome() == Outcome.REFUSED
                && actual.networkVersion() == expected.networkVersion()
                && actual.delivery() == null
                && (actual.permit() == null || actual.permit().state() == PermitState.VOIDED)
                && (decision.reasons().stream().anyMatch(DecisionVerifier::isUndecidedByWeakerSearch)
                        || (withConflict.equals(expected.reasons())
                                && Objects.equals(actual.permit(), expected.permit())
                                && decision.reasons().stream().anyMatch(reason -> reason.mode() == RuleMode.LOCKED)));
    }

    private static boolean isUndecidedByWeakerSearch(Reason reason) {
        return reason.message().contains(VERSION_1_0_UNDECIDED_TEXT) && !CommandChecker.isUndecided(reason);
    }

    private static Summary summarizeAnswer(EntryContent.Answer answer) {
        Decision decision = (Decision) answer.receipt().reply();
        PermitRecord record = answer.permit();
        return new Summary(
                decision.outcome(),
                decision.networkVersion(),
                decision.reasons().stream().map(Reason::code).collect(Collectors.toCollection(TreeSet::new)),
                decision.permit(),
                record == null ? null : record.affectedSections(),
                record == null ? null : record.delivery());
    }
}
