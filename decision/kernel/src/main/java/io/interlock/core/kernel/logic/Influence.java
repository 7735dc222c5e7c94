package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HELD_LOAD;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.UNHELD_LOAD;
import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prunes the {@link Gain} of many formulas at once. A path needs the moved device only if its start reaches a terminal
 * that reaches neither the other terminal nor a target. The region of such starts is computed once for each kind of atom.
 */
public final class Influence {
    private static final Region EMPTY = new Region(IntSet.of(), Feature.NONE);

    /** The result of a search that exceeds its limit. */
    private static final Region UNBOUNDED = new Region(null, ~Feature.NONE);

    private static final int FIRST_STEP_LIMIT = 32;

    private final Movement movement;
    private final WorldSet worlds;
    private final Traversal traversal;
    private final long stepLimit;
    private final Map<View, Sides> sidesByView = new EnumMap<>(View.class);
    private final Int2ObjectMap<Sides> startsByKind = new Int2ObjectOpenHashMap<>();

    private final IdentityHashMap<Region, Map<Domain, Region>> approaches = new IdentityHashMap<>();

    /** A region around each terminal. */
    private record Sides(Region first, Region second) {}

    /** A set of nodes, or all nodes if that is null, with the features that they possibly have. */
    private record Region(@Nullable IntSet nodes, int features) {
        boolean containsNode(int node) {
            return nodes == null || nodes.contains(node);
        }
    }

    /**
     * The worlds of {@code facts} must include those of every frame and of all retained readings. So they are the
     * current readings, with a permit for the moved device.
     */
    public Influence(Movement movement, Facts facts, Traversal traversal, long stepLimit) {
        this.movement = movement;
        this.traversal = traversal;
        this.stepLimit = stepLimit;
        worlds = new WorldSet(facts);
    }

