package io.interlock.core.prover.topology;

import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.search.Workspace;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Colors single nodes of one state, with one device in a given position. Its answers are exact, and valid until the state
 * changes.
 *
 * <p>To find a fact false takes a search of the whole component, such as a dead grid or a live one without an earth. So that
 * result is kept. The invariant is that no node with a fact known to be false has its feature, or an edge to a node without
 * that mark. Only a change at a node can break it there, so {@link #setPosition} repairs it from the state's change log.
 * See journal/decision-overhead.md.
 */
public final class LocalColoring extends ColorEvidence {
    private static final EdgeFilter POSSIBLY_CLOSED_SWITCHES = EdgeFilter.of(View.SWITCHES_ONLY, Mode.POSSIBLE);
    private static final int BAY_SIZE = 6;
    /** To forget a component of up to this many nodes costs less than to search what it has been joined to. */
    private static final int SMALL_COMPONENT_SIZE = 32;
    /** To forget a fact at all nodes costs less than to list a component of more than this many. */
    private static final int LARGE_COMPONENT_SIZE = 2_048;
    /** To start afresh costs as much as to repair one change for this many nodes, plus the searches that are repeated. */
    private static final int RESET_NODES_PER_CHANGE = 64;

    private static final int MIN_RESET_CHANGE_COUNT = 256;

    private final TopologyState state;
    private final GridModel model;
    private final OverlayGraph graph;
    private final KnownFacts known;
    private final FactSearch search;
    private long changeCount = Integer.MIN_VALUE;
    private long chargedStepCount;
    private int maxFalseComponentSize;
    /** Whether the device's position has earthed a large component. Without that position, each search would flood it again. */
    private boolean hasOverlayForgottenEarths;

    LocalColoring(TopologyState state) {
        this.state = state;
        model = state.getModel();
        graph = new OverlayGraph(state);
        known = new KnownFacts(model.getNodes().size());
        search = new FactSearch(model, graph, known);
    }

    /** Returns whether a grid-forming source is in the certain graph. */
    public boolean isSupplied(int node) {
        return hasFact(ColorFact.IS_SUPPLIED, node);
    }

    /** Lists the nodes that {@code starts} possibly reach through switches alone. */
    public IntList listSwitchyard(IntList starts) {
        return listComponent(POSSIBLY_CLOSED_SWITCHES, starts.toIntArray());
    }

    /** Returns whether switches alone possibly join the two nodes. One of them is usually in a bay, which is searched first. */
    public boolean mayBeBypassed(int node1, int node2) {
        for (int visitLimit = BAY_SIZE; ; visitLimit *= 8) {
            if (search.visitComponent(POSSIBLY_CLOSED_SWITCHES, node -> true, visitLimit, node1)
                    || search.visitComponent(POSSIBLY_CLOSED_SWITCHES, node -> true, visitLimit, node2)) {
                chargeSteps();
                return search.visitedNodes.contains(node1) && search.visitedNodes.contains(node2);
            }
        }
    }

    /** Selects the current state, with all its sensors and with {@code device}, unless it is absent, in the given position. */
    void setPosition(int device, boolean isClosed) {
        int previousDevice = graph.getDevice();
        if (!graph.setPosition(device, isClosed)
                && changeCount == state.getChangeCount()
                && graph.explainedNodes.size() == 0) {
            return;
        }
        boolean restoresEarths = hasOverlayForgottenEarths;
        known.clearTrueFacts();
        IntList explainedNodes = graph.explainedNodes.toList();
        graph.explainedNodes.clear();
        explainedNodes.forEach(this::repairNode);
        if (previousDevice != IdIndex.ABSENT && previousDevice != device) {
            repairKey(previousDevice);
        }
        int resetCost = model.getNodes().size() / RESET_NODES_PER_CHANGE + maxFalseComponentSize;
        if (state.getChangeCount() - changeCount > Math.max(resetCost, MIN_RESET_CHANGE_COUNT)
                || !state.replayChanges(changeCount, this::repairKey)) {
            resetFacts();
        }
        changeCount = state.getChangeCount();
        if (restoresEarths) {
            known.markFalse(ColorFact.IS_EARTHED, ColorFact.MAY_BE_EARTHED);
            repairEarths();
        }
        hasOverlayForgottenEarths = false;
        if (device != IdIndex.ABSENT) {
            repairKey(device);
        }
    }

    /** Takes the live sensors at {@code nodes} as dead, until the next {@link #setPosition}. */
    void explainSensors(IntList nodes) {
        known.clearTrueFacts();
        nodes.forEach(graph.explainedNodes::add);
    }

    @Override
    boolean hasFact(ColorFact fact, int node) {
        if (fact == ColorFact.MAY_REACH_FOLLOWING_SOURCE && !model.hasFollowingSources()) {
            return false;
        }
        if (!known.isTrue(fact, node) && !known.isFalse(fact, node)) {
            searchFact(fact, node);
            chargeSteps();
        }
        return known.isTrue(fact, node);
    }

    IntList listComponent(EdgeFilter filter, int... starts) {
        search.visitComponent(filter, node -> true, Integer.MAX_VALUE, starts);
        chargeSteps();
        return search.visitedNodes.toList();
    }

    private void searchFact(ColorFact fact, int node) {
        if (search.findFeature(fact, node)) {
            known.markTrue(fact, search.visitedNodes);
        } else {
            known.setKnownFalse(fact, search.visitedNodes, true);
            maxFalseComponentSize = Math.max(maxFalseComponentSize, search.visitedNodes.size());
        }
    }

    /** Earthed zones are small, so it marks all nodes as without an earth, and repairs that at each earth. */
    private void resetFacts() {
        maxFalseComponentSize = 0;
        known.resetToFalse(ColorFact.IS_EARTHED, ColorFact.MAY_BE_EARTHED);
        repairEarths();
    }

    private void repairEarths() {
        state.getEarthedNodes().forEach(this::repairNode);
        state.getGuide().getEarthingSwitches().forEach(this::repairKey);
    }

    /** An open switch or a dead sensor breaks no invariant. */
    private void repairKey(int key) {
        if (graph.isActive(key, true)) {
            repairActiveKey(key);
        }
    }

    private void repairActiveKey(int key) {
        if (key >= state.getNodeKey(0)) {
            if (key < state.getNodeKey(model.getNodes().size())) {
                repairNode(key - state.getNodeKey(0));
            }
        } else if (model.getNode2(key) == IdIndex.ABSENT) {
            repairNode(model.getNode1(key));
        } else {
            repairEdge(key, model.getNode1(key), model.getNode2(key));
            repairEdge(key, model.getNode2(key), model.getNode1(key));
        }
    }

    private void repairNode(int node) {
        for (int facts = known.getFalseFacts(node); facts != 0; facts &= facts - 1) {
            ColorFact fact = ColorFact.ALL.get(Integer.numberOfTrailingZeros(facts));
            if (graph.hasFeature(fact, node)) {
                forgetComponent(fact, node);
            }
        }
    }

    private void repairEdge(int device, int node, int otherNode) {
        for (int facts = known.getFalseFacts(node) & ~known.getFalseFacts(otherNode); facts != 0; facts &= facts - 1) {
            ColorFact fact = ColorFact.ALL.get(Integer.numberOfTrailingZeros(facts));
            if (graph.hasEdge(fact.edges, model.getAdjacency().findSwitchEdge(node, device))
                    && !tryForgetComponent(fact, node, SMALL_COMPONENT_SIZE)) {
                searchFact(fact, otherNode);
                if (known.isTrue(fact, otherNode)) {
                    forgetComponent(fact, node);
                }
            }
        }
    }

    private void forgetComponent(ColorFact fact, int start) {
        if (!tryForgetComponent(fact, start, LARGE_COMPONENT_SIZE)) {
            known.forgetFalse(fact);
            hasOverlayForgottenEarths |= fact.features == Feature.EARTH;
        }
    }

    private boolean tryForgetComponent(ColorFact fact, int start, int visitLimit) {
        boolean isComplete = search.visitComponent(fact.edges, node -> known.isFalse(fact, node), visitLimit, start);
        if (isComplete) {
            known.setKnownFalse(fact, search.visitedNodes, false);
        }
        return isComplete;
    }

    /** The meter may abort the request, so the invariant must hold here. */
    private void chargeSteps() {
        long stepCount = search.getVisitCount() / Workspace.VISITS_PER_STEP - chargedStepCount;
        chargedStepCount += stepCount;
        state.getWorkMeter().addSteps(stepCount);
    }
}
