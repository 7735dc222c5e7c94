package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.network.NetworkState;

/** The graph searches of one thread, whose arrays are as large as the model. Their visited nodes measure the work. */
public record Workspace(Traversal traversal, PathFinder pathFinder) {
    public Workspace(NetworkState state, SearchGuide guide) {
        this(new Traversal(state.getModel()), new PathFinder(state, guide));
    }

    public long getStepCount() {
        return traversal.getStepCount() + pathFinder.getStepCount();
    }
}
