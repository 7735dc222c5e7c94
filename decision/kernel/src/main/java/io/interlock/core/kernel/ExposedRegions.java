package io.interlock.core.kernel;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.HELD_LOAD;
import static io.interlock.core.kernel.network.Feature.NONE;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.SOURCES;
import static io.interlock.core.kernel.network.Feature.UNHELD_LOAD;
import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.Exposure.Extent;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Domain;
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
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Finds, from the device of one movement, the devices whose permits have an {@link Exposure} to it. */
final class ExposedRegions {
    /** The steps for a side before the prover has tried to show that it is empty. */
    private static final int SHORT_STEP_LIMIT = 48;

    /** A search without a barrier gets this fraction of the steps, because it ends only in a radial part of the grid. */
    private static final int RADIAL_LIMIT_DIVISOR = 4;

    /** A search with every unknown point closed gets this many times the steps, because the coarse graph cannot bound it. */
    private static final int CLOSED_LIMIT_FACTOR = 16;

    private final SwitchMovement movement;
    private final ExposureTable table;
    private final Facts facts;
    private final WorldSet worlds;
    private final ClaimChecker checker;
    private final Frame open;
    private final int shortLimit;

    /** A larger region is left to the {@link CoarseRegions}. */
    private final int longLimit;

    /** The searches from one terminal so far, which several exposures share. */
    private final Int2ObjectMap<Region> sides = new Int2ObjectOpenHashMap<>();

    /** The exposures that a lemma has excluded or left, by the terminal that lacks the features. */
    private final Map<Side, Boolean> lemmas = new HashMap<>();

    private final Map<Exposure, IntSet> devicesByExposure = new HashMap<>();
    private final CoarseRegions coarseRegions;

    private record Side(Exposure exposure, int terminal) {}

    /**
     * {@code nodes} and {@code points} are incomplete unless the search {@code isBounded} within {@code stepLimit}.
     *
     * @param points those at {@code nodes} that have a permit or an unknown reading
     */
    private record Region(boolean isBounded, int stepLimit, IntList nodes, IntList points) {}

    /** The regions serve each permit whose worlds are among those of {@code facts}. The current ones include those of all retained readings. */
    ExposedRegions(SwitchMovement movement, Facts facts, ClaimChecker checker) {
        this.movement = movement;
        this.facts = facts;
        this.checker = checker;
        table = ExposureTable.of(facts.getModel(), movement.isClose());
        worlds = new WorldSet(facts);
        open = Frame.CONDUCTING.withPosition(movement.device(), false);
        coarseRegions = new CoarseRegions(movement, worlds, checker.traversal());
        longLimit = checker.traversal().getGraphs().getNodeStepLimit();
        // A small network needs no lemma, but only there can a test compare it with an exhaustive oracle.
        shortLimit = Math.min(
                Math.min(SHORT_STEP_LIMIT, longLimit),
                facts.getModel().getNodes().size() / 8);
    }

    /** Adds a superset of the exposed devices to the empty {@code points}, or returns false if that needs a long search. */
    boolean addLocalDevices(Exposure exposure, IntCollection points) {
        return addDevices(exposure, false, points);
    }

    /** Returns a superset of the exposed devices, however large their regions are. */
    IntSet findDevices(Exposure exposure) {
        return devicesByExposure.computeIfAbsent(exposure, unused -> {
            IntSet points = new IntOpenHashSet();
            addDevices(exposure, true, points);
            return points;
        });
    }

    /** Returns false only if a region is large, and it has no permission to search that: {@code isUnlimited}. */
    private boolean addDevices(Exposure exposure, boolean isUnlimited, IntCollection points) {
        if (movement.isEarthingSwitch()) {
            return !movement.isClose()
                    || (exposure.supplied() & EARTH) == 0
                    || addSide(exposure, movement.node1(), IdIndex.ABSENT, isUnlimited, points);
        }
        if (exposure.extent() == Extent.ADJACENT) {
            return addReachedPoints(
                    open, movement.getTerminals(), new Barrier(exposure.lacking()), isUnlimited, points);
        }
        // A bypass and two energized sides are the same with the terminals exchanged.
        boolean isSymmetric = exposure.spansBothSides() && exposure.lacking() == NONE;
        return !movement.changesView(exposure.view())
                || (addSide(exposure, movement.node1(), movement.node2(), isUnlimited, points)
                        && (isSymmetric || addSide(exposure, movement.node2(), movement.node1(), isUnlimited, points))
                        && (points.isEmpty() || extendSides(exposure.extent(), isUnlimited, points)));
    }

    /** Returns true only if {@code device} is exposed in none of {@code groups}. */
    boolean excludesDevice(int device, long groups) {
        return matchAllExposures(groups, exposure -> !findDevices(exposure).contains(device));
    }

    /** As {@link #excludesDevice}, without a long search. */
    boolean excludesDeviceLocally(int device, long groups) {
        IntList points = new IntArrayList();
        return matchAllExposures(groups, exposure -> {
            points.clear();
            return addLocalDevices(exposure, points) && !points.contains(device);
        });
    }

