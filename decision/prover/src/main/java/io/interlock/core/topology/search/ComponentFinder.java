package io.interlock.core.topology.search;

import static io.interlock.core.topology.search.Component.END_OF_LIST;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.topology.ComponentIndex;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.NodeMap;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.ViewCache;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Component}s of one view for one check. It explores each only as far as a query needs, until the
 * {@link ViewCache} makes it switch to the {@link ComponentIndex}, from which all components are complete.
 */
final class ComponentFinder {
    private static final int INITIAL_CAPACITY = 8;
    /** Most devices have a dead end of at most this size, which is cheaper to explore than to look up. */
    private static final int DEAD_END_NODE_COUNT = 4;

    private final TopologyState state;
    private final Adjacency adjacency;
    private final View view;
    private final int device;
    private final ViewCache cache;
    private final int sessionId;
    /** The index of the component of each visited node or, with an index, of each requested label. */
    private final NodeMap componentIndices;

    private final int[] nextNodes;
    private Component[] components = new Component[INITIAL_CAPACITY];
    private int componentCount;
    private boolean isBypassTested;
    private @Nullable ComponentIndex index;

    /** {@code device} counts as uncertain. */
    ComponentFinder(TopologyState state, View view, int device) {
        this.state = state;
        this.adjacency = state.getModel().getAdjacency();
        this.view = view;
        this.device = device;
        cache = state.getViewCache(view);
        sessionId = cache.startSession();
        componentIndices = cache.getNodeMap();
        nextNodes = cache.getNodeLinks();
    }

    Component getComponent(int node) {
        cache.requireSession(sessionId);
        int existing = componentIndices.getValue(index == null ? node : index.getLabel(node));
        if (existing >= 0) {
            return components[existing].findRoot();
        }
        if (componentCount == components.length) {
            components = Arrays.copyOf(components, 4 * componentCount);
        }
        Component component = new Component(componentCount, node);
        components[componentCount++] = component;
        if (index == null) {
            addNode(node, component, false);
        } else {
            completeFromIndex(component, index);
        }
        return component;
    }

    /** Explores {@code start} until it shows one of {@code features} or is complete, and returns its root. */
    Component exploreUntil(Component start, int features) {
        cache.requireSession(sessionId);
        Component component = start.findRoot();
        while ((component.features & features) == 0 && !component.isComplete()) {
            advanceSearch(component, (features & Features.SOURCE) != 0);
            component = component.findRoot();
        }
        return component;
    }

    /**
     * Explores the smaller of two components until they merge or one is complete, which costs at most twice the smaller
     * component (Even and Shiloach's interleaved search).
     *
     * @param firstPenalty is added to the size of {@code first}
     * @return the complete component, or null if the two are the same component
     */
    @Nullable
    Component completeSmaller(Component first, Component second, int firstPenalty) {
        cache.requireSession(sessionId);
        while (true) {
            Component firstRoot = first.findRoot();
            Component secondRoot = second.findRoot();
            if (firstRoot == secondRoot) {
                return null;
            }
            Component smaller = firstRoot.nodeCount + firstPenalty <= secondRoot.nodeCount ? firstRoot : secondRoot;
            if (smaller.isComplete()) {
                return smaller;
            }
            if (smaller.nodeCount <= DEAD_END_NODE_COUNT) {
                expandNode(smaller, false);
            } else if (!isBypassTested && !cache.isUpdateNear()) {
                mergeTerminalsIfBypassed();
            } else {
                advanceSearch(smaller, false);
            }
        }
    }

    /** {@code component} must be complete. */
    boolean containsNode(Component component, int node) {
        int existing = componentIndices.getValue(index == null ? node : index.getLabel(node));
        return existing >= 0 && components[existing].findRoot() == component;
    }

    /** Visits the nodes of the complete {@code component} in an arbitrary order. */
    void forEachNode(Component component, IntConsumer action) {
        if (index == null) {
            for (int node = component.expandedHead; node != END_OF_LIST; node = nextNodes[node]) {
                action.accept(node);
            }
            return;
        }
        int node = component.startNode;
        do {
            action.accept(node);
            node = index.getNextMember(node);
        } while (node != component.startNode);
    }

