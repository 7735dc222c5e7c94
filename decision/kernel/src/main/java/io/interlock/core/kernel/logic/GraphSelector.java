package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.contraction.Contraction;
import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.NetworkState;
import org.jspecify.annotations.Nullable;

/** Gives a search the contracted graph only where that has the same paths as the nodes. One thread's searches share it. */
public final class GraphSelector {
    private static final int DEFAULT_NODE_STEP_LIMIT = 512;
    private static final int MAX_BACKLOG_SIZE = 512;
    private static final int STATIONS_PER_CHECK = 8;

    private final StepCounter meter;
    private int nodeStepLimit = DEFAULT_NODE_STEP_LIMIT;
    private @Nullable Contraction contraction;
    private @Nullable GridWideElements elements;

    public GraphSelector(StepCounter meter) {
        this.meter = meter;
    }

    /** Returns the steps after which a search of single nodes starts again on the contracted graph, where it has no support. */
    public int getNodeStepLimit() {
        return nodeStepLimit;
    }

    /** A low limit lets a test compare the contraction with an exhaustive oracle, whose networks are too small to need it. */
    public void setNodeStepLimit(int stepLimit) {
        nodeStepLimit = stepLimit;
    }

    /** Returns whether {@code view} has every edge that the contraction follows. */
    public static boolean canContract(View view) {
        return view.includesView(View.CONDUCTING);
    }

    /** Returns the contraction of {@code state}, which may be outdated. */
    public Contraction getContraction(NetworkState state) {
        if (contraction == null || !contraction.getState().equals(state)) {
            contraction = new Contraction(state);
        }
        return contraction;
    }

    /** Contracts a few stations if many have changed, so that the next long search does not pay for all changes since the last. */
    public void reduceBacklog() {
        if (contraction != null) {
            contraction.contractStations(MAX_BACKLOG_SIZE, STATIONS_PER_CHECK);
        }
    }

    /** Builds the contraction of {@code state} ahead of its first long search, except for a small backlog. */
    public void prepareContraction(NetworkState state) {
        getContraction(state).contractStations(MAX_BACKLOG_SIZE, Integer.MAX_VALUE);
    }

    /** Returns whether {@link #selectGraph} for {@code facts} costs nothing. */
    public boolean isCurrent(Facts facts) {
        return contraction != null && contraction.isCurrent(facts.replacedKey());
    }

    /**
     * Returns the graph at {@code level}, with the replaced key of {@code facts} pinned. Returns that of the nodes if {@code
     * frame} omits an edge that the contraction follows or fixes a plain switch, or if {@code facts} replace a node's tags.
     */
    public Graph selectGraph(Facts facts, Frame frame, Level level) {
        if (!canContract(frame.view()) || facts.replacedKey() >= facts.state().getNodeKey(0)) {
            return SingleNodeGraph.of(facts);
        }
        Contraction current = getContraction(facts.state());
        current.applyChanges(facts.replacedKey());
        for (Frame.FixedPosition position = frame.positions(); position != null; position = position.next()) {
            if (current.isPlain(position.device())) {
                return SingleNodeGraph.of(facts);
            }
        }
        return new ContractedGraph(current, level, frame.view(), meter);
    }

    /** Returns the lists for the replaced key of {@code facts}. All proofs of one check share them. */
    GridWideElements getGridWideElements(Facts facts) {
        if (elements == null || !elements.isValidFor(facts)) {
            elements = new GridWideElements(facts.state(), facts.replacedKey(), elements);
        }
        return elements;
    }
}
