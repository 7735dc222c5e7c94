package io.interlock.core.decider;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.decider.check.SafetyChecker;
import io.interlock.core.decider.request.CommandDecider;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.loading.SharedFactorization;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.prover.topology.TopologyVersion;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import java.util.stream.Stream;

/** Runs the evaluator on a state without deciding or logging anything. */
public final class StateQueries {
    /** About 4 ms. */
    private static final long INDEX_STEP_LIMIT = 40_000;

    private StateQueries() {}

    /** Returns the verdict and the color changes of a command at the version of {@code state}. */
    public static WhatIfResult previewCommand(InterlockState state, WhatIfRequest request) {
        return new CommandDecider(new DecisionContext(state, ArchiveLookup.EMPTY, state.getLogTimeMs(), 0))
                .previewCommand(request);
    }

    /**
     * Does now, within a small work limit, what the next check on {@code state} would have to do for its
     * indexes. Returns whether that is complete.
     */
    public static boolean updateIndexes(InterlockState state) {
        TopologyState topology = state.getTopology();
        refreshFactorization(state, topology);
        try {
            return topology.getWorkMeter().runWithin(INDEX_STEP_LIMIT, () -> {
                renewSupports(topology, state.getRuleModes()).updateSearchIndexes();
                return true;
            });
        } catch (WorkMeter.LimitExceededException e) {
            return false;
        }
    }

    /** Returns a checker with the rule modes and tags of {@code state} on {@code topology}, such as a modified copy. */
    public static SafetyChecker createChecker(InterlockState state, TopologyState topology) {
        return new SafetyChecker(state, topology, /* checksReleases= */ true, state.getLogTimeMs(), null, null);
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
            refreshFactorization(state, context);
            next.addSpareContext(context);
        }
    }

    private static void refreshFactorization(InterlockState state, TopologyState topology) {
        if (state.getPowerReadings().isConfigured()) {
            SharedFactorization.refreshFactorization(topology);
        }
    }

    /** Returns {@code topology}. */
    private static TopologyState renewSupports(TopologyState topology, RuleModes modes) {
        new CommandEvaluator(topology, modes, point -> 0).renewSupports();
        return topology;
    }
}
