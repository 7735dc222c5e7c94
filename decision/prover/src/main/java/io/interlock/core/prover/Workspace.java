package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.WorkMeter;
import io.interlock.core.kernel.network.NetworkState;

/** The graph searches of one thread, whose arrays are as large as the model. */
public record Workspace(Traversal traversal, PathFinder pathFinder, WorkMeter meter) {
    public Workspace(NetworkState state, SearchGuide guide, WorkMeter meter) {
        this(new Traversal(state.getModel(), meter), new PathFinder(state, guide, meter), meter);
    }

    public long getStepCount() {
        return meter.getStepCount();
    }
}
