package io.interlock.core.prover;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Builds a world for a conjunction greedily, by closing one path after another. */
record PathRouter(List<Literal> literals, Budget budget) {
    /** The search for a certain path only improves a world, so it is short. */
    static final int CERTAIN_PATH_STEPS = 384;

    /** A longer search around a barrier usually floods a live grid. */
    static final int REGION_STEPS = 3_072;

    /** Adds the uncertain points of a path for each of {@code required}. Returns the first that has none, or null. */
    @Nullable
    Literal closePaths(WorldSet worlds, List<Literal> required, boolean avoidsBarriers, IntList points) {
        for (Literal literal : required) {
            WorldSet current = worlds.withValues(points, true);
            if (!points.isEmpty()
                    && budget.findPath(current, literal.atom(), Truth.TRUE, CERTAIN_PATH_STEPS)
                            .isFound()) {
                continue;
            }
            Barrier barrier = avoidsBarriers ? Barrier.deriveFrom(literals, literal.atom(), current) : Barrier.NONE;
            Atom atom = literal.atom().withoutFeatures(barrier.features());
            if (barrier.nodes().contains(atom.start())) {
                return literal;
            }
            PathFinder.Result path = barrier.equals(Barrier.NONE)
                    ? budget.findPath(current, atom, Truth.UNCERTAIN, Long.MAX_VALUE)
                    : findPathAvoiding(current, atom, barrier);
            if (!path.isFound()) {
                return literal;
            }
            addUncertainPoints(current, atom, path, points);
        }
        return null;
    }

    /** Adds the points of {@code path}, from its start, that are uncertain in {@code worlds}. */
    static void addUncertainPoints(WorldSet worlds, Atom atom, PathFinder.Result path, IntList points) {
        GridModel model = worlds.getFacts().getModel();
        path.edges().forEach(edge -> {
            if (worlds.getEdgeValue(atom.frame(), edge) == Truth.UNCERTAIN) {
                points.add(model.getAdjacency().getElement(edge));
            }
        });
        if (!worlds.isTarget(atom, path.endNode(), Truth.TRUE)) {
            model.getShuntPoints(path.endNode())
                    .intStream()
                    .filter(point -> worlds.givesFeature(atom.frame(), point, atom.features(), Truth.UNCERTAIN))
                    .limit(1)
                    .forEach(points::add);
        }
    }

    /** In a large region, the path avoids only the barrier's near surroundings, and may still reach it. */
    private PathFinder.Result findPathAvoiding(WorldSet worlds, Atom atom, Barrier barrier) {
        Workspace workspace = budget.getWorkspace();
        Frame frame = atom.frame();
        IntSet region = new IntOpenHashSet();
        long firstStep = workspace.getStepCount();
        workspace
                .traversal()
                .visitRegion(
                        worlds,
                        frame,
                        IntList.of(atom.start()),
                        barrier,
                        REGION_STEPS,
                        node -> region.add(node) && !worlds.isTarget(atom, node, Truth.UNCERTAIN));
        IntPredicate isAllowed = region::contains;
        if (workspace.getStepCount() - firstStep > REGION_STEPS) {
            IntSet excluded = new IntOpenHashSet();
            barrier.nodes().forEach(node -> excluded.addAll(workspace.pathFinder().listCertainNeighborhood(worlds, frame, node, CERTAIN_PATH_STEPS)));
            isAllowed =
                    node -> !excluded.contains(node) && !worlds.hasFeature(frame, node, barrier.features(), Truth.TRUE);
        }
        PathFinder.Result path =
                workspace.pathFinder().findPathWithin(worlds, atom, budget.requireVisits(), isAllowed);
        budget.requireSteps();
        return path;
    }
}