    /** Returns false if one of {@code groups} has no exposure. */
    private boolean matchAllExposures(long groups, Predicate<Exposure> predicate) {
        for (long remaining = groups; remaining != 0; remaining &= remaining - 1) {
            Exposure exposure = table.getExposure(remaining);
            if (exposure == null || !predicate.test(exposure)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns true only if, for the exposure of each of {@code groups}, no side that lacks its features has both a terminal
     * of the permit and one of the command. It searches from either end, and on the permit's own readings.
     */
    boolean excludesPermit(Obligation obligation, long groups, int stepLimit) {
        if (!matchAllExposures(
                groups, exposure -> exposure.lacking() != NONE && exposure.extent().disconnectorFeature == NONE)) {
            return false;
        }
        Exposure previous = null;
        for (long remaining = groups; remaining != 0; remaining &= remaining - 1) {
            Exposure exposure = requireNonNull(table.getExposure(remaining));
            boolean isRepeated =
                    previous != null && previous.view() == exposure.view() && previous.lacking() == exposure.lacking();
            if (!isRepeated
                    && !isSeparate(obligation, exposure, obligation.movement(), movement, stepLimit)
                    && !isSeparate(obligation, exposure, movement, obligation.movement(), stepLimit)) {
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
    private boolean extendSides(Extent extent, boolean isUnlimited, IntCollection points) {
        IntList ends = new IntArrayList();
        points.forEach(point -> {
            if (worlds.givesFeature(open, point, extent.disconnectorFeature, Truth.TRUE)
                    && Domain.mayCarryCurrent(facts, open, point)) {
                ends.addAll(IntList.of(
                        facts.getModel().getNode1(point), facts.getModel().getNode2(point)));
            }
        });
        if (ends.isEmpty()) {
            return true;
        }
        Frame frame = extent == Extent.BAY ? coarseRegions.getBayFrame() : movement.getFrameAfter();
        Barrier barrier = extent == Extent.BAY ? Barrier.NONE : new Barrier(SOURCE);
        return addReachedPoints(frame, ends, barrier, isUnlimited, points);
    }

    /** Adds the points that {@code starts} reach without {@code barrier}, or returns false. */
    private boolean addReachedPoints(
            Frame frame, IntList starts, Barrier barrier, boolean isUnlimited, IntCollection points) {
        if (addRegion(searchRegion(frame, starts, barrier, longLimit), points)) {
            return true;
        } else if (isUnlimited) {
            points.addAll(coarseRegions.searchRegion(frame, starts, barrier).points());
        }
        return isUnlimited;
    }

    /** Adds the points for the case that {@code near} lacks the features, or returns false. An earthing switch has no {@code far} terminal. */
    private boolean addSide(Exposure exposure, int near, int far, boolean isUnlimited, IntCollection points) {
        // A side without a barrier includes every side with one. Each extent needs a permit or an unknown reading
        // there.
        Region whole = getSide(exposure.view(), near, NONE, shortLimit / RADIAL_LIMIT_DIVISOR);
        // In a silent station, a lemma rarely shows more than the searches do.
        if ((whole.isBounded && whole.points.isEmpty())
                || addSideWithin(exposure, near, far, shortLimit, points)
                || ((far == IdIndex.ABSENT || !Status.isSilent(facts.getStatus(movement.device())))
                        && lemmas.computeIfAbsent(
                                new Side(exposure, near),
                                unused -> checker.isLemmaProven(
                                        exposure.defineSides(open, near, far, facts.getModel()), facts)))
                || addSideWithin(exposure, near, far, longLimit, points)
                || (isUnlimited
                        && exposure.extent() == Extent.CERTAINLY_LACKING
                        && addCertainlyLackingSide(exposure, near, points))) {
            return true;
        } else if (isUnlimited) {
            coarseRegions.addSide(
                    exposure, near, far, createBarrier(exposure.view(), near, exposure.lacking(), true), points);
        }
        return isUnlimited;
    }

    /** The side is part of the one that it has with every unknown point closed, and most of those soon reach a source. */
    private boolean addCertainlyLackingSide(Exposure exposure, int near, IntCollection points) {
        Frame frame = open.withView(exposure.view()).withMode(Mode.UNCOMMANDED_ACTIVE);
        return addRegion(
                searchRegion(frame, IntList.of(near), new Barrier(exposure.lacking()), CLOSED_LIMIT_FACTOR * longLimit),
                points);
    }

    private boolean addSideWithin(Exposure exposure, int near, int far, int stepLimit, IntCollection points) {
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

    private static boolean addRegion(Region region, IntCollection points) {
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
            Barrier barrier = createBarrier(view, terminal, lacking, stepLimit != shortLimit);
            side = searchRegion(open.withView(view), IntList.of(terminal), barrier, stepLimit);
            sides.put(key, side);
        }
        return side;
    }

    private Barrier createBarrier(View view, int terminal, int lacking, boolean isLongSearch) {
        return new Barrier(
                lacking,
                IntSet.of(terminal == movement.node1() ? movement.node2() : movement.node1()),
                (lacking & UNHELD_LOAD) != 0 && isLongSearch
                        ? listOtherHeldLoads(open.withView(view), terminal)
                        : List.of());
    }

    /** An isolated zone that certainly has one held load has none that a switch could separate from it. */
    private List<Atom> listOtherHeldLoads(Frame zone, int terminal) {
        return searchRegion(zone.withMode(Mode.CERTAIN), IntList.of(terminal), Barrier.NONE, longLimit)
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
