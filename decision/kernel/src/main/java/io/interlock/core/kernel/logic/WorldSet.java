package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HELD_LOAD;
import static io.interlock.core.kernel.network.Feature.HELD_SOURCE;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;
import static io.interlock.core.kernel.network.Feature.REPORTED_LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;
import static io.interlock.core.kernel.network.Feature.UNHELD_LOAD;
import static io.interlock.core.kernel.network.Feature.UNKNOWN_DISCONNECTOR;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The worlds that agree with some facts and with an assignment to some of the uncertain points. Immutable. */
public final class WorldSet {
    private final Facts facts;
    private final FeatureIndex featureIndex;
    private final Adjacency adjacency;
    private final Int2ObjectMap<Truth> assignment;

    private final Step.@Nullable Selection selection;

    public WorldSet(Facts facts) {
        this(facts, Int2ObjectMaps.emptyMap(), null);
    }

    private WorldSet(Facts facts, Int2ObjectMap<Truth> assignment, Step.@Nullable Selection selection) {
        this.facts = facts;
        this.assignment = assignment;
        this.selection = selection;
        featureIndex = facts.getFeatureIndex();
        adjacency = facts.getModel().getAdjacency();
    }

    /** Returns the worlds in which {@code points} have the value {@code isActive}. An assigned point keeps its value. */
    public WorldSet withValues(IntList points, boolean isActive) {
        Int2ObjectMap<Truth> extended = new Int2ObjectOpenHashMap<>(assignment);
        points.forEach(point -> extended.putIfAbsent(point, Truth.of(isActive)));
        return new WorldSet(facts, extended, selection);
    }

    public static WorldSet ofSelection(Facts facts, Step.@Nullable Selection selection) {
        return new WorldSet(facts, Int2ObjectMaps.emptyMap(), selection);
    }

    public boolean hasAssumptions() {
        return selection != null || !assignment.isEmpty();
    }

    public IntList listAssignedPoints() {
        return new IntArrayList(assignment.keySet());
    }

    /** Returns whether a point that these worlds assign or select as active satisfies {@code predicate}. */
    boolean hasAssumedPoint(IntPredicate predicate) {
        return assignment.keySet().intStream().anyMatch(predicate)
                || (selection instanceof Step.UnknownValues(IntSet activePoints)
                        && activePoints.intStream().anyMatch(predicate));
    }

    /** Returns these worlds on facts that record no read. */
    WorldSet withoutRecorder() {
        return new WorldSet(facts.withRecorder(null), assignment, selection);
    }

    public Facts getFacts() {
        return facts;
    }

    public Truth getPointValue(Frame frame, int point) {
        Truth fixedValue = frame.getFixedValue(point);
        return fixedValue != Truth.UNCERTAIN ? fixedValue : readValue(frame, point);
    }

    private Truth readValue(Frame frame, int point) {
        int status = selection == null
                ? facts.getStatus(point, Mode.REQUIREMENTS[frame.mode().ordinal()])
                : facts.getStatus(point);
        return (status & (Status.UNKNOWN | Status.PERMITS)) == 0
                ? Truth.of(status == Status.ACTIVE)
                : selectValue(frame, point, status);
    }

    private Truth selectValue(Frame frame, int point, int status) {
        Truth value = frame.mode().getValue(status);
        if (value != Truth.UNCERTAIN) {
            return value;
        }
        if (selection instanceof Step.PermitPositions(IntSet closedDevices)
                && frame.mode().isDecidedByPermits(status, closedDevices.contains(point))) {
            return Truth.of(closedDevices.contains(point));
        }
        if (selection instanceof Step.UnknownValues(IntSet activePoints) && frame.mode() == Mode.UNKNOWN_SELECTED) {
            value = (activePoints.contains(point) ? Mode.UNKNOWN_ACTIVE : Mode.UNKNOWN_INACTIVE).getValue(status);
        }
        return value != Truth.UNCERTAIN ? value : assignment.getOrDefault(point, value);
    }

    public Truth getEdgeValue(Frame frame, int edge) {
        Truth value = frame.view().getValue(adjacency.getKindOrdinal(edge));
        return value != Truth.UNCERTAIN ? value : getSwitchValue(frame, adjacency.getElement(edge));
    }

    /** Returns the value of the edge of the switch {@code device}, whose position the view of {@code frame} must follow. */
    public Truth getSwitchValue(Frame frame, int device) {
        return frame.view() == View.OBSERVATION && facts.wasRecentlyOpen(device)
                ? Truth.FALSE
                : getPointValue(frame, device);
    }

    /** Returns whether "a path of {@code atom} may end at {@code node}" has at least the value {@code bound}. */
    public boolean isTarget(Atom atom, int node, Truth bound) {
        return atom.isConnection()
                ? node == atom.target()
                : hasFeature(atom.frame(), node, atom.features(), bound)
                        && (atom.ignoredNodes() == null || !atom.ignoredNodes().contains(node));
    }

    /** Returns whether "{@code node} has one of {@code features}" has at least the value {@code bound}. */
    public boolean hasFeature(Frame frame, int node, int features, Truth bound) {
        return (featureIndex.getFixedFeatures(node) & features) != 0
                || (((featureIndex.getVariableFeatures(node) | (Feature.TAGS | Feature.UNHELD)) & features) != 0
                        && hasVariableFeature(frame, node, features, bound));
    }

    private boolean hasVariableFeature(Frame frame, int node, int features, Truth bound) {
        if ((featureIndex.getVariableFeatures(node) & features) != 0) {
            for (int index = 0; index < featureIndex.getPointCount(node); index++) {
                if (givesFeature(frame, featureIndex.getPoint(node, index), features, bound)) {
                    return true;
                }
            }
        }
        int unheld = features & Feature.UNHELD & Feature.addSpecialCases(featureIndex.getFixedFeatures(node));
        if (((unheld & UNHELD_LOAD) != 0 && !facts.hasTagFeature(node, HELD_LOAD))
                || ((unheld & ~UNHELD_LOAD) != 0 && !facts.hasTagFeature(node, HELD_SOURCE))) {
            return true;
        }
        // The certain graph lacks a portable earth that is only about to be applied.
        return facts.hasTagFeature(
                node, frame.mode() == Mode.CERTAIN ? Feature.addSpecialCases(features) & ~EARTH : features);
    }

    /** Returns whether "{@code point} gives its nodes one of {@code features}" has at least the value {@code bound}. */
    public boolean givesFeature(Frame frame, int point, int features, Truth bound) {
        int candidates = featureIndex.getPointFeatures(point) & features;
        if (((candidates & Feature.SENSOR) != 0 && !facts.hasQualifier(point))
                || ((candidates & Feature.RECENT_MOVEMENTS) != 0
                        && (facts.getMovementFeatures(point) & candidates) != 0)) {
            return true;
        }
        return switch (candidates & ~(Feature.SENSOR | Feature.RECENT_MOVEMENTS)) {
            case Feature.NONE -> false;
            case TRAVELING_DISCONNECTOR -> facts.hasAnyFlag(point, Status.IN_TRAVEL);
            case UNKNOWN_DISCONNECTOR, UNKNOWN_DISCONNECTOR | TRAVELING_DISCONNECTOR ->
                facts.hasAnyFlag(point, Status.UNKNOWN);
            case REPORTED_EARTH, REPORTED_LIVE_SENSOR ->
                facts.hasAnyFlag(point, Status.ACTIVE)
                        && getPointValue(frame, point).isAtLeast(bound);
            default -> getPointValue(frame, point).isAtLeast(bound);
        };
    }
}
