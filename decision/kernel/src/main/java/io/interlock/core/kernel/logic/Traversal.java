package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.SOURCES;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The one graph search of the kernel. It reuses its arrays, so it is neither thread-safe nor reentrant. */
public final class Traversal {
    /** Bounds the numbers, and makes clearing them negligible. */
    private static final int NUMBERS_PER_NODE = 16;

    /** Replaces the parent of a node that the visitor has seen. */
    private static final int VISITED = -2;

    private static final int EXITS_PER_STEP = 8;
    private static final int UNWATCHED_DIVISOR = 8;

    /** The searches of {@link #acceptsRegion} on the contraction. A coarser level is faster in a silent area, but may reject a valid region. */
    private static final List<Attempt> ATTEMPTS = List.of(
            new Attempt(Level.GRID, 1.0 / 16),
            new Attempt(Level.AREA, Integer.MAX_VALUE),
            new Attempt(Level.GRID, 4),
            new Attempt(Level.COARSE, Integer.MAX_VALUE),
            new Attempt(Level.GRID, Integer.MAX_VALUE));

    private final GraphSelector graphs;
    private final EdgeRange exits = new EdgeRange();

    private final Adjacency adjacency;
    private final StepCounter meter;
    private final Support.Recorder sharedRecorder = new Support.Recorder();

    /** For each node, {@link #firstNumber} plus its index in {@link #queue} when it was added, or less if it is not there. */
    private final int[] numbers;

    /** The reached nodes. Those of one certain component are adjacent. */
    private final int[] queue;

    /** By the index at which it was added, for a node of a blocked component: the index and edge that led to it, until a support has that edge. */
    private final int[] parentIndices;

    private final int[] parentEdges;
    private final IntArrayList seeds = new IntArrayList();
    private int firstNumber = 1;
    private int size;

    /** A search at {@code level} that gets {@code limitFactor} times the steps of one of single nodes. */
    private record Attempt(Level level, double limitFactor) {}

    /** Receives the vertices of a region, and returns whether to continue. */
    @FunctionalInterface
    public interface Visitor {
        boolean visitVertex(Graph graph, WorldSet worlds, int vertex);
    }

    public Traversal(GridModel model, StepCounter meter) {
        this(model, meter, new GraphSelector(meter));
    }

    public Traversal(GridModel model, StepCounter meter, GraphSelector graphs) {
        this.meter = meter;
        this.graphs = graphs;
        adjacency = model.getAdjacency();
        numbers = new int[model.getNodes().size()];
        queue = new int[numbers.length];
        parentIndices = new int[numbers.length];
        parentEdges = new int[numbers.length];
    }

    public StepCounter getMeter() {
        return meter;
    }

    public GraphSelector getGraphs() {
        return graphs;
    }

    /** Returns an empty recorder, which the next call empties again. */
    public Support.Recorder resetRecorder() {
        sharedRecorder.clear();
        return sharedRecorder;
    }

    /**
     * Passes to {@code visitor} every node that one of {@code starts} reaches in some of the {@code worlds} in which it
     * does not reach {@code barrier}. Returns false, with nodes left out, if the visitor returns false or the search
     * needs more than {@code stepLimit} steps.
     */
    public boolean visitRegion(
            WorldSet worlds, Frame frame, IntList starts, Barrier barrier, long stepLimit, IntPredicate visitor) {
        return visitRegion(SingleNodeGraph.of(worlds.getFacts()), worlds, frame, starts, barrier, stepLimit, visitor);
    }

    /**
     * Returns whether {@code visitor}, which must reject a vertex if it rejects one of its nodes, accepts the whole region of {@link
     * #visitRegion}. A long search starts again on the contracted graph, and one through a silent area on the coarse graph.
     */
    public boolean acceptsRegion(
            WorldSet worlds, Frame frame, IntList starts, Barrier barrier, long stepLimit, Visitor visitor) {
        Facts facts = worlds.getFacts();
        long firstStep = meter.getStepCount();
        if (facts.recorder() != null || !graphs.isCurrent(facts)) {
            Graph nodes = SingleNodeGraph.of(facts);
            // Without a support to keep, only the readings around a small region are of use, for the basis of a permit.
            boolean isShort = facts.recorder() != null && !facts.recorder().isWatchable() && graphs.isCurrent(facts);
            long nodeLimit = Math.min(stepLimit, graphs.getNodeStepLimit() / (isShort ? UNWATCHED_DIVISOR : 1));
            if (visitRegion(
                    nodes,
                    worlds,
                    frame,
                    starts,
                    barrier,
                    nodeLimit,
                    node -> visitor.visitVertex(nodes, worlds, node))) {
                return true;
            } else if (meter.getStepCount() - firstStep <= nodeLimit || nodeLimit == stepLimit) {
                return false;
            }
        }
        long endStep = firstStep + Math.min(stepLimit, Integer.MAX_VALUE);
        for (Attempt attempt : ATTEMPTS) {
            long limit =
                    Math.min(endStep - meter.getStepCount(), (long) (attempt.limitFactor * graphs.getNodeStepLimit()));
            long attemptEndStep = meter.getStepCount() + limit;
            if (visitLevel(attempt.level, worlds, frame, starts, barrier, limit, visitor)) {
                return true;
            } else if (attempt.level == Level.GRID && meter.getStepCount() <= attemptEndStep) {
                break;
            }
        }
        return false;
    }

