package io.interlock.core.topology;

import io.interlock.core.model.IdIndex;
import org.jspecify.annotations.Nullable;

/**
 * What the searches in one view of one state keep between checks: their arrays, a {@link BypassSearch} and a
 * {@link ComponentIndex}.
 *
 * <p>An index wins when checks are frequent or components large, and a search on demand wins when positions change far
 * more often than they are checked. So the index is brought up to date only once the searches since its last update have
 * cost as much as the update will (the ski rental rule). Both give the same components.
 */
public final class ViewCache {
    /** The estimated cost of applying one change to the index, in visited nodes. */
    private static final int NODES_PER_CHANGE = 8;

    private static final int NEAR_UPDATE_NODE_COUNT = 64;

    private final TopologyState state;
    private final View view;
    private final ChangeLog changes;
    private final BypassSearch bypassSearch;
    private final long rebuildCost;
    private final NodeMap nodeMap;
    private final int[] nodeLinks;
    private @Nullable ComponentIndex index;
    private long indexedChangeCount;
    private int indexedDevice = IdIndex.ABSENT;
    /** The nodes visited since the change with the sequence number {@link #searchCostStart}. */
    private long searchCost;

    private long searchCostStart;
    private long updateCost;
    private int sessionId;

    ViewCache(TopologyState state, View view, ChangeLog changes) {
        this.state = state;
        this.view = view;
        this.changes = changes;
        nodeLinks = new int[state.getModel().getNodes().size()];
        nodeMap = new NodeMap(nodeLinks.length);
        bypassSearch = new BypassSearch(state.getModel(), state.getSearchGuide());
        rebuildCost = 2L * nodeLinks.length;
    }

    /** Passes the arrays and the index to a new user, and returns the id for {@link #requireSession}. */
    public int startSession() {
        nodeMap.clearValues();
        // A rebuild does not pay if its index would be obsolete before searches have cost as much again.
        if (!changes.retainsChange(searchCostStart)) {
            resetSearchCost();
        }
        updateCost = view.isGridWide() ? estimateUpdateCost() : Long.MAX_VALUE;
        return ++sessionId;
    }

    public void requireSession(int expectedId) {
        if (expectedId != sessionId) {
            throw new IllegalStateException("a later WhatIf on the same state has replaced this graph of view " + view);
        }
    }

    public NodeMap getNodeMap() {
        return nodeMap;
    }

    /** Returns one word for each node, with arbitrary content. */
    public int[] getNodeLinks() {
        return nodeLinks;
    }

    /** Returns whether the terminals of {@code device}, which must not conduct in this view, are certainly connected. */
    public boolean hasBypass(int device) {
        return bypassSearch
                .findSmallerSide(device, edge -> state.isEdgeActive(edge, view, device))
                .isEmpty();
    }

    /** Returns whether {@link #countVisit} will soon demand the index, which makes any other search redundant. */
    public boolean isUpdateNear() {
        return updateCost - searchCost < NEAR_UPDATE_NODE_COUNT;
    }

    /** Records that a search has visited one node, and returns whether it should now use {@link #updateIndex}. */
    public boolean countVisit() {
        return ++searchCost > updateCost;
    }

    /** Returns the index for the present state, with {@code uncertainDevice} counted as uncertain. */
    public ComponentIndex updateIndex(int uncertainDevice) {
        if (index == null || estimateUpdateCost() == rebuildCost) {
            index = index == null ? new ComponentIndex(state, view, bypassSearch) : index;
            index.rebuildLabels(uncertainDevice);
        } else {
            for (long change = indexedChangeCount; change < changes.getCount(); change++) {
                index.updateNode(changes.getNode(change), uncertainDevice);
            }
            for (int device : new int[] {indexedDevice, uncertainDevice}) {
                if (device != IdIndex.ABSENT) {
                    index.updateNode(state.getModel().getNode1(device), uncertainDevice);
                }
            }
        }
        indexedChangeCount = changes.getCount();
        indexedDevice = uncertainDevice;
        resetSearchCost();
        return index;
    }

    private void resetSearchCost() {
        searchCost = 0;
        searchCostStart = changes.getCount();
    }

    private long estimateUpdateCost() {
        return index == null || !changes.retainsChange(indexedChangeCount)
                ? rebuildCost
                : Math.min(rebuildCost, (changes.getCount() - indexedChangeCount) * NODES_PER_CHANGE);
    }
}
