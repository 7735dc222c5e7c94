package io.interlock.core.planning.supply;

import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Objects;

/**
 * Makes each step that moves power wait for those of the earlier {@linkplain Phase#epoch epochs} in its island, on whose
 * capacity and circuits it may rely. The first such step of an epoch is its <em>gate</em>: it waits for all of them, and
 * the others wait for it.
 */
final class EpochDependencies {
    /** An order can wait for only 1,000 others, so a step stands in for the earlier ones once there are this many. */
    static final int MAX_OPEN_STEP_COUNT = 200;

    private final Study study;
    private final NodeGraph graph;
    private final Islands islands;
    private final int lastEpoch;

    /** Each joining of islands redistributes all their generation, so with ratings it is a gate too. */
    private final boolean ordersJoins;

    private final Int2ObjectMap<History> historiesByRoot = new Int2ObjectOpenHashMap<>();

    /** The steps of one island in its latest epoch. */
    private static final class History {
        final IntSet gates = new IntLinkedOpenHashSet();
        final IntSet openSteps = new IntLinkedOpenHashSet();
        int epoch;
    }

    /** {@code study} must be in the state before the first step. */
    EpochDependencies(Study study, int lastEpoch) {
        this.study = study;
        this.lastEpoch = lastEpoch;
        graph = study.getGraph();
        ordersJoins = DcLoadFlow.hasRatings(graph.getModel());
        islands = new Islands(study);
    }

    /** Adds to {@code predecessors} the steps that {@code step}, which the study has just applied, waits for. */
    void addStep(int stepIndex, PlannedStep step, int epoch, IntSet predecessors) {
        if (!step.command().isClose() || !graph.getTerminals(step.getDevice()).allMatch(study::isEnergized)) {
            return;
        }
        List<History> histories = graph.getTerminals(step.getDevice())
                .map(islands::findRoot)
                .mapToObj(historiesByRoot::remove)
                .filter(Objects::nonNull)
                .toList();
        boolean joinsIslands = step.changedNodes().isEmpty()
                && !islands.areSynchronous(
                        graph.getModel().getNode1(step.getDevice()),
                        graph.getModel().getNode2(step.getDevice()));
        islands.followStep(step);
        boolean movesPower = step.changedNodes().isEmpty()
                || step.changedNodes()
                        .intStream()
                        .anyMatch(node -> !graph.getModel().getNodeLoads(node).isEmpty());
        int root = islands.findRoot(graph.getModel().getNode1(step.getDevice()));
        if (movesPower) {
            historiesByRoot.put(
                    root, extendHistories(histories, stepIndex, epoch, ordersJoins && joinsIslands, predecessors));
        } else if (!histories.isEmpty()) {
            historiesByRoot.put(root, histories.getFirst());
        }
    }

    private History extendHistories(
            List<History> histories, int stepIndex, int epoch, boolean isJoin, IntSet predecessors) {
        History result = new History();
        result.epoch = epoch;
        boolean isGate = isJoin;
        for (History history : histories) {
            predecessors.addAll(history.gates);
            result.gates.addAll(history.gates);
            isGate |= history.epoch < epoch;
            (history.epoch < epoch ? predecessors : result.openSteps).addAll(history.openSteps);
        }
        if (isGate || result.gates.size() > 1) {
            result.gates.clear();
            result.gates.add(stepIndex);
        } else if (epoch < lastEpoch) {
            if (result.openSteps.size() >= MAX_OPEN_STEP_COUNT) {
                predecessors.addAll(result.openSteps);
                result.openSteps.clear();
            }
            result.openSteps.add(stepIndex);
        }
        return result;
    }
}
