package io.interlock.core.rules.condition;

import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.search.Avoidance;
import io.interlock.core.topology.search.PathSearch;

/**
 * The atom of a {@link Condition}: node {@code start} reaches node {@code target} or, if that is absent, one of
 * {@code features}. It is monotone: activating a point can only make it true. So the possible graph refutes an atom,
 * and the certain graph refutes its negation.
 *
 * @param avoidance prunes the search; the conjunction around the atom must imply that no path enters what it names
 */
record Reachability(Frame frame, int start, int target, int features, Avoidance avoidance) implements Condition {
    @Override
    public int evaluate(Assignment assignment, boolean negated) {
        if (negated) {
            int path = findPath(assignment::getStateWithActivationsOptional, Avoidance.NONE);
            if (path >= 0) {
                assignment.logReads(frame.graph().getWhatIf().getPathSearch().getPathPoints(path));
            }
            return path == REFUTED ? SATISFIED : REFUTED;
        }
        // An active point can block a path only by connecting it to an avoided node.
        PointState harmlessState = avoidance.nodes().isEmpty() ? PointState.ACTIVE : PointState.UNCERTAIN;
        return findPath(point -> assignment.readState(point, harmlessState), avoidance);
    }

    private int findPath(Overlay assumptions, Avoidance pruning) {
        PathSearch search = frame.graph().getWhatIf().getPathSearch();
        Overlay overlay = frame.overlay().withFallback(assumptions);
        return target == IdIndex.ABSENT
                ? search.findFeature(frame.graph(), overlay, start, features, pruning)
                : search.findConnection(frame.graph(), overlay, start, target, pruning);
    }

    /** Returns the result of the path search with no point assigned. */
    int computeBound() {
        return findPath(Overlay.EMPTY, avoidance);
    }
}