    /**
     * Returns sets of nodes. The {@link Gain} of a formula with {@code footprint} is false unless one of them has an end of
     * an atom outside its quantified elements. Returns null if any formula may gain.
     */
    public @Nullable Set<IntSet> findRegions(Footprint footprint) {
        Set<IntSet> regions = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Literal literal : footprint.literals) {
            for (Region region : listRegions(literal)) {
                if (region.nodes() == null || (region.features() & footprint.elementFeatures) != 0) {
                    return null;
                }
                regions.add(region.nodes());
            }
        }
        return regions;
    }

    /**
     * Returns the nodes at which the movement can make a permit violate a hold, or null for all. Each clause needs a
     * held section that, after the movement, reaches a terminal of both devices and no source.
     */
    public @Nullable Set<IntSet> findHoldRegions() {
        boolean shrinksZone = !movement.isClose() && movement.kind() != SwitchKind.BREAKER;
        Set<IntSet> regions = Collections.newSetFromMap(new IdentityHashMap<>());
        for (View view : shrinksZone ? List.of(View.CONDUCTING, View.ISOLATION) : List.of(View.CONDUCTING)) {
            Barrier barrier = new Barrier(view == View.ISOLATION ? SOURCE | UNHELD_LOAD : SOURCE, IntSet.of());
            for (int terminal : movement.getTerminals()) {
                Region region = exploreRegion(movement.getFrameAfter().withView(view), terminal, barrier, stepLimit);
                if (region.nodes() == null) {
                    return null;
                } else if ((region.features() & HOLD) != 0) {
                    regions.add(region.nodes());
                }
            }
        }
        return regions;
    }

    /** Returns false only if {@code atom} never needs a path that enters the device at {@code terminal}. */
    boolean mayEnterDevice(Atom atom, int terminal) {
        Sides starts = getStarts(atom);
        boolean isFirst = terminal == movement.node1();
        return (isFirst ? starts.first() : starts.second()).containsNode(atom.start())
                && (!atom.isConnection() || (isFirst ? starts.second() : starts.first()).containsNode(atom.target()));
    }

    /** Selects all elements whose body the movement may make true, or returns null if there is none. */
    @Nullable
    IntPredicate selectElements(Quantifier quantifier) {
        int feature = quantifier.getDomain().feature();
        Set<Region> regions = Collections.newSetFromMap(new IdentityHashMap<>(4));
        for (Literal literal : quantifier.getSampleLiterals()) {
            for (Region region : listRegions(literal)) {
                if (region.containsNode(literal.atom().start())
                        || region.containsNode(literal.atom().target())) {
                    return element -> true;
                } else if ((region.features() & feature) != 0) {
                    regions.add(region);
                }
            }
        }
        regions.removeIf(region -> !getApproach(region, quantifier.getDomain())
                .containsNode(quantifier.getDomain().start()));
        GridModel model = worlds.getFacts().getModel();
        return regions.isEmpty()
                ? null
                : element -> regions.stream()
                        .anyMatch(region -> feature == HELD_LOAD
                                ? region.containsNode(element)
                                : region.containsNode(model.getNode1(element))
                                        || region.containsNode(model.getNode2(element)));
    }

    /** Returns regions of which one has an end of {@code literal} if the movement can make it true. */
    private List<Region> listRegions(Literal literal) {
        if (literal.isPositive() != movement.isClose()) {
            return List.of();
        }
        Sides starts = getStarts(literal.atom());
        // A connection has an end in each region, so the bounded one suffices.
        return literal.atom().isConnection()
                ? List.of(starts.first().nodes() == null ? starts.second() : starts.first())
                : List.of(starts.first(), starts.second());
    }

    /** Returns the starts from which a domain like {@code domain} can have an element in {@code region}. */
    private Region getApproach(Region region, Domain domain) {
        Frame frame = Frame.CONDUCTING.withView(domain.frame().view());
        return approaches
                .computeIfAbsent(region, unused -> new HashMap<>())
                .computeIfAbsent(
                        new Domain(frame, IdIndex.ABSENT, domain.feature(), domain.barrierFeatures()), unused -> {
                            Adjacency adjacency = worlds.getFacts().getModel().getAdjacency();
                            IntList starts = new IntArrayList(requireNonNull(region.nodes()));
                            // A disconnector may be reached at its terminal outside the region.
                            requireNonNull(region.nodes())
                                    .forEach(node -> IntStream.range(
                                                    adjacency.getFirstEdge(node), adjacency.getFirstEdge(node + 1))
                                            .forEach(edge -> starts.add(adjacency.getTarget(edge))));
                            starts.removeIf(node -> !worlds.hasFeature(frame, node, domain.feature(), Truth.UNCERTAIN));
                            IntList nodes = new IntArrayList();
                            return traversal.visitRegion(
                                            worlds,
                                            frame,
                                            starts,
                                            new Barrier(domain.barrierFeatures(), IntSet.of()),
                                            stepLimit,
                                            nodes::add)
                                    ? new Region(new IntOpenHashSet(nodes), Feature.NONE)
                                    : UNBOUNDED;
                        });
    }

    private Sides getStarts(Atom atom) {
        int kind = atom.getKind();
        Sides starts = startsByKind.get(kind);
        if (starts == null) {
            starts = findStarts(atom.frame().view(), atom.features(), atom.ignoredNodes() != null);
            startsByKind.put(kind, starts);
        }
        return starts;
    }

    private Sides findStarts(View view, int features, boolean ignoresNodes) {
        int barrier = ignoresNodes ? Feature.NONE : features;
        if (movement.isEarthingSwitch()) {
            boolean isTarget = (features & (movement.isClose() ? EARTH : EARTH | REPORTED_EARTH)) != 0;
            return new Sides(isTarget ? exploreSide(view, movement.node1(), barrier, stepLimit) : EMPTY, EMPTY);
        }
        Sides sides = sidesByView.computeIfAbsent(view, this::findSides);
        if (features == Feature.NONE) {
            return sides;
        }

        return new Sides(
                (sides.second().features() & features) == 0
                        ? EMPTY
                        : exploreSide(view, movement.node1(), barrier, stepLimit),
                (sides.first().features() & features) == 0
                        ? EMPTY
                        : exploreSide(view, movement.node2(), barrier, stepLimit));
    }

    /** Bounds only the smaller side. */
    private Sides findSides(View view) {
        if (view.getValue((movement.kind() == SwitchKind.BREAKER ? EdgeKind.BREAKER : EdgeKind.ISOLATOR).ordinal())
                != Truth.UNCERTAIN) {
            return new Sides(EMPTY, EMPTY);
        }
        Sides sides = new Sides(UNBOUNDED, UNBOUNDED);
        for (long limit = FIRST_STEP_LIMIT;
                limit <= stepLimit
                        && sides.first().nodes() == null
                        && sides.second().nodes() == null;
                limit *= 4) {
            Region first = exploreSide(view, movement.node1(), Feature.NONE, limit);
            sides = new Sides(
                    first,
                    first.nodes() == null ? exploreSide(view, movement.node2(), Feature.NONE, limit) : UNBOUNDED);
        }
        return sides;
    }

    private Region exploreSide(View view, int terminal, int barrierFeatures, long limit) {
        Frame open = Frame.CONDUCTING.withView(view).withPosition(movement.device(), false);
        Barrier barrier = new Barrier(
                barrierFeatures, IntSet.of(terminal == movement.node1() ? movement.node2() : movement.node1()));
        return exploreRegion(open, terminal, barrier, limit);
    }

    private Region exploreRegion(Frame frame, int start, Barrier barrier, long limit) {
        IntList nodes = new IntArrayList();
        if (!traversal.visitRegion(worlds, frame, IntList.of(start), barrier, limit, nodes::add)) {
            return UNBOUNDED;
        }
        int features = Feature.NONE;
        for (int node : nodes.toIntArray()) {
            if (worlds.hasFeature(frame, node, ~features, Truth.UNCERTAIN)) {
                for (int feature = 1; feature <= Feature.LAST; feature *= 2) {
                    features |= worlds.hasFeature(frame, node, feature, Truth.UNCERTAIN) ? feature : 0;
                }
            }
        }
        // An unknown point may read CLOSED or LIVE in retained readings.
        return new Region(new IntOpenHashSet(nodes), Feature.addSpecialCases(features));
    }
}
