package io.interlock.core.planning.supply;

import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.SupplyPlan.Cause;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.Restrictions;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The dead nodes that a plan must not energize, and the switches that it cannot close. A node is blocked if it may be
 * earthed, has a hold, lies in a silent station or belongs to tripped equipment, and so is every node that no operable
 * switch separates from it.
 */
public final class Blockers {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final GridModel model;
    private final Restrictions restrictions;
    private final Int2ObjectMap<Blocker> nodeBlockers = new Int2ObjectOpenHashMap<>();
    /** The keys of {@link #nodeBlockers}, which every route search tests for each edge. */
    private final BitSet blockedNodes = new BitSet();

    private final Int2ObjectMap<Blocker> refusedSwitches = new Int2ObjectOpenHashMap<>();

    /** Finds the blocked nodes, except tripped equipment. */
    public Blockers(PlanBuilder plan) {
        this.plan = plan;
        graph = plan.getGraph();
        model = plan.getModel();
        restrictions = plan.getRestrictions();
        for (int station = 0; station < model.getStations().size(); station++) {
            if (restrictions.isSilent(station)) {
                blockNodes(model.getStationNodes(station).intStream(), describeSilence(station));
            }
        }
        graph.getNodes().filter(this::isUsableDeadNode).forEach(node -> {
            Blocker blocker = findOwnBlocker(node);
            if (blocker != null) {
                blockNodes(IntStream.of(node), blocker);
            }
        });
    }

    /** Blocks each line, transformer and feeder next to an unreleased trip or a withdrawal, so that no other breaker energizes it. */
    void blockTrippedEquipment() {
        for (int breaker : restrictions.listTrippedOrWithdrawn()) {
            blockNodes(plan.getStudy().getCircuits().findProtectedTerminals(breaker), describeOpening(breaker));
        }
    }

    /** Blocks the dead ones of {@code nodes} and what cannot be separated from them. Returns whether any was usable. */
    public boolean blockNodes(IntStream nodes, String refusal) {
        return blockNodes(nodes, new Blocker(Cause.REFUSED, null, refusal));
    }

    boolean blockNodes(IntStream nodes, Blocker blocker) {
        int[] start = nodes.filter(this::isUsableDeadNode).toArray();
        if (start.length == 0) {
            return false;
        }
        int station = model.getNodeStation(start[0]);

        // Each silent station is its own cause, so a blocker does not spread into one.
        IntPredicate isAvailable = node -> isUsableDeadNode(node)
                && (model.getNodeStation(node) == station || !restrictions.isSilent(model.getNodeStation(node)));
        IntSet region = graph.collectRegion(
                IntStream.of(start),
                device -> graph.mayConduct(device)
                        && !canOpen(device)
                        && graph.getTerminals(device).allMatch(isAvailable));
        region.intStream().filter(isAvailable).forEach(node -> {
            nodeBlockers.put(node, blocker);
            blockedNodes.set(node);
        });
        return true;
    }

    void refuseSwitch(int device, String refusal) {

        refusedSwitches.put(device, new Blocker(Cause.REFUSED, model.getPoints().getId(device), refusal));
    }

    boolean isBlocked(int node) {
        return blockedNodes.get(node);
    }

    boolean isUsableDeadNode(int node) {
        return !plan.getStudy().isEnergized(node) && !isBlocked(node);
    }

    boolean canOpen(int device) {
        return graph.isClosed(device) && restrictions.isOperable(device);
    }

    /** Returns whether a route may lead through {@code device}. */
    boolean isUsableSwitch(int device) {
        return !refusedSwitches.containsKey(device)
                && (graph.isClosed(device)
                        || (graph.isOpen(device)
                                && restrictions.isOperable(device)
                                && !restrictions.needsRelease(device)));
    }

    @Nullable
    Blocker findNodeBlocker(int node) {
        return nodeBlockers.get(node);
    }

    /** Returns null if {@link #isUsableSwitch}. */
    @Nullable
    Blocker findSwitchBlocker(int device) {
        if (isUsableSwitch(device)) {
            return null;
        }
        if (!graph.isOpen(device) && !graph.isClosed(device)) {
            return describeUncertainty(device);
        }
        List<Tag> tags = restrictions.getDeviceTags(device);
        if (!tags.isEmpty()) {
            return describeTag(tags.getFirst());
        }
        return restrictions.needsRelease(device) ? describeOpening(device) : refusedSwitches.get(device);
    }

    private @Nullable Blocker findOwnBlocker(int node) {
        List<Tag> tags = restrictions.getSectionTags(node);
        if (!tags.isEmpty()) {
            return describeTag(tags.getFirst());
        }
        return model.getShuntPoints(node).isEmpty()
                ? null
                : graph.getEarthingSwitches(node)
                        .filter(graph::mayConduct)
                        .mapToObj(device -> graph.isClosed(device)
                                ? describeSwitch(Cause.EARTHED, device, "is closed")
                                : describeUncertainty(device))
                        .findFirst()
                        .orElse(null);
    }

    private Blocker describeOpening(int device) {
        return describeSwitch(
                restrictions.isTripped(device) ? Cause.TRIPPED : Cause.SWITCHED_OFF,
                device,
                restrictions.describeOpening(device) + ", and no operator has released it");
    }

    private Blocker describeUncertainty(int device) {
        int station = model.getPointStation(device);
        if (restrictions.isSilent(station)) {
            return describeSilence(station);
        }
        return restrictions.hasOutstandingPermit(device)
                ? describeSwitch(Cause.PERMIT, device, "has an outstanding permit")
                : describeSwitch(Cause.UNKNOWN_READING, device, "has an unknown position");
    }

    private Blocker describeSilence(int station) {
        IdIndex stations = model.getStations();
        return new Blocker(
                Cause.UNKNOWN_READING,
                stations.getId(station),
                "Station " + stations.getName(station) + " does not report, so its switches are unknown.");
    }

    private Blocker describeTag(Tag tag) {
        return new Blocker(
                tag.kind() == TagKind.PORTABLE_EARTH ? Cause.EARTHED : Cause.TAGGED,
                tag.id(),
                restrictions.createTagNote(tag).message());
    }

    private Blocker describeSwitch(Cause cause, int device, String predicate) {
        return new Blocker(
                cause, model.getPoints().getId(device), "The " + model.describePoint(device) + " " + predicate + ".");
    }
}
