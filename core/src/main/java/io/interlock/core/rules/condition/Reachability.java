package io.interlock.core.rules.condition;

import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.PointState;
import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.not;

import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;

/**
 * An atom of a {@link Condition}. Atoms are monotone: activating a point can only make one true. So the possible graph
 * refutes an atom, and the certain graph refutes its negation.
 *
 * <p>The {@code avoided} components of an atom prune its search. The conjunction around the atom must imply that no
 * path enters them, so that they do not change its meaning.
 */
sealed interface Reachability extends Condition {
    Frame frame();

    int findPath(Overlay overlay, boolean pruned);

default boolean isPrunedByActivePoints() { return false; }

    /** Returns what holds in {@code withoutDevice} if this atom's path enters the device at {@code near}. */
    Condition requireCrossing(Frame withoutDevice, int near, int far);

    /** Returns what holds in {@code withoutDevice} if this atom's path ends in an earthing switch at {@code node}. */
    Condition requireEarth(Frame withoutDevice, int node);

    @Override
    default int evaluate(Assignment assignment, boolean negated) {
        if (!negated) {
PointState harmlessState = isPrunedByActivePoints() ? PointState.UNCERTAIN : PointState.ACTIVE;
return findPath(frame().overlay().withFallback(point -> assignment.readState(point, harmlessState)), true); }
Overlay overlay = frame().overlay().withFallback(point -> PointState.of(assignment.readState(point, PointState.INACTIVE) == PointState.ACTIVE));
        return findPath(overlay, false) == SATISFIED ? REFUTED : SATISFIED;
    }

    @Override
    default Condition requireCause(Movement movement, boolean negated) {
        if (movement.isClose() == negated
                || !movement.affectsView(frame().graph().getView())) {
            return Condition.of(false);
        }
        Frame withoutDevice = frame().withPosition(movement.device(), false);
        Condition cause = movement.isEarthingSwitch()
                ? requireEarth(withoutDevice, movement.node1())
                : movement.matchEitherSide((near, far) -> requireCrossing(withoutDevice, near, far));
        return allOf(negated ? not(this) : this, cause);
    }

    /** Node {@code start} reaches one of {@code features}. */
    record ToFeature(Frame frame, int start, int features, int avoidedFeatures, int avoidedNode) implements Reachability {
@Override
public boolean isPrunedByActivePoints() { return avoidedNode != IdIndex.ABSENT; }

        @Override
        public int findPath(Overlay overlay, boolean pruned) {
            return pruned
                    ? frame.getPathSearch()
                            .findFeature(frame.graph(), overlay, start, features, avoidedFeatures, avoidedNode)
                    : frame.getPathSearch().findFeature(frame.graph(), overlay, start, features);
        }

        @Override
        public Condition requireCrossing(Frame withoutDevice, int near, int far) {
            return allOf(
                    not(withoutDevice.reaches(near, features | avoidedFeatures)),
                    new ToNode(withoutDevice, near, start, features | avoidedFeatures),
                    new ToFeature(withoutDevice, far, features, avoidedFeatures, near));
        }

        @Override
        public Condition requireEarth(Frame withoutDevice, int node) {
            return (features & (Features.EARTH | Features.REPORTED_EARTH)) == 0
                    ? Condition.of(false)
                    : new ToNode(withoutDevice, node, start, avoidedFeatures);
        }
    }

    /** Two nodes are connected. */
    record ToNode(Frame frame, int node1, int node2, int avoidedFeatures) implements Reachability {
        @Override
        public int findPath(Overlay overlay, boolean pruned) {
            return frame.getPathSearch()
                    .findConnection(frame.graph(), overlay, node1, node2, pruned ? avoidedFeatures : Features.NONE);
        }

        @Override
        public Condition requireCrossing(Frame withoutDevice, int near, int far) {
            return allOf(
                    not(withoutDevice.connects(near, far)),
                    withoutDevice.connects(near, node1),
                    withoutDevice.connects(far, node2));
        }

        @Override
        public Condition requireEarth(Frame withoutDevice, int node) {
            return Condition.of(false);
        }
    }
}
