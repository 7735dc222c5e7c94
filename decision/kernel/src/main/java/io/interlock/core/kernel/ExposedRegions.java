package io.interlock.core.kernel;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.NONE;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.TRAVELING_DISCONNECTOR;
import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.Exposure.Extent;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds, from the device of one movement, the nodes at which a permit has an {@link Exposure} to it.
 *
 * @param facts the current ones, whose worlds include those of all retained readings
 * @param regions the results so far, which are empty if any permit may be exposed
 * @param sides the same for the searches from one terminal, which several exposures share
 */
record ExposedRegions(
        SwitchMovement movement,
        Facts facts,
        ClaimChecker checker,
        Map<Exposure, Optional<IntList>> regions,
        Map<Side, Optional<IntList>> sides) {
    /** The steps for a region before and after the prover has tried to show that it is empty. */
    private static final int SHORT_STEP_LIMIT = 48;

    private static final int LONG_STEP_LIMIT = 1_024;

    /** What {@code start} reaches in {@code frame} without {@code otherTerminal} and {@code lacking}. */
    record Side(Frame frame, int start, int otherTerminal, int lacking, int stepLimit) {}

    /** Returns the nodes of which an exposed permit has one as a terminal, or null if any permit may be exposed. */
    @Nullable
    IntList findNodes(Category category) {
        List<Exposure> exposures =
                movement.isClose() ? Exposure.listForClose(category) : Exposure.listForOpen(category);
        if (exposures == null
                || exposures.stream()
                        .anyMatch(way ->
                                regions.computeIfAbsent(way, this::findRegion).isEmpty())) {
            return null;
        }
        IntList nodes = new IntArrayList();
        exposures.forEach(way -> nodes.addAll(requireNonNull(regions.get(way)).orElseThrow()));
        return nodes;
    }

    private Optional<IntList> findRegion(Exposure exposure) {
        IntList nodes = new IntArrayList();
        boolean isBounded = movement.isEarthingSwitch()
                ? !movement.isClose() || (exposure.supplied() & EARTH) == 0 || addSide(exposure, true, nodes)
                : addSide(exposure, true, nodes) && addSide(exposure, false, nodes);
        return Optional.ofNullable(isBounded && extendSides(exposure.extent(), nodes) ? nodes : null);
    }

    /** Adds the nodes from which a close can load a disconnector at one of {@code nodes}, or returns false. */
    private boolean extendSides(Extent extent, IntList nodes) {
        Frame bay = Frame.CONDUCTING.withView(View.WITHOUT_BREAKERS).withPosition(movement.device(), true);
        return switch (extent) {
            case BAY -> addRegion(bay, nodes, Barrier.NONE, nodes);
            case TRAVELING -> addRegion(movement.getFrameAfter(), listTravelingEnds(nodes), new Barrier(SOURCE), nodes);
            default -> true;
        };
    }

    private boolean addRegion(Frame frame, IntList starts, Barrier barrier, IntList nodes) {
        return checker.traversal()
                .visitRegion(new WorldSet(facts), frame, starts, barrier, LONG_STEP_LIMIT, nodes::add);
    }

    /** Returns both terminals of each traveling disconnector at one of {@code nodes}. */
    private IntList listTravelingEnds(IntList nodes) {
        Domain domain = new Domain(Frame.CONDUCTING, movement.node1(), TRAVELING_DISCONNECTOR, NONE);
        GridModel model = facts.getModel();
        IntStream devices = domain.listElementsAt(nodes, facts).intStream();
        return IntArrayList.toList(
                devices.flatMap(point -> IntStream.of(model.getNode1(point), model.getNode2(point))));
    }

    /** Adds the nodes for the side of one terminal, or returns false. An earthing switch has no far terminal. */
    private boolean addSide(Exposure exposure, boolean isFirst, IntList nodes) {
        int near = isFirst ? movement.node1() : movement.node2();
        int far = isFirst ? movement.node2() : movement.node1();
        Frame open = Frame.CONDUCTING.withView(exposure.view()).withPosition(movement.device(), false);
        // A small network needs no lemma, but only there can a test compare it with an exhaustive oracle.
        int shortLimit = Math.min(SHORT_STEP_LIMIT, facts.getModel().getNodes().size() / 8);
        for (int limit : new int[] {shortLimit, LONG_STEP_LIMIT}) {
            Optional<IntList> side =
                    sides.computeIfAbsent(new Side(open, near, far, exposure.lacking(), limit), this::listSide);
            if (side.isEmpty() && exposure.extent() == Extent.BOTH_SIDES) {
                side = sides.computeIfAbsent(new Side(open, far, near, NONE, limit), this::listSide);
            }
            if (side.isPresent()) {
                nodes.addAll(side.get());
                return true;
            } else if (limit == shortLimit && checker.isLemmaProven(defineSides(exposure, open, near, far), facts)) {
                return true;
            }
        }
        return false;
    }

    private Optional<IntList> listSide(Side side) {
        Barrier barrier = new Barrier(side.lacking(), IntSet.of(side.otherTerminal()));
        return Optional.ofNullable(
                checker.traversal().listRegion(facts, side.frame(), side.start(), barrier, side.stepLimit()));
    }

    /** Returns what {@code exposure} says about the two sides alone. */
    private static Formula defineSides(Exposure exposure, Frame open, int near, int far) {

        Formula nearSide = exposure.lacking() == NONE ? Formula.of(true) : not(open.reaches(near, exposure.lacking()));
        Formula farSide = exposure.supplied() == NONE
                ? open.withMode(Mode.POSSIBLE).connects(near, far)
                : open.reaches(far, exposure.supplied());
        return far == IdIndex.ABSENT ? nearSide : allOf(nearSide, farSide, not(open.connects(near, far)));
    }
}
