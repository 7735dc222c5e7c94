package io.interlock.core.rules;

import static io.interlock.core.topology.Features.BRANCH;
import static io.interlock.core.topology.Features.EARTH;
import static io.interlock.core.topology.Features.EXTERNAL;
import static io.interlock.core.topology.Features.LIVE_SENSOR;
import static io.interlock.core.topology.Features.LOAD;
import static io.interlock.core.topology.Features.REPORTED_EARTH;
import static io.interlock.core.topology.Features.SOURCE;

import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.NodeSearch;
import io.interlock.core.topology.search.Region;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Finds the uncertain devices whose rules a movement can influence in some world, without looking at the others.
 *
 * <p>A rule depends only on the features that a device's terminals reach, and on whether they reach each other. Take
 * the {@link Region} around the movement. A device outside it reaches the movement only through the anchor, so the
 * movement cannot join or separate its terminals. It cannot change their features either if the anchor has, in every
 * world, each feature of the region that matters. This replaces a stored proof for each permit, which every reading
 * change could invalidate; see journal/conflicts.md.
 */
final class Influence {
    /** Beyond this, listing all disconnectors in travel is cheaper than exploring further. */
    private static final long DISCONNECTOR_STEP_BUDGET = 1_000;

    /** Once the exploration has cost this much for each outstanding permit, bounding the rules of all is cheaper. */
    private static final long STEPS_PER_PERMIT = 50;

    private static final long MIN_PERMIT_STEP_BUDGET = 4_000;
    private static final long MAX_PERMIT_STEP_BUDGET = 30_000;
    private static final int NEAREST_PERMIT_TERMINALS = 12;

    private final WhatIf whatIf;
    private final Movement movement;
    private final IntArrayList points = new IntArrayList();
    private int regionFeatures;

    private Influence(WhatIf whatIf, Movement movement) {
        this.whatIf = whatIf;
        this.movement = movement;
    }

    /** Returns a superset of the devices whose outstanding commands can gain a violation from {@code movement}. */
    static int[] findPermitDevices(WhatIf whatIf, Movement movement, boolean includeEarthColor) {
        long stepBudget = Math.clamp(
                STEPS_PER_PERMIT * whatIf.getState().getOutstandingDeviceCount(),
                MIN_PERMIT_STEP_BUDGET,
                MAX_PERMIT_STEP_BUDGET);
        return findPermitDevices(whatIf, movement, includeEarthColor, stepBudget);
    }

    /** Returns the devices of all outstanding commands if the exploration needs more than {@code stepBudget}. */
    static int[] findPermitDevices(WhatIf whatIf, Movement movement, boolean includeEarthColor, long stepBudget) {
        Influence influence = new Influence(whatIf, movement);
        if (!influence.exploreWithin(stepBudget, () -> influence.addPermitRegions(includeEarthColor))) {
            influence.addNearestPermits();
            influence.points.addAll(IntList.of(whatIf.getState().listOutstandingDevices()));
        }
        if (whatIf.getState().hasHolds()) {
            influence.points.addAll(IntList.of(HoldRule.listPermitDevices(whatIf, movement)));
        }
        return influence.selectPoints(influence::hasPermit);
    }

    /**
     * Returns a superset of the disconnectors that {@code movement} can put under load, and that are in travel, or unknown
     * and not behind a breaker.
     */
    static int[] findExposedDisconnectors(WhatIf whatIf, Movement movement) {
        Influence influence = new Influence(whatIf, movement);
        influence.addRegion(View.WITHOUT_BREAKERS, movement.getTerminals(), region -> false);
        TopologyState state = whatIf.getState();
        int[] unknownInZone = influence.selectPoints(state::isUnknownDisconnector);
        if (unknownInZone.length == 0 && !state.hasTravelingDevices()) {
            return unknownInZone;
        }
        influence.points.clear();
        if (!influence.exploreWithin(
                DISCONNECTOR_STEP_BUDGET, () -> influence.addRegion(View.CONDUCTING, influence::isDominatedByAnchor))) {
            influence.points.addElements(0, unknownInZone);
            influence.points.addAll(state.listTravelingDevices());
        }
        IntSet zone = new IntOpenHashSet(unknownInZone);
        return influence.selectPoints(point ->
                state.isUnknownDisconnector(point) && (state.getReading(point).isInTravel() || zone.contains(point)));
    }

    /** Returns whether {@code exploration} finished within {@code stepBudget}. */
    private boolean exploreWithin(long stepBudget, Runnable exploration) {
        return whatIf.getPathSearch()
                .runWithin(
                        stepBudget,
                        () -> {
                            exploration.run();
                            return true;
                        },
                        () -> false);
    }