    private void mergeTerminalsIfBypassed() {
        isBypassTested = true;
        GridModel model = state.getModel();
        int edge = device == IdIndex.ABSENT ? IdIndex.ABSENT : adjacency.findSwitchEdge(model.getNode1(device), device);
        if (edge == IdIndex.ABSENT || state.isEdgeActive(edge, view, device)) {
            return;
        }
        Component first = getComponent(model.getNode1(device));
        Component second = getComponent(model.getNode2(device));
        if (first != second && !first.isComplete() && !second.isComplete() && cache.hasBypass(device)) {
            mergeComponents(first, second);
        }
    }

    private void advanceSearch(Component component, boolean seeksSource) {
        if (cache.countVisit()) {
            switchToIndex();
        } else {
            expandNode(component, seeksSource);
        }
    }

    private void switchToIndex() {
        index = cache.updateIndex(device);
        componentIndices.clearValues();
        for (int position = 0; position < componentCount; position++) {
            Component component = components[position];
            if (component.mergedInto == null) {
                int existing = componentIndices.getValue(index.getLabel(component.startNode));
                if (existing >= 0) {
                    component.mergedInto = components[existing];
                } else {
                    completeFromIndex(component, index);
                }
            }
        }
    }

    private void completeFromIndex(Component component, ComponentIndex source) {
        int label = source.getLabel(component.startNode);
        componentIndices.putValue(label, component.index);
        component.features = source.getFeatures(label);
        component.nodeCount = source.getNodeCount(label);
        component.pendingHead = END_OF_LIST;
    }

    /** Visits the neighbors of the next pending node of the root {@code start}. */
    private void expandNode(Component start, boolean seeksSource) {
        int node = start.pendingHead;
        start.pendingHead = nextNodes[node];
        prependExpanded(start, node, node);
        Component component = start;
        for (int edge = adjacency.getFirstEdge(node), end = adjacency.getFirstEdge(node + 1); edge < end; edge++) {
            int target = adjacency.getTarget(edge);
            int existing = componentIndices.getValue(target);
            if (existing == component.index || !state.isEdgeActive(edge, view, device)) {
                continue;
            }
            if (existing < 0) {
                addNode(target, component, seeksSource && state.getSearchGuide().isCloserToSource(target, node));
            } else {
                component = mergeComponents(components[existing].findRoot(), component);
            }
        }
    }

    private void addNode(int node, Component component, boolean isNext) {
        componentIndices.putValue(node, component.index);
        component.features |= state.getNodeFeatures(node, device) & ~Features.UNCERTAIN_SHUNT;
        component.nodeCount++;
        if (isNext && component.pendingHead != END_OF_LIST) {
            nextNodes[node] = component.pendingHead;
            component.pendingHead = node;
        } else {
            nextNodes[node] = END_OF_LIST;
            appendPending(component, node, node);
        }
    }

    private Component mergeComponents(Component first, Component second) {
        Component root = first.nodeCount >= second.nodeCount ? first : second;
        Component child = root == first ? second : first;
        if (child != root) {
            child.mergedInto = root;
            root.features |= child.features;
            root.nodeCount += child.nodeCount;
            if (child.pendingHead != END_OF_LIST) {
                appendPending(root, child.pendingHead, child.pendingTail);
            }
            if (child.expandedHead != END_OF_LIST) {
                prependExpanded(root, child.expandedHead, child.expandedTail);
            }
        }
        return root;
    }

    private void appendPending(Component component, int head, int tail) {
        if (component.pendingHead == END_OF_LIST) {
            component.pendingHead = head;
        } else {
            nextNodes[component.pendingTail] = head;
        }
        component.pendingTail = tail;
    }

    private void prependExpanded(Component component, int head, int tail) {
        if (component.expandedHead == END_OF_LIST) {
            component.expandedTail = tail;
        }
        nextNodes[tail] = component.expandedHead;
        component.expandedHead = head;
    }
}
