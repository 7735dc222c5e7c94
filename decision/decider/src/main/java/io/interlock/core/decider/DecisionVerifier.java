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
import io.interlock.core.decider.check.SearchResults;
import io.interlock.core.decider.concurrent.CheckedRequest;
import io.interlock.core.decider.concurrent.RecentEntries;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.explain.Verdict;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.model.SectionSet;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.EncodedProof;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.state.log.PermitRecord;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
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

    /** As {@link #findMismatch(InterlockState, LoggedDecision)}, for an {@code entry} that was wholly decided on {@code predecessor}. */
    public static @Nullable String findMismatch(InterlockState predecessor, LogEntry entry) {
        LoggedDecision logged = LoggedDecision.findDecision(predecessor.publishVersion(), entry, new RecentEntries());
        return logged == null ? null : findMismatch(predecessor, logged);
    }

    /**
     * Returns how {@code loggedDecision} differs from one made now on the same versions. Returns null if they agree, or if the entry
     * does not apply to its predecessor. Unless {@link #canReplayDecision}, it checks only what does not depend on the rules.
     * {@code context} may be at any version, and ends at the predecessor.
     */
    public static @Nullable String findMismatch(InterlockState context, LoggedDecision loggedDecision) {
        LogEntry entry = loggedDecision.entry();
        EntryContent.Answer logged = loggedDecision.answer();
        Decision decision = loggedDecision.decision();
        context.moveToVersion(loggedDecision.predecessor());
        if (entry.predecessorVersion() != context.getVersion() || entry.term() != context.getTerm()) {
            return null;
        }
        String subject = "Decision " + decision.decisionId();
        if (context.isTimerDue(entry.logTimeMs())) {
            return subject + " ignores a staleness or expiry that was due at log time " + entry.logTimeMs();
        }
        Submission submission = logged.receipt().submission();
        Request request = submission.request() instanceof Request.ProxyCommand command
                ? command.toApiRequest(null)
                : submission.request();
        if (request instanceof Request.Dispatch dispatch
                && context.findOutstandingPermit(dispatch.permitId()) == null) {
            return decision.outcome() == Outcome.REFUSED && logged.permit() == null
                    ? null
                    : subject + " uses permit " + dispatch.permitId() + ", which is not outstanding";
        }
        ConcurrentCheck check = logged.check();
        if (check != null && loggedDecision.laterEntries() != null) {
            String defect = RecentEntries.findDefect(context, logged, entry.logTimeMs(), loggedDecision.laterEntries());
            if (defect != null) {
                return subject + " is outdated: " + defect;
            }
        }
        if (!canReplayDecision(context, loggedDecision)) {
            return null;
        }
        EncodedProof proof = decision.outcome() == Outcome.REFUSED
                ? null
                : Objects.requireNonNullElse(logged.proof(), new EncodedProof(new byte[0]));
        try {
            Supplier<EntryContent.@Nullable Answer> replay = () -> check == null
                    ? RequestRouter.answerRequest(
                            new DecisionContext(
                                    context,
                                    ArchiveLookup.EMPTY,
                                    entry.logTimeMs(),
                                    entry.wallTimeMs(),
                                    proof,
                                    new SearchResults(context.getVersion(), entry.logTimeMs())),
                            submission)
                    : replayConcurrentCheck(context, loggedDecision, check, proof);
            // One certain, locked reason in common makes two refusals agree, whatever their further reasons are.
            EntryContent.Answer brief = proof == null && isLocked(logged)
                    ? context.getTopology().getWorkspace().runWithoutDetails(replay)
                    : null;
            EntryContent.Answer replayed =
                    brief != null && confirmsLockedReason(brief, decision) ? brief : replay.get();
            if (replayed == null) {
                return subject + " does not hold both on its network version and on the predecessor of its entry";
            }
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
                            .formatted(
                                    subject, actual, listPreemptedIds(logged), expected, describePreemptions(replayed));
        } catch (RejectedException e) {
            return subject + " should have been rejected: " + e.getMessage();
        }
    }

    /** Returns null if the decision ignores a timer, or cannot be the same on both of its versions. */
    private static EntryContent.@Nullable Answer replayConcurrentCheck(
            InterlockState context, LoggedDecision logged, ConcurrentCheck check, @Nullable EncodedProof proof) {
        context.moveToVersion(logged.getCheckedVersion());
        CheckedRequest checked = check.logTimeMs() < context.getLogTimeMs() || context.isTimerDue(check.logTimeMs())
                ? null
                : new CheckedRequest(context, logged.answer().receipt().submission(), check, proof);
        context.moveToVersion(logged.predecessor());
        if (checked == null) {
            return null;
        }
        // A refusal at a work limit says nothing about the permit that a longer search finds.
        return proof == null && checked.isApproved()
                ? checked.findCheckedAnswer()
                : checked.decideAgain(
                        context, logged.entry().logTimeMs(), logged.entry().wallTimeMs());
    }

    /**
     * Returns false if another evaluator made the decision, if the format level does not log which one did, or if its version is
     * unknown. {@code predecessor} is that of its entry.
     */
    public static boolean canReplayDecision(InterlockState predecessor, LoggedDecision logged) {
        Decision decision = logged.decision();
        if (logged.laterEntries() == null) {
            return false;
        }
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

    private static List<String> describePreemptions(EntryContent.Answer answer) {
        return answer.preempted().stream()
                .map(permit ->
                        "%s (%s %s; %s)".formatted(permit.id(), permit.action(), permit.device(), permit.detail()))
                .toList();
    }

    private static boolean isUndecided(EntryContent.Answer answer) {
        Decision decision = (Decision) answer.receipt().reply();
        return decision.reasons().stream().anyMatch(Reason::undecided)
                || decision.notes().stream().anyMatch(Verdict::isUndecidedRuleNote);
    }

    private static boolean confirmsLockedReason(EntryContent.Answer replayed, Decision logged) {
        return ((Decision) replayed.receipt().reply())
                .reasons().stream()
                        .filter(reason -> reason.mode() == RuleMode.LOCKED && !reason.undecided())
                        .anyMatch(reason ->
                                logged.reasons().stream().map(Reason::code).anyMatch(reason.code()::equals));
    }

    private static boolean isLocked(EntryContent.Answer answer) {
        return ((Decision) answer.receipt().reply())
                .reasons().stream().anyMatch(reason -> reason.mode() == RuleMode.LOCKED);
    }
}
