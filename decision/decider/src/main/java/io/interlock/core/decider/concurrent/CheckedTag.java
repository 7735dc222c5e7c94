package io.interlock.core.decider.concurrent;

import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SearchResults;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.EntryContent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hold or portable earth whose searches ran on one version. It counts no pending command, so it is valid only while no command
 * that it must count is approved, and an earth only while no reading of its isolated zone changes. Trusted.
 */
public final class CheckedTag implements CheckResult.Completed {
    private final Submission submission;
    private final long term;
    private final SearchResults results;

    /** For an earth without an obstacle, the sections up to its points of isolation. */
    private int[] zoneSections = {};

    /** Decides {@code submission}, which {@link #needsCheck}, on {@code state}. That stays unchanged. */
    public CheckedTag(InterlockState state, Submission submission, long logTimeMs) {
        this.submission = submission;
        term = state.getTerm();
        results = new SearchResults(state.getVersion(), logTimeMs);
        try {
            if (answerRequest(state, logTimeMs, 0).receipt().reply() instanceof Tag tag
                    && tag.kind() == TagKind.PORTABLE_EARTH
                    && tag.warning() == null) {
                zoneSections = listZoneSections(state, tag);
            }
        } catch (RejectedException e) {
            // The state thread rejects the request itself, with the recorded obstacles.
        }
        results.sealResults();
    }

    /** Returns whether {@code request} adds a tag that needs a search. */
    public static boolean needsCheck(Request request) {
        return request instanceof Request.AddTag addition && addition.kind() != TagKind.DO_NOT_OPERATE;
    }

    /** Returns whether an approval outdates the check of {@code tagRequest}. An issued permit is no obstacle to a hold. */
    public static boolean isOutdatedByApproval(Request tagRequest, boolean isDispatch) {
        return isDispatch || !(tagRequest instanceof Request.AddTag addition && addition.kind() == TagKind.HOLD);
    }

    @Override
    public Submission getSubmission() {
        return submission;
    }

    @Override
    public EntryContent.@Nullable Answer validateAnswer(
            InterlockState state, RecentEntries recentEntries, long logTimeMs, long wallTimeMs) {
        List<RecentEntries.Summary> laterEntries =
                recentEntries.listEntriesAfter(results.getNetworkVersion(), state.getVersion());
        if (laterEntries == null
                || state.getTerm() != term
                || logTimeMs - results.getLogTimeMs() > ConcurrentCheck.MAX_AGE_MS
                || laterEntries.stream().anyMatch(this::isOutdatedBy)
                || Arrays.stream(zoneSections)
                        .anyMatch(section ->
                                state.getTables().grid().getSectionVersion(section) > results.getNetworkVersion())) {
            return null;
        }
        try {
            return answerRequest(state, logTimeMs, wallTimeMs);
        } catch (SearchResults.MissingResultException e) {
            return null;
        }
    }

    private static int[] listZoneSections(InterlockState state, Tag earth) {
        return state.getTopology()
                .listRegion(Frame.CONDUCTING.withView(View.ISOLATION), state.findTagTarget(earth), Feature.NONE)
                .intStream()
                .map(state.getModel()::getNodeSection)
                .distinct()
                .toArray();
    }

    private boolean isOutdatedBy(RecentEntries.Summary entry) {
        RecentEntries.Approval approval = entry.approval();
        return entry.isBarrier()
                || (approval != null
                        && isOutdatedByApproval(
                                submission.request(), approval.command().dispatch()));
    }

    private EntryContent.Answer answerRequest(InterlockState state, long logTimeMs, long wallTimeMs) {
        return RequestRouter.answerRequest(
                new DecisionContext(state, ArchiveLookup.EMPTY, logTimeMs, wallTimeMs, null, results), submission);
    }
}
