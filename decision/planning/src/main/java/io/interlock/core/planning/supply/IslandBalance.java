package io.interlock.core.planning.supply;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlannedStep;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The capacity and the load of each island of a plan under construction. A source counts only if it is grid-forming,
 * available and certainly connected. One without {@code maxPowerMw} makes the capacity infinite.
 */
final class IslandBalance {
    private final PlanBuilder plan;
    private final GridModel model;
    private final @Nullable Island[] islandsByNode;
    private final ArrayDeque<PickUp> pickUps = new ArrayDeque<>();

    /** A synchronous area. */
    static final class Island {
        private @Nullable Island parent;
        private double capacityMw;
        private double loadMw;
        private int largestSource = IdIndex.ABSENT;
        private boolean isOverloaded;

        /** The grid-forming ones, available or not. */
        private final IntList sources = new IntArrayList();

        IntList getSources() {
            return sources;
        }

        /** Returns whether a part of this island had a branch above its rating before the plan. */
        boolean isOverloaded() {
            return isOverloaded;
        }

        void markOverloaded() {
            isOverloaded = true;
        }

        double getCapacityMw() {
            return capacityMw;
        }

        double getLoadMw() {
            return loadMw;
        }

        /** Returns {@link IdIndex#ABSENT} if no source counts. */
        int getLargestSource() {
            return largestSource;
        }
    }

    private record PickUp(int stepIndex, PlannedStep step, Island island, double powerMw) {}

    /** {@code plan} must have no step yet. */
    IslandBalance(PlanBuilder plan) {
        this.plan = plan;
        model = plan.getModel();
        islandsByNode = new Island[model.getNodes().size()];
        // Behind an uncertain path, any source may be the one that supplies an island.
        boolean areCapacitiesKnown = model.getDefinition().sources().stream()
                .allMatch(source -> source.gridFollowing() || source.maxPowerMw() != null);
        Islands components = new Islands(plan.getStudy());
        Int2ObjectMap<Island> islandsByRoot = new Int2ObjectOpenHashMap<>();
        plan.getStudy().copyEnergizedNodes().stream().forEach(node -> {
            Island island = islandsByRoot.computeIfAbsent(components.findRoot(node), root -> new Island());
            islandsByNode[node] = island;
            island.loadMw += model.getNodeDemandMw(node);
            if (model.hasFormingSource(node)) {
                model.getNodeSources(node).forEach(source -> addSource(island, source));
            }
        });
        for (Island island : islandsByRoot.values()) {
            if (!areCapacitiesKnown && island.sources.isEmpty()) {
                island.capacityMw = Double.POSITIVE_INFINITY;
            }
        }
    }

    /** Returns the island of the energized {@code node}, without the pick-ups that the plan has rolled back. */
    Island findIsland(int node) {
        while (!pickUps.isEmpty() && !isInPlan(pickUps.peek())) {
            PickUp undone = pickUps.pop();
            findRoot(undone.island()).loadMw -= undone.powerMw();
        }
        return findRoot(requireNonNull(islandsByNode[node]));
    }

    /** Records that the plan's last step has connected {@code nodes}, with {@code powerMw} of load, to {@code island}. */
    void addPickUp(Island island, IntStream nodes, double powerMw) {
        int stepIndex = plan.getStepCount() - 1;
        nodes.forEach(node -> islandsByNode[node] = island);
        island.loadMw += powerMw;
        pickUps.push(new PickUp(stepIndex, plan.getStep(stepIndex), island, powerMw));
    }

    /** Joins the islands of two energized nodes. This cannot be rolled back. */
    void joinIslands(int node1, int node2) {
        Island island = findIsland(node1);
        Island other = findIsland(node2);
        if (!island.equals(other)) {
            other.parent = island;
            island.sources.addAll(other.sources);
            island.isOverloaded |= other.isOverloaded;
            island.capacityMw += other.capacityMw;
            island.loadMw += other.loadMw;
            island.largestSource = selectLarger(island.largestSource, other.largestSource);
        }
    }

    private boolean isInPlan(PickUp pickUp) {
        return pickUp.stepIndex() < plan.getStepCount()
                && plan.getStep(pickUp.stepIndex()).equals(pickUp.step());
    }

    private static Island findRoot(Island island) {
        Island root = island;
        while (root.parent != null) {
            root.parent = requireNonNullElse(root.parent.parent, root.parent);
            root = root.parent;
        }
        return root;
    }

    private void addSource(Island island, int source) {
        if (model.getDefinition().sources().get(source).gridFollowing()) {
            return;
        }
        island.sources.add(source);
        if (plan.getRestrictions().findSourceMark(source) == null) {
            island.capacityMw += getCapacityMw(source);
            island.largestSource = selectLarger(island.largestSource, source);
        }
    }

    private int selectLarger(int source, int other) {
        return source == IdIndex.ABSENT || (other != IdIndex.ABSENT && getCapacityMw(other) > getCapacityMw(source))
                ? other
                : source;
    }

    private double getCapacityMw(int source) {
        return requireNonNullElse(model.getDefinition().sources().get(source).maxPowerMw(), Double.POSITIVE_INFINITY);
    }
}
