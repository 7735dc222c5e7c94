package io.interlock.core.kernel;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HELD_LOAD;
import static io.interlock.core.kernel.network.Feature.NONE;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.SOURCES;
import static io.interlock.core.kernel.network.Feature.UNHELD_LOAD;

import io.interlock.core.kernel.Exposure.Extent;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.InseparableNodes;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Finds, from the device of one movement, the devices whose permits have an {@link Exposure} to it. */
final class ExposedRegions {
    /** The steps for a side before and after the prover has tried to show that it is empty. */
    private static final int SHORT_STEP_LIMIT = 48;

    private static final int LONG_STEP_LIMIT = 512;

    /** Replaces {@link #LONG_STEP_LIMIT} for {@link #excludesDevice}. It covers many adjacent silent stations. */
    private static final int WIDE_STEP_LIMIT = 16_384;

    /** A search without a barrier gets this fraction of the steps, because it ends only in a radial part of the grid. */
    private static final int RADIAL_LIMIT_DIVISOR = 4;

    private final SwitchMovement movement;
    private final Facts facts;
    private final WorldSet worlds;
    private final ClaimChecker checker;
    private final Frame open;
    private final int shortLimit;

    /** The searches from one terminal so far, which several exposures share. */
    private final Int2ObjectMap<Region> sides = new Int2ObjectOpenHashMap<>();

    private final Map<Exposure, IntPredicate> wideRegions = new HashMap<>();

    /**
     * {@code nodes} and {@code points} are incomplete unless the search {@code isBounded} within {@code stepLimit}.
     *
     * @param points those at {@code nodes} that have a permit or an unknown reading
     */
    private record Region(boolean isBounded, int stepLimit, IntList nodes, IntList points) {}

    /** {@code facts} are the current ones, whose worlds include those of all retained readings. */
    ExposedRegions(SwitchMovement movement, Facts facts, ClaimChecker checker) {
        this.movement = movement;
        this.facts = facts;
        this.checker = checker;
        worlds = new WorldSet(facts);
        open = Frame.CONDUCTING.withPosition(movement.device(), false);
        // A small network needs no lemma, but only there can a test compare it with an exhaustive oracle.
        shortLimit = Math.min(SHORT_STEP_LIMIT, facts.getModel().getNodes().size() / 8);
    }

    /** Adds a superset of the exposed devices to the empty list {@code points}, or returns false if any may be exposed. */
    boolean addDevices(Exposure exposure, IntList points) {
        return addDevices(exposure, LONG_STEP_LIMIT, points);
    }

    private boolean addDevices(Exposure exposure, int longLimit, IntList points) {
        if (movement.isEarthingSwitch()) {
            return !movement.isClose()
                    || (exposure.supplied() & EARTH) == 0
                    || addSide(exposure, movement.node1(), IdIndex.ABSENT, longLimit, points);
        }
        // A bypass and two energized sides are the same with the terminals exchanged.
        boolean isSymmetric = exposure.spansBothSides() && exposure.lacking() == NONE;
        return !movement.changesView(exposure.view())
                || (addSide(exposure, movement.node1(), movement.node2(), longLimit, points)
                        && (isSymmetric || addSide(exposure, movement.node2(), movement.node1(), longLimit, points))
                        && (points.isEmpty() || extendSides(exposure.extent(), longLimit, points)));
    }

    /** Returns true only if {@code device} is exposed in none of {@code groups}. All permits share its far longer searches. */
    boolean excludesDevice(int device, long groups) {
        for (long remaining = groups; remaining != 0; remaining &= remaining - 1) {
            Exposure exposure = ExposureTable.getExposure(remaining);
            if (exposure == null
                    || wideRegions
                            .computeIfAbsent(exposure, this::findExposedDevices)
                            .test(device)) {
                return false;
            }
        }
        return true;
    }

    private IntPredicate findExposedDevices(Exposure exposure) {
        IntList points = new IntArrayList();
        return addDevices(exposure, WIDE_STEP_LIMIT, points) ? points::contains : device -> true;
    }

    /**
     * Returns true only if, for the exposure of each of {@code groups}, no side that lacks its features has both a terminal
     * of the permit and one of the command. It searches from either end, and on the permit's own readings.
     */
    boolean excludesPermit(Obligation obligation, long groups, int stepLimit) {
        Exposure previous = null;
        for (long remaining = groups; remaining != 0; remaining &= remaining - 1) {
            Exposure exposure = ExposureTable.getExposure(remaining);
            if (exposure == null || exposure.lacking() == NONE || exposure.extent().disconnectorFeature != NONE) {
                return false;
            }
            boolean isRepeated =
                    previous != null && previous.view() == exposure.view() && previous.lacking() == exposure.lacking();
            if (!isRepeated
                    && !isSeparate(obligation, exposure, movement, obligation.movement(), stepLimit)
                    && !isSeparate(obligation, exposure, obligation.movement(), movement, stepLimit)) {
                return false;
            }
            previous = exposure;
        }
        return true;
    }

    private boolean isSeparate(
            Obligation obligation, Exposure exposure, SwitchMovement start, SwitchMovement end, int stepLimit) {
        return checker.traversal()
                .visitRegion(
                        new WorldSet(obligation.selectReadings(facts)),
                        open.withView(exposure.view()),
                        start.getTerminals(),
                        new Barrier(exposure.lacking()),
                        stepLimit,
                        node -> node != end.node1() && node != end.node2());
    }

