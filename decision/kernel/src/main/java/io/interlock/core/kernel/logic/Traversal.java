package io.interlock.core.kernel.logic;

import static java.util.Objects.requireNonNullElse;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The one graph search of the kernel. It reuses its arrays, so it is neither thread-safe nor reentrant. */
public final class Traversal {
    /** Stands in for facts that record nothing, so it stays empty. */
    private static final Support.Recorder EMPTY_RECORDER = new Support.Recorder();

    private final Adjacency adjacency;
    private final WorkMeter meter;

    /** The number of the certain component in which each node was last visited. Numbers are never reused. */
    private final long[] componentNumbers;

    /** For each node of a blocked component: the node and edge that led to it, until a support has that edge. */
    private final int[] parentNodes;

    private final int[] parentEdges;
    private final IntArrayList seeds = new IntArrayList();
    private final IntArrayList component = new IntArrayList();
    private long componentNumber;

    public Traversal(GridModel model, WorkMeter meter) {
        this.meter = meter;
        adjacency = model.getAdjacency();
        componentNumbers = new long[model.getNodes().size()];
        parentNodes = new int[componentNumbers.length];
        parentEdges = new int[componentNumbers.length];
    }

    public WorkMeter getMeter() {
        return meter;
    }

    /**
     * Passes to {@code visitor} every node that one of {@code starts} reaches in some of the {@code worlds} in which it
     * does not reach {@code barrier}. Returns false, with nodes left out, if the visitor returns false or the search
     * needs more than {@code stepLimit} steps.
     */
    public boolean visitRegion(
            WorldSet worlds, Frame frame, IntList starts, Barrier barrier, long stepLimit, IntPredicate visitor) {
        long firstStep = meter.getStepCount();
        long previousNumber = componentNumber;
        seeds.clear();
        seeds.addAll(starts);
        Support.Recorder recorder = requireNonNullElse(worlds.getFacts().recorder(), EMPTY_RECORDER);
        for (int seedIndex = 0; seedIndex < seeds.size(); seedIndex++) {
            if (componentNumbers[seeds.getInt(seedIndex)] > previousNumber) {
                readPathTo(worlds, frame, seeds.getInt(seedIndex));
                continue;
            }
            int seedCount = seeds.size();
            int readCount = recorder.getKeys().size();
            boolean isBlocked = false;
            componentNumber++;
            component.clear();
            addNode(seeds.getInt(seedIndex), IdIndex.ABSENT, IdIndex.ABSENT);
            for (int index = 0; index < component.size() && !isBlocked; index++) {
                meter.addSteps(1);
                if (meter.getStepCount() - firstStep > stepLimit) {
                    return false;
                }
                int node = component.getInt(index);
                int size = component.size();
                int nodeReadCount = recorder.getKeys().size();
                isBlocked = barrier.nodes().contains(node)
                        || worlds.hasFeature(frame, node, barrier.features(), Truth.TRUE)
                        || worlds.isAnyTarget(frame, node, barrier.partialAtoms())
                        || !expandNode(worlds, frame, node, previousNumber);
                if (isBlocked) {
                    // One path to the barrier blocks a component, whatever its other switches do.
                    recorder.discardReads(readCount, nodeReadCount, requirement -> true);
                    readPathTo(worlds, frame, node);
                    seeds.size(seedCount);
                } else if ((barrier.features() & Feature.SOURCE) != 0) {
                    preferSourceward(adjacency, component, index, size);
                }
            }
            if (!isBlocked && !visitComponent(visitor)) {
                return false;
            }
            if (frame.mode() == Mode.WORLD) {
                // A component is blocked by its closed switches alone, and any other is bounded by its open ones.
                int needless = Mode.REQUIREMENTS[Mode.WORLD.ordinal()][isBlocked ? 0 : Status.ACTIVE];
                recorder.discardReads(readCount, recorder.getKeys().size(), requirement -> requirement == needless);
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

    /** Swaps a node of {@code queue}, from {@code firstCandidateIndex} on, that is closer to a source than that at {@code index} to {@code index + 1}. */
    public static void preferSourceward(Adjacency adjacency, IntArrayList queue, int index, int firstCandidateIndex) {
        for (int candidate = firstCandidateIndex; candidate < queue.size(); candidate++) {
            if (adjacency.isCloserToSource(queue.getInt(candidate), queue.getInt(index))) {
                queue.set(index + 1, queue.set(candidate, queue.getInt(index + 1)));
                return;
            }
        }
    }

    private boolean visitComponent(IntPredicate visitor) {
        for (int index = 0; index < component.size(); index++) {
            parentNodes[component.getInt(index)] = IdIndex.ABSENT;
            if (!visitor.test(component.getInt(index))) {
                return false;
            }
        }
        return true;
    }

    /** Adds to the support the edges from the first node of a blocked component to {@code end}. */
    private void readPathTo(WorldSet worlds, Frame frame, int end) {
        for (int node = end; parentNodes[node] != IdIndex.ABSENT; ) {
            worlds.getEdgeValue(frame, parentEdges[node]);
            int parent = parentNodes[node];
            parentNodes[node] = IdIndex.ABSENT;
            node = parent;
        }
    }

    /** Returns false if a certain edge leads to an earlier component. Only a blocked one can have been left incomplete. */
    private boolean expandNode(WorldSet worlds, Frame frame, int node, long previousNumber) {
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            int neighbor = adjacency.getTarget(edge);
            Truth value =
                    componentNumbers[neighbor] == componentNumber ? Truth.FALSE : worlds.getEdgeValue(frame, edge);
            if (value == Truth.UNCERTAIN) {
                seeds.add(neighbor);
            } else if (value == Truth.TRUE) {
                if (componentNumbers[neighbor] > previousNumber) {
                    readPathTo(worlds, frame, neighbor);
                    return false;
                }
                addNode(neighbor, node, edge);
            }
        }
        return true;
    }

    private void addNode(int node, int parent, int edge) {
        parentNodes[node] = parent;
        parentEdges[node] = edge;
        componentNumbers[node] = componentNumber;
        component.add(node);
    }
}
