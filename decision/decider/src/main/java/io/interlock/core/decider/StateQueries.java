package io.interlock.core.decider;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Submission;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.decider.request.CommandDecider;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.prover.search.SearchHints;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;

/** Runs the evaluator on a state without deciding or logging anything. */
public final class StateQueries {
    private StateQueries() {}

    /** Returns the verdict and the color changes of a command at the version of {@code state}. */
    public static WhatIfResult previewCommand(InterlockState state, WhatIfRequest request) {
        return new CommandDecider(new DecisionContext(state, ArchiveLookup.EMPTY, state.getLogTimeMs(), 0))
                .previewCommand(request);
    }

    /** Runs the searches of {@code submission} on {@code state}, for a {@link Decider} at a later version. */
    public static void searchHints(
            InterlockState state, Submission submission, ArchiveLookup archive, SearchHints hints) {
        hints.recordSearches(
                state.getTopology().getWorkspace(),
                () -> RequestRouter.answerRequest(
                        new DecisionContext(state, archive, state.getLogTimeMs(), 0), submission));
    }

    /** Returns a checker with the rule modes and tags of {@code state} on {@code topology}, such as a modified copy. */
    public static SafetyChecker createChecker(InterlockState state, TopologyState topology) {
        return new SafetyChecker(
                state.getTables(), state.getSupervision(), topology, state.getRuleModes(), state.getLogTimeMs(), null);
    }

    /**
     * Returns a task for any thread that proves the outstanding permits on {@code model}. The supports stay in that model's
     * cache. Without them, the first checks after an activation would each search for a conflict with every permit.
     */
    public static Runnable createSupportPreparation(InterlockState state, EncodedModel model) {
        InterlockState copy = state.copy();
        return () -> new CommandEvaluator(
                        copy.precomputeActivation(model).grid().getTopology(), copy.getRuleModes(), point -> 0)
                .renewSupports();
    }
}
