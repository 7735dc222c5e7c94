package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The switches of the whole grid that a {@link Domain} needs, for one state and one commanded device, whatever that and the uncertain
 * switches do. Each list is found when it is first requested.
 */
final class GridWideElements {
    /** A longer search leaves its disconnector in the list. */
    private static final int STEP_LIMIT = 256;

    private final Facts widest;
    private final long changeCount;
    private @Nullable IntList travelingDisconnectors;

    /** The results for the traveling disconnectors of the latest list, which may be that of an earlier state. */
    private Int2ObjectMap<Idleness> idlenessByDisconnector = Int2ObjectMaps.emptyMap();

    private @Nullable IntList recentClosings;

    /** The coarse vertices that each recent closing may reach without a grid-forming source, in {@link #islandGeneration}. */
    private final Int2ObjectMap<IntSet> islandsByClosing = new Int2ObjectOpenHashMap<>();

    private long islandGeneration;

    private UnobservedPoints unobserved = new UnobservedPoints(IntList.of(), Support.UNWATCHABLE);

    /** On all facts that agree with {@code support}, {@code points} has those at each node that a grid-following source reaches unobserved. */
    private record UnobservedPoints(IntList points, Support support) {}

    /** {@code support} has the exact status of each key that the searches for {@code isIdle} read, so they would take the same course again. */
    private record Idleness(boolean isIdle, Support support) {}

    /** {@code previous} must be of the same model. Few changes concern the bay of a grid-following source or a disconnector, so their searches are kept. */
    GridWideElements(NetworkState state, int commandedDevice, @Nullable GridWideElements previous) {
        unobserved = previous == null ? unobserved : previous.unobserved;
        idlenessByDisconnector = previous == null ? idlenessByDisconnector : previous.idlenessByDisconnector;
        widest = new Facts(state).withStatus(commandedDevice, Status.UNKNOWN).withTripsAfter(Long.MIN_VALUE);
        changeCount = state.getChangeCount();
    }

    /** Returns those that may carry a current. Each of the others has a certain bypass, or a side without a possible infeed. */
    IntList listTravelingDisconnectors(Traversal traversal) {
        if (travelingDisconnectors == null) {
            WorldSet worlds = new WorldSet(widest);
            IntList devices = IntArrayList.toList(widest.streamTravelingDevices());
            Int2ObjectMap<Idleness> results = new Int2ObjectOpenHashMap<>(devices.size());
            devices.removeIf(device ->
                    !worlds.givesFeature(Frame.CONDUCTING, device, Feature.TRAVELING_DISCONNECTOR, Truth.TRUE)
                            || !Domain.mayCarryCurrent(widest, Frame.CONDUCTING, device)
                            || results.computeIfAbsent(device, unused -> findIdleness(device, traversal)).isIdle);
            idlenessByDisconnector = results;
            travelingDisconnectors = devices;
        }
        return travelingDisconnectors;
    }

    /** Returns those that {@code start} may reach without a grid-forming source. All permits of a dead area share the searches for that. */
    IntStream streamRecentClosings(int start, Traversal traversal) {
        if (recentClosings == null) {
            recentClosings = findRecentClosings(traversal);
        }
        Graph graph = traversal.getGraphs().selectGraph(widest, Frame.CONDUCTING, Level.AREA);
        long generation = traversal.getGraphs().getContraction(widest.state()).getGeneration();
        if (generation != islandGeneration) {
            islandsByClosing.clear();
            islandGeneration = generation;
        }
        return recentClosings
                .intStream()
                .filter(closing -> findIsland(closing, graph, traversal).contains(graph.findVertex(start)));
    }

