package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.model.GridModel;
import io.interlock.core.topology.SearchGuide;

/** The graph searches of one thread, whose arrays are as large as the model. Their visited nodes measure the work. */
public record Workspace(Traversal traversal, PathFinder pathFinder) {
    public Workspace(GridModel model, SearchGuide guide) {
        this(new Traversal(model), new PathFinder(model, guide));
    }

    public long getStepCount() {
        return traversal.getStepCount() + pathFinder.getStepCount();
    }
}