    /** As {@link #visitRegion}, for the graph at {@code level}. */
    public boolean visitLevel(
            Level level,
            WorldSet worlds,
            Frame frame,
            IntList starts,
            Barrier barrier,
            long stepLimit,
            Visitor visitor) {
        Graph graph = graphs.selectGraph(worlds.getFacts(), frame, level);
        WorldSet searched = selectWorlds(graph, worlds);
        return visitRegion(
                graph,
                searched,
                frame,
                starts,
                barrier,
                stepLimit,
                vertex -> visitor.visitVertex(graph, searched, vertex));
    }

    /** Returns the worlds for a search of {@code graph}, after which no support can hold unless that has single nodes. */
    static WorldSet selectWorlds(Graph graph, WorldSet worlds) {
        if (graph instanceof SingleNodeGraph || worlds.getFacts().recorder() == null) {
            return worlds;
        }
        worlds.getFacts().recordUnwatchableRead();
        return worlds.withoutRecorder();
    }

    /** As {@link #visitRegion}, for the vertices of {@code graph}. Inexact ones make the region larger. */
    public boolean visitRegion(
            Graph graph,
            WorldSet worlds,
            Frame frame,
            IntList starts,
            Barrier barrier,
            long stepLimit,
            IntPredicate visitor) {
        return searchRegion(graph, worlds, frame, starts, barrier, stepLimit, Feature.NONE, visitor);
    }

    /** Returns false only if no vertex of the region of {@link #visitRegion} may have one of {@code features}. */
    public boolean mayReachFeature(
            Graph graph, WorldSet worlds, Frame frame, int start, Barrier barrier, int features, long stepLimit) {
        return !searchRegion(graph, worlds, frame, IntList.of(start), barrier, stepLimit, features, vertex -> true);
    }

    /** It also ends at a vertex that may have one of {@code stopFeatures}, before it reads the exits of that. */
    private boolean searchRegion(
            Graph graph,
            WorldSet worlds,
            Frame frame,
            IntList starts,
            Barrier barrier,
            long stepLimit,
            int stopFeatures,
            IntPredicate visitor) {
        long endStep = meter.getStepCount() + Math.min(stepLimit, Integer.MAX_VALUE);
        firstNumber += size;
        size = 0;
        if (firstNumber / NUMBERS_PER_NODE > numbers.length) {
            Arrays.fill(numbers, 0);
            firstNumber = 1;
        }
        seeds.clear();
        for (int index = 0; index < starts.size(); index++) {
            seeds.add(graph.findVertex(starts.getInt(index)));
        }
        IntArrayList barrierVertices = new IntArrayList(barrier.nodes());
        for (int index = 0; index < barrierVertices.size(); index++) {
            int node = barrierVertices.getInt(index);
            barrierVertices.set(index, node == IdIndex.ABSENT ? node : graph.findVertex(node));
        }
        // Facts that record nothing add no read that could be discarded.
        Support.Recorder recorder = requireNonNullElse(worlds.getFacts().recorder(), sharedRecorder);
        for (int seedIndex = 0; seedIndex < seeds.size(); seedIndex++) {
            if (numbers[seeds.getInt(seedIndex)] >= firstNumber) {
                readPathTo(worlds, frame, seeds.getInt(seedIndex));
                continue;
            }
            int seedCount = seeds.size();
            int readCount = recorder.getReadCount();
            int componentIndex = size;
            boolean isBlocked = false;
            addNode(seeds.getInt(seedIndex), IdIndex.ABSENT, IdIndex.ABSENT);
            for (int index = componentIndex; index < size && !isBlocked; index++) {
                meter.addSteps(1);
                if (meter.getStepCount() > endStep) {
                    return false;
                }
                int node = queue[index];
                int nodeReadCount = recorder.getReadCount();
                isBlocked = (barrierVertices.indexOf(node) >= 0 && graph.isExact(node))
                        || graph.hasFeature(worlds, frame, node, barrier.features(), Truth.TRUE)
                        || graph.isAnyTarget(worlds, frame, node, barrier.partialAtoms());
                if (!isBlocked
                        && stopFeatures != Feature.NONE
                        && graph.hasFeature(worlds, frame, node, stopFeatures, Truth.UNCERTAIN)) {
                    return false;
                }
                isBlocked = isBlocked
                        || !expandVertex(
                                graph, worlds, frame, index, componentIndex, (barrier.features() & SOURCES) != 0);
                if (isBlocked) {
                    // One path to the barrier blocks a component, whatever its other switches do.
                    recorder.discardReads(readCount, nodeReadCount, requirement -> true);
                    readPathTo(worlds, frame, node);
                    seeds.size(seedCount);
                }
            }
            for (int index = componentIndex; index < size && !isBlocked; index++) {
                parentIndices[index] = VISITED;
                if (!visitor.test(queue[index])) {
                    return false;
                }
            }
            if (frame.mode() == Mode.WORLD) {
                // A component is blocked by its closed switches alone, and any other is bounded by its open ones.
                int needless = Mode.REQUIREMENTS[Mode.WORLD.ordinal()][isBlocked ? 0 : Status.ACTIVE];
                recorder.discardReads(readCount, recorder.getReadCount(), requirement -> requirement == needless);
            }
        }
        return true;
    }