    private IntSet findIsland(int closing, Graph graph, Traversal traversal) {
        IntList terminals = IntList.of(
                widest.getModel().getNode1(closing), widest.getModel().getNode2(closing));
        IntSet island = islandsByClosing.get(closing);
        if (island == null) {
            IntList ends = IntArrayList.toList(terminals.intStream().map(graph::findVertex));
            island = islandsByClosing.values().stream()
                    .filter(other -> other.containsAll(ends))
                    .findFirst()
                    .orElse(new IntOpenHashSet());
            if (island.isEmpty()) {
                traversal.visitRegion(
                        graph,
                        new WorldSet(widest),
                        Frame.CONDUCTING,
                        terminals,
                        new Barrier(Feature.SOURCE),
                        Long.MAX_VALUE,
                        island::add);
            }
            islandsByClosing.put(closing, island);
        }
        return island;
    }

    /**
     * Returns the switches that may have closed recently, at the nodes that a grid-following source reaches without being observed. On
     * any readings, such a switch has moved, has a permit, may reclose, or is the commanded one.
     */
    private IntList findRecentClosings(Traversal traversal) {
        if (!unobserved.support.agreesWith(widest)) {
            Support.Recorder recorder = new Support.Recorder();
            WorldSet worlds = new WorldSet(widest.withRecorder(recorder));
            IntList sources = widest.getFeatureIndex().getFollowingSourceNodes();
            IntSet points = new IntRBTreeSet();
            Frame frame = Frame.CONDUCTING.withView(View.OBSERVATION);
            traversal.visitRegion(worlds, frame, sources, new Barrier(Feature.SENSOR), Long.MAX_VALUE, node -> {
                SingleNodeGraph.of(widest).forEachPoint(node, points::add);
                return true;
            });
            // A logged proof numbers the elements, so the list must not depend on earlier states: even a smaller region
            // ends the support.
            points.forEach(worlds.getFacts()::getStatus);
            points.forEach(worlds.getFacts()::hasQualifier);
            unobserved = new UnobservedPoints(new IntArrayList(points), new Support(recorder));
        }
        IntList devices = new IntArrayList(unobserved.points);
        devices.removeIf(point -> widest.getModel().getNode2(point) == IdIndex.ABSENT
                || !(point == widest.replacedKey()
                        || widest.hasQualifier(point)
                        || widest.state().isReclosing(point)
                        || (widest.state().getStatus(point) & Status.PERMITS) != 0));
        return devices;
    }

    boolean isValidFor(Facts facts) {
        return widest.state().equals(facts.state())
                && changeCount == facts.state().getChangeCount()
                && widest.replacedKey() == facts.replacedKey();
    }

    private Idleness findIdleness(int device, Traversal traversal) {
        Idleness previous = idlenessByDisconnector.get(device);
        if (previous != null && previous.support.agreesWith(widest)) {
            return previous;
        }
        Support.Recorder reads = new Support.Recorder();
        boolean isIdle = isIdle(device, new WorldSet(widest.withRecorder(reads)), traversal);
        Support.Recorder exactReads = new Support.Recorder();
        new IntOpenHashSet(reads.getKeys()).forEach(widest.withRecorder(exactReads)::getStatus);
        return new Idleness(isIdle, new Support(exactReads));
    }

    private static boolean isIdle(int device, WorldSet worlds, Traversal traversal) {
        Frame open = Frame.CONDUCTING.withPosition(device, false);
        int node1 = worlds.getFacts().getModel().getNode1(device);
        int node2 = worlds.getFacts().getModel().getNode2(device);
        Barrier otherTerminal = new Barrier(Feature.NONE, IntSet.of(node2), List.of());
        return lacksInfeed(node1, open, worlds, traversal)
                || lacksInfeed(node2, open, worlds, traversal)
                || traversal.visitRegion(
                        worlds,
                        open.withView(View.SWITCHES_ONLY),
                        IntList.of(node1),
                        otherTerminal,
                        STEP_LIMIT,
                        node -> false);
    }

    private static boolean lacksInfeed(int node, Frame frame, WorldSet worlds, Traversal traversal) {
        return !traversal.mayReachFeature(
                SingleNodeGraph.of(worlds.getFacts()),
                worlds,
                frame,
                node,
                Barrier.NONE,
                Feature.INFEED | Feature.FOLLOWING_SOURCE,
                STEP_LIMIT);
    }
}