    private void addPermitRegions(boolean includeEarthColor) {
        if (!movement.isClose() && !movement.isEarthingSwitch()) {
            addRegion(View.SWITCHES_ONLY, region -> true);
            addInfeedsOfBypassedDisconnectors();
        }
        addRegion(View.CONDUCTING, this::isDominatedByAnchor);
        if ((regionFeatures & EXTERNAL) != 0) {
            addRegion(View.SYNCHRONOUS, region -> true);
        }
        // An anchor's load does not dominate here: it may be the boundary load that an earthing permit ignores.
        addRegion(View.ISOLATION, region -> isDominatedByAnchor(region) && hasInAnchorIf(region, LOAD, SOURCE));
        if (movement.isConnecting()) {
            addSwitchesUpToBreakers();
        }
        if (includeEarthColor) {
            addRegion(View.WITHOUT_TRANSFORMERS, region -> hasInAnchorIf(region, EARTH, EARTH));
        }
    }

    /** Two rules look for a reported earth or an unknown disconnector that no breaker separates from a terminal. */
    private void addSwitchesUpToBreakers() {
        Region zone = Region.explore(whatIf.getGraph(View.WITHOUT_BREAKERS), movement.getTerminals(), region -> false);
        if ((zone.getFeatures() & REPORTED_EARTH) != 0 || zone.hasUnknownDisconnector()) {
            NodeSearch.inView(whatIf, View.WITHOUT_BREAKERS, Overlay.ALL_ACTIVE, movement.getTerminals())
                    .listNodes()
                    .forEach(node -> addSwitches(node, device -> true));
        }
    }

    /** The conflicts of the nearest permits are the cheapest to prove. */
    private void addNearestPermits() {
        int pointCount = points.size() + NEAREST_PERMIT_TERMINALS;
        if (whatIf.getState().getOutstandingDeviceCount() > NEAREST_PERMIT_TERMINALS) {
            NodeSearch.inView(whatIf, View.CONDUCTING, Overlay.ALL_ACTIVE, movement.getTerminals())
                    .findNode(node -> {
                        addSwitches(node, this::hasPermit);
                        return points.size() >= pointCount;
                    });
        }
    }

    private void addSwitches(int node, IntPredicate filter) {
        Adjacency adjacency = whatIf.getModel().getAdjacency();
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            if (adjacency.getKind(edge).isSwitch() && filter.test(adjacency.getElement(edge))) {
                points.add(adjacency.getElement(edge));
            }
        }
    }

    private boolean hasPermit(int point) {
        return !whatIf.getState().getOutstanding(point).isEmpty();
    }

    /** Once an unknown disconnector loses its bypass, a close anywhere on its unsupplied sides can put it under load. */
    private void addInfeedsOfBypassedDisconnectors() {
        GridModel model = whatIf.getModel();
        IntArrayList terminals = new IntArrayList();
        for (int disconnector : selectPoints(whatIf.getState()::isUnknownDisconnector)) {
            terminals.add(model.getNode1(disconnector));
            terminals.add(model.getNode2(disconnector));
        }
        if (!terminals.isEmpty()) {
            addRegion(View.CONDUCTING, terminals, region -> region.hasAnchorFeature(SOURCE));
        }
    }

    /** Returns whether no feature of the region can change a verdict for a device behind the anchor. */
    private boolean isDominatedByAnchor(Region region) {
        int newEarths = movement.isClose() ? EARTH | REPORTED_EARTH : 0;
        if ((getFeatures(region) & (SOURCE | LIVE_SENSOR | newEarths)) == 0 && !region.hasUnknownDisconnector()) {
            // An anchor's load does not dominate: it may be a shunt, whose interruption no rule counts.
            return hasInAnchorIf(region, BRANCH, BRANCH | SOURCE) && hasInAnchorIf(region, LOAD, SOURCE);
        }
        // On a side with a source, only a live sensor matters, and a reported earth if there is no live sensor.
        return region.hasAnchorFeature(SOURCE)
                && hasInAnchorIf(region, LIVE_SENSOR | (newEarths & REPORTED_EARTH), LIVE_SENSOR);
    }

    /** A moved earthing switch belongs to the region even if its node is in the anchor. */
    private int getFeatures(Region region) {
        return movement.isEarthingSwitch() ? region.getFeatures() | EARTH : region.getFeatures();
    }

    private boolean hasInAnchorIf(Region region, int regionFeature, int anchorFeatures) {
        return (getFeatures(region) & regionFeature) == 0 || region.hasAnchorFeature(anchorFeatures);
    }

    private void addRegion(View view, Predicate<Region> isAnchorValid) {
        if (movement.affectsView(view)
                && (movement.isEarthingSwitch()
                        || !whatIf.areCertainlyConnected(view, movement.node1(), movement.node2()))) {
            addRegion(view, movement.getTerminals(), isAnchorValid);
        }
    }

    private void addRegion(View view, IntList startNodes, Predicate<Region> isAnchorValid) {
        Region region = Region.explore(whatIf.getGraph(view), startNodes, isAnchorValid);
        points.addAll(region.getPoints());
        regionFeatures |= region.getFeatures();
    }

    /** Returns the matching points other than the moved device, nearest first. */
    private int[] selectPoints(IntPredicate filter) {
        IntArrayList selected = new IntArrayList();
        for (int index = 0; index < points.size(); index++) {
            int point = points.getInt(index);
            if (point != movement.device() && filter.test(point)) {
                selected.add(point);
            }
        }
        return selected.size() < 2
                ? selected.toIntArray()
                : selected.intStream().distinct().toArray();
    }
}
