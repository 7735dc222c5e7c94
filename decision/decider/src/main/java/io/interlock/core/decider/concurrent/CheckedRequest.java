package io.interlock.core.decider.concurrent;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.decider.check.SearchResults;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.kernel.Authorization;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkVersion;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.ConcurrentCheck.PendingCommand;
import io.interlock.core.state.log.EncodedProof;
import io.interlock.core.state.log.EntryContent;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A command or dispatch that was decided on one version, and can be decided again on a later one without any search. */
public final class CheckedRequest implements CheckResult.Completed {
    private final Submission submission;
    private final long term;
    private final ConcurrentCheck check;
    private final SearchResults results;
    private final @Nullable EncodedProof loggedProof;

    /** Null if the request was rejected, or approved only because of a pending command. */
    private EntryContent.@Nullable Answer checkedAnswer;

    /** For a dispatch, the reading of its device, and those supports of its own rules that need no special view. */
    private @Nullable Reading deviceReading;

    private List<Support> supports = List.of();

    /** Decides {@code submission} on {@code state}, which it leaves unchanged. {@code loggedProof} is null except in a verification. */
    public CheckedRequest(
            InterlockState state, Submission submission, ConcurrentCheck check, @Nullable EncodedProof loggedProof) {
        this.submission = submission;
        this.check = check;
        this.loggedProof = loggedProof;
        term = state.getTerm();
        results = new SearchResults(state.getVersion(), check.logTimeMs());
        TopologyState topology = state.getTopology();
        NetworkVersion original = check.pendingCommands().isEmpty() ? null : topology.publishNetwork();
        try {
            check.pendingCommands().forEach(command -> addOutstanding(topology, command));
            DecisionContext context =
                    new DecisionContext(state, ArchiveLookup.EMPTY, check.logTimeMs(), 0, loggedProof, results);
            checkedAnswer = RequestRouter.answerRequest(context, submission);
        } catch (RejectedException e) {
            // This includes an opening that would preempt a pending command, whose permit is not found.
            checkedAnswer = null;
        } finally {
            if (original != null) {
                topology.moveToNetwork(original);
            }
        }
        results.sealResults();
        if (isApproved() && !holdsWithoutPendingCommands(state)) {
            checkedAnswer = null;
        }
        if (isDispatched()) {
            Authorization authorization = requireNonNull(results.findAuthorization());
            Facts facts = createFacts(topology, authorization.getRequest());
            deviceReading =
                    topology.getReading(authorization.getRequest().command().device());
            supports = authorization.getSupports().values().stream()
                    .filter(support -> support.agreesWith(facts))
                    .toList();
        }
    }

    @Override
    public Submission getSubmission() {
        return submission;
    }

    public ConcurrentCheck getCheck() {
        return check;
    }

    /** Returns the answer on the version of the check, whose ids are provisional, or null for a rejection. */
    public EntryContent.@Nullable Answer findCheckedAnswer() {
        return checkedAnswer;
    }

    public boolean isDispatched() {
        return checkedAnswer != null && getDecision(checkedAnswer).outcome() == Outcome.DISPATCHED;
    }

    public boolean isApproved() {
        return checkedAnswer != null && getDecision(checkedAnswer).outcome() != Outcome.REFUSED;
    }

    @Override
    public EntryContent.@Nullable Answer validateAnswer(
            InterlockState state, RecentEntries recentEntries, long logTimeMs, long wallTimeMs) {
        List<RecentEntries.Summary> laterEntries =
                recentEntries.listEntriesAfter(results.getNetworkVersion(), state.getVersion());
        if (laterEntries == null || state.getTerm() != term || RecentEntries.hasBarrier(laterEntries)) {
            return null;
        }
        EntryContent.Answer answer = decideAgain(state, logTimeMs, wallTimeMs);
        return answer != null
                        && RecentEntries.findDefect(state, answer, logTimeMs, laterEntries) == null
                        && areProofReadingsUnchanged(state.getTopology())
                ? answer
                : null;
    }

    /**
     * Repeats all of the decision but its searches on {@code state}: authority, override, order, tags on the device, section
     * versions and delivery. Returns null unless that gives the same outcome and reasons.
     */
    public EntryContent.@Nullable Answer decideAgain(InterlockState state, long logTimeMs, long wallTimeMs) {
        if (!arePreemptedPermitsIssued(state)) {
            return null;
        }
        try {
            EntryContent.Answer answer = RequestRouter.answerRequest(
                    new DecisionContext(state, ArchiveLookup.EMPTY, logTimeMs, wallTimeMs, loggedProof, results),
                    submission);
            return checkedAnswer != null && hasSameResult(getDecision(checkedAnswer), getDecision(answer))
                    ? answer.withCheck(check)
                    : null;
        } catch (SearchResults.MissingResultException e) {
            return null;
        }
    }

    /** A pending command may never be logged, so no violation that excuses the command may need one. */
    private boolean holdsWithoutPendingCommands(InterlockState state) {
        Set<Authorization.ProvenViolation> violations =
                requireNonNull(results.findAuthorization()).getProvenViolations();
        if (violations.isEmpty() || check.pendingCommands().isEmpty()) {
            return true;
        }
        Authorization alone = new CheckedRequest(
                        state, submission, new ConcurrentCheck(check.logTimeMs(), 0, List.of()), null)
                .results.findAuthorization();
        return alone != null && alone.getProvenViolations().containsAll(violations);
    }

    private boolean arePreemptedPermitsIssued(InterlockState state) {
        return results.listPreemptedIds().stream()
                .map(state::findOutstandingPermit)
                .allMatch(permit -> permit != null && permit.state() == PermitState.ISSUED);
    }

    private static Decision getDecision(EntryContent.Answer answer) {
        return (Decision) answer.receipt().reply();
    }

    private static boolean hasSameResult(Decision one, Decision other) {
        return one.outcome() == other.outcome()
                && one.reasons().stream()
                        .map(Reason::code)
                        .toList()
                        .equals(other.reasons().stream().map(Reason::code).toList());
    }

    /** The order of the checks does not need this. It keeps a command from the field if the log already contradicts its proof. */
    private boolean areProofReadingsUnchanged(TopologyState topology) {
        if (deviceReading == null) {
            return true;
        }
        CommandRequest request = requireNonNull(results.findAuthorization()).getRequest();
        Facts facts = createFacts(topology, request);
        return topology.getReading(request.command().device()) == deviceReading
                && supports.stream().allMatch(support -> support.agreesWith(facts));
    }

    private static Facts createFacts(TopologyState topology, CommandRequest request) {
        int device = request.command().device();
        return new Facts(topology)
                .withStatus(
                        device,
                        Status.of(topology.getReading(device), topology.listOtherCommands(device, request.permitId())));
    }

    /** A command whose device the model lacks was checked before its activation, and is never logged. */
    private static void addOutstanding(TopologyState topology, PendingCommand pending) {
        int device = topology.getModel().getPoints().findIndex(pending.device());
        if (device != IdIndex.ABSENT && topology.getModel().isSwitch(device)) {
            topology.putOutstanding(new OutstandingCommand(
                    Objects.requireNonNullElse(pending.permitId(), "pending-" + pending.sequence()),
                    "another request",
                    SafetyChecker.createCommand(topology.getModel(), device, pending.action(), pending.synchronize()),
                    pending.dispatch() ? OutstandingCommand.Phase.DISPATCHED : OutstandingCommand.Phase.ISSUED,
                    pending.checkVersion(),
                    0));
        }
    }
}
