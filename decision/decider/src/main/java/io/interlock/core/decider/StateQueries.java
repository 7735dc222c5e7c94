package io.interlock.core.decider;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Permit;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.decider.request.CommandDecider;
import io.interlock.core.decider.request.RequestRouter;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.kernel.network.NetworkVersion;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.prover.search.SearchAttempt;
import io.interlock.core.prover.search.SearchHints;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.prover.topology.TopologyVersion;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.PermitRecord;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the evaluator on a state without deciding or logging anything. */
public final class StateQueries {
    /** About 1 ms. */
    private static final long SUPPORT_STEP_LIMIT = 10_000;

    private StateQueries() {}

    /** Returns the verdict and the color changes of a command at the version of {@code state}. */
    public static WhatIfResult previewCommand(InterlockState state, WhatIfRequest request) {
        return new CommandDecider(new DecisionContext(state, ArchiveLookup.EMPTY, state.getLogTimeMs(), 0))
                .previewCommand(request);
    }

    /** Runs the searches of {@code submission} on {@code state}, for a {@link Decider} at a later version. */
    public static void searchHints(
            InterlockState state, Submission submission, ArchiveLookup archive, SearchHints hints) {
        AtomicReference<EntryContent.@Nullable Answer> answer = new AtomicReference<>();
        hints.recordSearches(
                state.getTopology().getWorkspace(),
                () -> answer.set(RequestRouter.answerRequest(
                        new DecisionContext(state, archive, state.getLogTimeMs(), 0), submission)));
        prepareSupports(state, answer.get());
    }

    /**
     * Proves what later commands must preserve for the permit in {@code answer}, if there is one. The supports go to the shared
     * cache, which spares the state thread that search once it has issued the same permit. {@code state} stays unchanged.
     */
    static void prepareSupports(InterlockState state, EntryContent.@Nullable Answer answer) {
        PermitRecord record = answer == null ? null : answer.permit();
        if (record == null || !record.permit().state().isOutstanding()) {
            return;
        }
        Permit permit = record.permit();
        TopologyState topology = state.getTopology();
        NetworkVersion original = topology.publishNetwork();
        topology.putOutstanding(new OutstandingCommand(
                permit.id(),
                permit.holder(),
                state.getTables().permits().getCommand(permit),
                record.delivery() == null ? Phase.ISSUED : Phase.DISPATCHED,
                state.getVersion(),
                0));
        try {
            var unused = topology.getWorkMeter()
                    .runWithin(SUPPORT_STEP_LIMIT, () -> renewSupports(topology, state.getRuleModes()));
        } catch (WorkMeter.LimitExceededException e) {
            // The request must not wait any longer, and the state thread searches for what is missing.
        } finally {
            topology.moveToNetwork(original);
        }
    }

    /**
     * Does now, within the work limit of a first attempt, what the next check on {@code state} would have to do for its
     * indexes. Returns whether that is complete.
     */
    public static boolean updateIndexes(InterlockState state) {
        TopologyState topology = state.getTopology();
        Boolean isComplete = SearchAttempt.FIRST.runCheck(topology.getWorkspace(), () -> {
            renewSupports(topology, state.getRuleModes()).updateSearchIndexes();
            return true;
        });
        return isComplete != null;
    }

    /** Returns a checker with the rule modes and tags of {@code state} on {@code topology}, such as a modified copy. */
    public static SafetyChecker createChecker(InterlockState state, TopologyState topology) {
        return new SafetyChecker(state, topology, /* checksReleases= */ true, state.getLogTimeMs(), null);
    }

    /**
     * Prepares the activation of {@code model} for {@code version}, proves its permits on that model, and leaves {@code
     * contextCount} spare contexts with their indexes. Without the supports, the first checks after an activation would each
     * search for a conflict with every permit.
     */
    public static void prepareContexts(StateVersion version, EncodedModel model, int contextCount) {
        InterlockState state = version.openState();
        TopologyVersion next = state.prepareActivation(model);
        for (TopologyState context :
                Stream.generate(next::takeSpareContext).limit(contextCount).toList()) {
            renewSupports(context, state.getRuleModes()).updateSearchIndexes();
            next.addSpareContext(context);
        }
    }

    /** Returns {@code topology}. */
    private static TopologyState renewSupports(TopologyState topology, RuleModes modes) {
        new CommandEvaluator(topology, modes, point -> 0).renewSupports();
        return topology;
    }
}