    /** Returns the nodes that {@link #visitRegion} visits in all worlds of {@code facts}, or null at {@code stepLimit}. */
    public @Nullable IntList listRegion(Facts facts, Frame frame, int start, Barrier barrier, long stepLimit) {
        IntList nodes = new IntArrayList();
        return visitRegion(new WorldSet(facts), frame, IntList.of(start), barrier, stepLimit, nodes::add)
                ? nodes
                : null;
    }

    /** Adds to the support the edges from the first node of a blocked component to {@code end}. */
    private void readPathTo(WorldSet worlds, Frame frame, int end) {
        for (int index = numbers[end] - firstNumber; parentIndices[index] >= 0; ) {
            worlds.getEdgeValue(frame, parentEdges[index]);
            int parentIndex = parentIndices[index];
            parentIndices[index] = IdIndex.ABSENT;
            index = parentIndex;
        }
    }

    /**
     * Returns false if a certain edge leads to a component before {@code componentIndex}. Only a blocked one can have been
     * left incomplete. If {@code isGuided}, a neighbor that is closer to a source comes next.
     */
    private boolean expandVertex(
            Graph graph, WorldSet worlds, Frame frame, int index, int componentIndex, boolean isGuided) {
        int node = queue[index];
        graph.selectExits(node, exits);
        if (exits.getEndIndex() - exits.getFirstIndex() >= EXITS_PER_STEP && !(graph instanceof SingleNodeGraph)) {
            meter.addSteps((exits.getEndIndex() - exits.getFirstIndex()) / EXITS_PER_STEP);
        }
        for (int exit = exits.getFirstIndex(), end = exits.getEndIndex(); exit < end; exit++) {
            int edge = exits.getEdge(exit);
            int neighbor = graph.findVertex(adjacency.getTarget(edge));
            int neighborIndex = numbers[neighbor] - firstNumber;
            // The edges of a visited node have all been read from that end, and none of them was certain.
            if (neighborIndex >= componentIndex || (neighborIndex >= 0 && parentIndices[neighborIndex] == VISITED)) {
                continue;
            }
            Truth value = worlds.getEdgeValue(frame, edge);
            if (value == Truth.UNCERTAIN
                    || (value == Truth.TRUE && !(graph.isExact(node) && graph.isExact(neighbor)))) {
                seeds.add(neighbor);
            } else if (value == Truth.TRUE && neighborIndex >= 0) {
                readPathTo(worlds, frame, neighbor);
                return false;
            } else if (value == Truth.TRUE) {
                addNode(neighbor, numbers[node] - firstNumber, edge);
                if (isGuided && adjacency.getSourcewardBit(edge) != 0) {
                    IntArrays.swap(queue, index + 1, size - 1);
                    isGuided = false;
                }
            }
        }
        return true;
    }

    private void addNode(int node, int parentIndex, int edge) {
        parentIndices[size] = parentIndex;
        parentEdges[size] = edge;
        numbers[node] = firstNumber + size;
        queue[size++] = node;
    }
}
