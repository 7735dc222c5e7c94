package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;
import static io.interlock.core.kernel.network.Feature.REPORTED_LIVE_SENSOR;

import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Formula.Quantifier;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Excludes a {@link Gain} for many formulas at once. A movement changes an atom only if its start reaches a terminal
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
    private final Map<View, Side> smallerSides = new EnumMap<>(View.class);
    private final Map<AtomKind, List<Region>> regions = new HashMap<>();

    private record AtomKind(View view, int features, boolean ignoresNodes) {}

    private record Side(Region region, int otherTerminal) {}

    /** A set of nodes, or all nodes if that is null, with the features that they possibly have. */
    private record Region(@Nullable IntSet nodes, int features) {
        boolean containsNode(int node) {
            return nodes == null || nodes.contains(node);
        }
    }

    /**
     * @param facts the current readings, with a permit for the moved device. Their worlds include those of every frame
     *     and of all retained readings.
     */
    public Influence(Movement movement, Facts facts, Traversal traversal, long stepLimit) {
        this.movement = movement;
        this.traversal = traversal;
        this.stepLimit = stepLimit;
        worlds = new WorldSet(facts);
    }

    /** Returns false only if the movement makes {@code formula} true in no world in which it was false. */
    public boolean maySatisfy(Formula formula) {
        return matchAnyLeaf(
                formula,
                leaf -> leaf instanceof Quantifier quantifier
                        ? maySatisfyBody(quantifier)
                        : matchAnyRegion(leaf, region -> false));
    }

    /** The body for element 0 stands for all: the others differ only in the nodes of their element. */
    private boolean maySatisfyBody(Quantifier quantifier) {
        Formula body = quantifier.body().apply(0);
        Domain domain = quantifier.domain();
        if (!matchAnyLeaf(body, leaf -> matchAnyRegion(leaf, region -> (region.features() & domain.feature()) != 0))) {
            return false;
        }
        IntList elements = domain.listElements(worlds.getFacts(), traversal, stepLimit);
        GridModel model = worlds.getFacts().getModel();
        return elements == null
                || (!elements.isEmpty()
                        && matchAnyLeaf(
                                body,
                                leaf -> matchAnyRegion(
                                        leaf,
                                        region -> elements.intStream()
                                                .anyMatch(element -> domain.feature() == HOLD
                                                        ? region.containsNode(element)
                                                        : region.containsNode(model.getNode1(element))
                                                                || region.containsNode(model.getNode2(element))))));
    }

    private static boolean matchAnyLeaf(Formula formula, Predicate<Formula> predicate) {
        if (!(formula instanceof Junction junction)) {
            return predicate.test(formula);
        }
        for (Formula operand : junction.operands()) {
            if (matchAnyLeaf(operand, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a region of {@code leaf} has one of its ends, or satisfies {@code hasElement}. */
    private boolean matchAnyRegion(Formula leaf, Predicate<Region> hasElement) {
        if (!(leaf instanceof Literal literal)) {
            return true;
        }
        if (Gain.canSatisfy(movement, literal)) {
            Atom atom = literal.atom();
            for (Region region : regions.computeIfAbsent(
                    new AtomKind(atom.frame().view(), atom.features(), atom.ignoredNodes() != null),
                    this::findRegions)) {
                if (region.containsNode(atom.start())
                        || region.containsNode(atom.target())
                        || hasElement.test(region)) {
                    return true;
                }
            }
        }
        return false;
    }

    private List<Region> findRegions(AtomKind kind) {
        int barrier = kind.ignoresNodes() ? Feature.NONE : kind.features();
        if (movement.isEarthingSwitch()) {
            return List.of(exploreSide(kind.view(), movement.node1(), barrier, stepLimit));
        }
        Side smaller = smallerSides.computeIfAbsent(kind.view(), this::findSmallerSide);
        if (kind.features() == Feature.NONE) {
            // A connection that needs the device has an end on each side.
            return List.of(smaller.region());
        }
        // An unknown point may read CLOSED or LIVE in retained readings.
        int features = kind.features()
                | ((kind.features() & REPORTED_EARTH) != 0 ? EARTH : 0)
                | ((kind.features() & REPORTED_LIVE_SENSOR) != 0 ? LIVE_SENSOR : 0);
        return movement.getTerminals()
                .intStream()
                .mapToObj(terminal ->
                        terminal == smaller.otherTerminal() && (smaller.region().features() & features) == 0
                                ? EMPTY
                                : exploreSide(kind.view(), terminal, barrier, stepLimit))
                .toList();
    }

    private Side findSmallerSide(View view) {
        for (long limit = Math.min(FIRST_STEP_LIMIT, stepLimit); limit <= stepLimit; limit *= 4) {
            for (int terminal : movement.getTerminals().toIntArray()) {
                Region region = exploreSide(view, terminal, Feature.NONE, limit);
                if (region.nodes() != null) {
                    return new Side(region, getOtherTerminal(terminal));
                }
            }
        }
        return new Side(UNBOUNDED, IdIndex.ABSENT);
    }

    private Region exploreSide(View view, int terminal, int barrierFeatures, long limit) {
        Frame open = Frame.CONDUCTING.withView(view).withPosition(movement.device(), false);
        IntList nodes = new IntArrayList();
        if (!traversal.visitRegion(
                worlds,
                open,
                IntList.of(terminal),
                new Barrier(barrierFeatures, IntSet.of(getOtherTerminal(terminal))),
                limit,
                nodes::add)) {
            return UNBOUNDED;
        }
        int features = Feature.NONE;
        for (int feature = 1; feature <= Feature.LAST; feature *= 2) {
            for (int index = 0; index < nodes.size() && (features & feature) == 0; index++) {
                features |= worlds.hasFeature(open, nodes.getInt(index), feature, Truth.UNCERTAIN) ? feature : 0;
            }
        }
        return new Region(new IntOpenHashSet(nodes), features);
    }

    private int getOtherTerminal(int terminal) {
        return terminal == movement.node1() ? movement.node2() : movement.node1();
    }
}