    /** Adds the devices whose close can load a disconnector among {@code points}, or returns false. */
    private boolean extendSides(Extent extent, int longLimit, IntList points) {
        IntList ends = new IntArrayList();
        points.forEach(point -> {
            if (worlds.givesFeature(open, point, extent.disconnectorFeature, Truth.TRUE)) {
                ends.addAll(IntList.of(
                        facts.getModel().getNode1(point), facts.getModel().getNode2(point)));
            }
        });
        if (ends.isEmpty()) {
            return true;
        }
        Region region = extent == Extent.BAY
                ? searchRegion(
                        open.withView(View.WITHOUT_BREAKERS).withPosition(movement.device(), true),
                        ends,
                        Barrier.NONE,
                        longLimit)
                : searchRegion(movement.getFrameAfter(), ends, new Barrier(SOURCE), longLimit);
        return addRegion(region, points);
    }

    /** Adds the points for the case that {@code near} lacks the features, or returns false. An earthing switch has no {@code far} terminal. */
    private boolean addSide(Exposure exposure, int near, int far, int longLimit, IntList points) {
        // A side without a barrier includes every side with one. Each extent needs a permit or an unknown reading
        // there.
        Region whole = getSide(exposure.view(), near, NONE, shortLimit / RADIAL_LIMIT_DIVISOR);
        // In a silent station, a lemma rarely shows more than the searches do.
        return (whole.isBounded && whole.points.isEmpty())
                || addSideWithin(exposure, near, far, shortLimit, points)
                || ((far == IdIndex.ABSENT || !Status.isSilent(facts.getStatus(movement.device())))
                        && checker.isLemmaProven(exposure.defineSides(open, near, far, facts.getModel()), facts))
                || addSideWithin(exposure, near, far, longLimit, points);
    }

    private boolean addSideWithin(Exposure exposure, int near, int far, int stepLimit, IntList points) {
        // A bounded far side may lack what it must supply. If the exposure spans both sides, either has the device.
        Region other =
                far == IdIndex.ABSENT ? null : getSide(exposure.view(), far, NONE, stepLimit / RADIAL_LIMIT_DIVISOR);
        if (other != null
                && other.isBounded
                && (!maySupply(other.nodes, exposure.supplied())
                        || (exposure.spansBothSides() && addRegion(other, points)))) {
            return true;
        }
        // Each view in which a side must lack a source includes CONDUCTING, so one certain path serves them all.
        int sources = exposure.lacking() & SOURCES;
        Region unsupplied = sources == NONE ? null : getSide(View.CONDUCTING, near, sources, shortLimit);
        return (unsupplied != null && unsupplied.isBounded && unsupplied.nodes.isEmpty())
                || addRegion(getSide(exposure.view(), near, exposure.lacking(), stepLimit), points);
    }

    private static boolean addRegion(Region region, IntList points) {
        points.addAll(region.points);
        return region.isBounded;
    }

    private boolean maySupply(IntList nodes, int features) {
        boolean isFound = features == NONE;
        for (int index = 0; index < nodes.size() && !isFound; index++) {
            isFound = worlds.hasFeature(open, nodes.getInt(index), features, Truth.UNCERTAIN);
        }
        return isFound;
    }

    /** Returns what {@code terminal} reaches in {@code view} without the other terminal and {@code lacking}. */
    private Region getSide(View view, int terminal, int lacking, int stepLimit) {
        boolean isFirst = terminal == movement.node1();
        int key = (lacking << 8) | (view.ordinal() << 1) | (isFirst ? 1 : 0);
        Region side = sides.get(key);
        if (side == null || (!side.isBounded && side.stepLimit < stepLimit)) {
            Barrier barrier = new Barrier(
                    lacking,
                    IntSet.of(isFirst ? movement.node2() : movement.node1()),
                    (lacking & UNHELD_LOAD) == 0 || stepLimit == shortLimit
                            ? List.of()
                            : listOtherHeldLoads(open.withView(view), terminal));
            side = searchRegion(open.withView(view), IntList.of(terminal), barrier, stepLimit);
            sides.put(key, side);
        }
        return side;
    }

    /** An isolated zone that certainly has one held load has none that a switch could separate from it. */
    private List<Atom> listOtherHeldLoads(Frame zone, int terminal) {
        return searchRegion(zone.withMode(Mode.CERTAIN), IntList.of(terminal), Barrier.NONE, LONG_STEP_LIMIT)
                .nodes
                .intStream()
                .filter(node -> facts.hasTagFeature(node, HELD_LOAD))
                .limit(1)
                .mapToObj(node -> new Atom(
                        zone, terminal, HELD_LOAD, IdIndex.ABSENT, InseparableNodes.findAround(facts.getModel(), node)))
                .toList();
    }

    private Region searchRegion(Frame frame, IntList starts, Barrier barrier, int stepLimit) {
        IntList nodes = new IntArrayList();
        IntList points = new IntArrayList();
        boolean isBounded = checker.traversal().visitRegion(worlds, frame, starts, barrier, stepLimit, nodes::add);
        for (int number = 0; isBounded && number < nodes.size(); number++) {
            for (int index = 0; index < facts.getFeatureIndex().getPointCount(nodes.getInt(number)); index++) {
                int point = facts.getFeatureIndex().getPoint(nodes.getInt(number), index);
                if (facts.hasAnyFlag(point, Status.PERMITS | Status.UNKNOWN)) {
                    points.add(point);
                }
            }
        }
        return new Region(isBounded, stepLimit, nodes, points);
    }
}
