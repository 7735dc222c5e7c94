package io.interlock.core.decider;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.explain.Verdict;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.SectionSet;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EncodedProof;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.state.log.PermitRecord;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides logged commands and dispatches again, for followers and the offline audit. For a permit, the kernel checks the
 * logged proof. It compares what has an effect,
 * not message texts, which may differ between software versions.
 */
public final class DecisionVerifier {
    private DecisionVerifier() {}

    private record Summary(
            Outcome outcome,
            long networkVersion,
            Set<ReasonCode> reasons,
            @Nullable Permit permit,
            @Nullable SectionSet affectedSections,
            PermitRecord.@Nullable Delivery delivery) {
        boolean isPlainRefusal(long expectedVersion) {
            return outcome == Outcome.REFUSED
                    && networkVersion == expectedVersion
                    && delivery == null
                    && (permit == null || permit.state() == PermitState.VOIDED);
        }
    }

    /**
     * Returns how the decision in {@code entry} differs from one made now on {@code predecessor}, the state before the
     * entry. Returns null if they agree, if the entry holds no decision, or if it does not apply to that state.
     * Unless {@link #canReplayDecision}, it checks only what does not depend on the rules.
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
        if (!canReplayDecision(predecessor, decision)) {
            return null;
        }
        EncodedProof proof = decision.outcome() == Outcome.REFUSED
                ? null
                : Objects.requireNonNullElse(logged.proof(), new EncodedProof(new byte[0]));
        try {
            DecisionContext context =
                    new DecisionContext(predecessor, ArchiveLookup.EMPTY, entry.logTimeMs(), entry.wallTimeMs(), proof);
            EntryContent.Answer replayed = RequestRouter.answerRequest(context, submission);
            Summary expected = summarizeAnswer(replayed);
            Summary actual = summarizeAnswer(logged);
            if (proof != null && expected.outcome() == Outcome.REFUSED) {
                return subject + " is " + decision.outcome() + ", but has no valid proof for " + expected.reasons()
                        + ": "
                        + ((Decision) replayed.receipt().reply())
                                .reasons().stream()
                                        .map(reason -> (reason.undecided() ? "(undecided) " : "") + reason.message())
                                        .collect(Collectors.joining(" "));
            }
            // A search that reaches its work limit may refuse, preempt or omit a further reason, and its work depends
            // on the caches of a replica.
            boolean agrees = expected.equals(actual)
                    ? listPreemptedIds(logged).containsAll(listPreemptedIds(replayed))
                    : actual.isPlainRefusal(expected.networkVersion())
                            && (isUndecided(logged)
                                    || isUndecided(replayed)
                                    || (isLocked(logged)
                                            && isLocked(replayed)
                                            && !Collections.disjoint(actual.reasons(), expected.reasons())));
            return agrees
                    ? null
                    : "%s is %s and preempts %s, expected %s and %s"
                            .formatted(subject, actual, listPreemptedIds(logged), expected, listPreemptedIds(replayed));
        } catch (RejectedException e) {
            return subject + " should have been rejected: " + e.getMessage();
        }
    }

    /** Returns false if another evaluator made {@code decision}, or if the format level does not log which one did. */
    public static boolean canReplayDecision(InterlockState predecessor, Decision decision) {
        return decision.evaluatorVersion() == null
                ? predecessor.getFormatLevel() > FormatLevel.OLDEST
                : decision.evaluatorVersion() == SafetyChecker.EVALUATOR_VERSION;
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

    private static List<String> listPreemptedIds(EntryContent.Answer answer) {
        return answer.preempted().stream().map(Permit::id).toList();
    }

    private static boolean isUndecided(EntryContent.Answer answer) {
        Decision decision = (Decision) answer.receipt().reply();
        return decision.reasons().stream().anyMatch(Reason::undecided)
                || decision.notes().stream().anyMatch(Verdict::isUndecidedRuleNote);
    }

    private static boolean isLocked(EntryContent.Answer answer) {
        return ((Decision) answer.receipt().reply())
                .reasons().stream().anyMatch(reason -> reason.mode() == RuleMode.LOCKED);
    }
}
