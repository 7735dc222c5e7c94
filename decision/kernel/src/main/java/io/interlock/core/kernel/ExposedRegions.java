package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;

import io.interlock.core.kernel.Exposure.Extent;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Movement;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds, from the device of one movement, the nodes at which a permit has an {@link Exposure} to it. */
final class ExposedRegions {
    /** The steps for a region before and after the prover has tried to show that it is empty. */
    private static final int SHORT_STEP_LIMIT = 48;

    private static final int LONG_STEP_LIMIT = 1_024;

    private final Movement movement;
    private final WorldSet worlds;
    private final ClaimChecker checker;
    private final Map<Exposure, Optional<IntSet>> regions = new HashMap<>();

    /** {@code facts} are the current ones, whose worlds include those of all retained readings. */
    ExposedRegions(Movement movement, Facts facts, ClaimChecker checker) {
        this.movement = movement;
        this.checker = checker;
        worlds = new WorldSet(facts);
    }

    /** Returns the nodes of which an exposed permit has one as a terminal, or null if any permit may be exposed. */
    @Nullable
    IntSet findNodes(Exposure exposure) {
        return regions.computeIfAbsent(exposure, unused -> {
                    IntSet nodes = new IntOpenHashSet();
                    boolean isBounded = movement.isEarthingSwitch()
                            ? !movement.isClose()
                                    || (exposure.supplied() & EARTH) == 0
                                    || addSide(exposure, movement.node1(), IdIndex.ABSENT, nodes)
                            : addSide(exposure, movement.node1(), movement.node2(), nodes)
                                    && addSide(exposure, movement.node2(), movement.node1(), nodes);
                    Frame bay = Frame.CONDUCTING.withView(View.WITHOUT_BREAKERS).withPosition(movement.device(), true);
                    isBounded = isBounded
                            && (exposure.extent() != Extent.BAY
                                    || checker.traversal()
                                            .visitRegion(
                                                    worlds,
                                                    bay,
                                                    new IntArrayList(nodes),
                                                    Barrier.NONE,
                                                    LONG_STEP_LIMIT,
                                                    node -> {
                                                        nodes.add(node);
                                                        return true;
                                                    }));
                    return Optional.ofNullable(isBounded ? nodes : null);
                })
                .orElse(null);
    }

    /** Adds the nodes for the side of {@code near}, or returns false. An earthing switch has no {@code far} terminal. */
    private boolean addSide(Exposure exposure, int near, int far, IntSet nodes) {
        Frame open = Frame.CONDUCTING.withView(exposure.view()).withPosition(movement.device(), false);
        Frame lacking = open.withMode(exposure.extent() == Extent.ISLAND ? Mode.POSSIBLE : Mode.CERTAIN);
        Formula condition = allOf(
                exposure.view() == View.SWITCHES_ONLY
                        ? open.withMode(Mode.POSSIBLE).connects(near, far)
                        : Formula.of(true),
                exposure.lacking() == Feature.NONE ? Formula.of(true) : not(lacking.reaches(near, exposure.lacking())),
                exposure.supplied() == Feature.NONE || far == IdIndex.ABSENT
                        ? Formula.of(true)
                        : open.withMode(Mode.POSSIBLE).reaches(far, exposure.supplied()),
                far == IdIndex.ABSENT
                        ? Formula.of(true)
                        : not(open.withMode(Mode.CERTAIN).connects(near, far)));
        Barrier barrier = new Barrier(exposure.lacking(), IntSet.of(far));
        int excluded = exposure.extent() == Extent.TRAVELING ? TRAVELING_DISCONNECTOR : Feature.NONE;
        IntPredicate addRegion = limit -> addRegion(open, near, barrier, excluded, limit, nodes)
                || (exposure.extent() == Extent.BOTH_SIDES
                        && addRegion(open, far, new Barrier(Feature.NONE, IntSet.of(near)), excluded, limit, nodes));
        return addRegion.test(SHORT_STEP_LIMIT)
                || checker.isLemmaProven(condition, worlds.getFacts())
                || addRegion.test(LONG_STEP_LIMIT);
    }

    private boolean addRegion(Frame frame, int start, Barrier barrier, int excludedFeatures, long limit, IntSet nodes) {
        IntList region = new IntArrayList();
        boolean isBounded = checker.traversal()
                .visitRegion(
                        worlds,
                        frame,
                        IntList.of(start),
                        barrier,
                        limit,
                        node -> region.add(node) && !worlds.hasFeature(frame, node, excludedFeatures, Truth.UNCERTAIN));
        nodes.addAll(isBounded ? region : IntList.of());
        return isBounded;
    }
}
