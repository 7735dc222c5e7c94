package io.interlock.core.prover.search;

import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.EdgeRange;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Graph;
import io.interlock.core.kernel.logic.GraphSelector;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SingleNodeGraph;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.NetworkState;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The certain or the possible graph of one frame, with the searches that have been started in it. All atoms with the same
 * start share one {@link Exploration}. It is valid only until the state changes, or the next {@link ProofSearch}
 * on its workspace is created.
 */
final class SearchGraph {
    private static final int KIND_COUNT = EdgeKind.values().length;
    private static final int EXITS_PER_VISIT = 4;
    private static final int KNOWN_READING_STATUSES = IntStream.range(0, Integer.SIZE)
            .map(status -> (status & Status.UNKNOWN) == 0 ? 1 << status : 0)
            .sum();

    final WorldSet worlds;
    final Frame frame;
    final Truth bound;
    final Workspace workspace;
    final GridModel model;
    final Adjacency adjacency;

    final Graph vertices;
    final boolean isContracted;
    private final EdgeRange exits = new EdgeRange();
    private final long maxVisitCount;
    private final NetworkState state;

    /** Has the bit {@code point % 64} for each point whose value may not follow from its status in the state. */
    private final long overriddenPoints;
    /** One bit for each status whose value is the same at all other points, those that have been seen, and their values. */
    private final int uniformStatuses;

    private int knownStatuses = 1 | (1 << Status.ACTIVE);
    private int conductingStatuses = 1 << Status.ACTIVE;
    /** One bit for each kind of edge. */
    private final int conductingKinds;

    private final int switchedKinds;
    private final List<Exploration> explorations = new ArrayList<>(4);

    private final Map<CoarseCut, Boolean> coarseCuts = new HashMap<>();

    private record CoarseCut(Atom atom, int start, Barrier barrier) {}

    /** An edge or a feature counts if its value is at least {@code bound}. */
    SearchGraph(SearchCache cache, Frame frame, Truth bound) {
        workspace = cache.workspace;
        worlds = cache.worlds;
        this.frame = frame;
        this.bound = bound;
        Facts facts = worlds.getFacts();
        state = facts.state();

        model = facts.getModel();
        adjacency = model.getAdjacency();
        vertices = cache.level == null
                ? SingleNodeGraph.of(facts)
                : workspace.traversal().getGraphs().selectGraph(facts, frame, cache.level);
        isContracted = !(vertices instanceof SingleNodeGraph);
        maxVisitCount = GraphSelector.canContract(frame.view()) ? cache.maxVisitCount : Long.MAX_VALUE;
        long points = facts.replacedKey() == IdIndex.ABSENT ? 0 : 1L << facts.replacedKey();
        for (Frame.FixedPosition position = frame.positions(); position != null; position = position.next()) {
            points |= 1L << position.device();
        }
        if (facts.tripVersion() != Facts.NO_TRIPS) {
            // The work meter does not count this loop, so it must not grow with the trips of a storm.
            for (IntIterator breakers = state.getRecentTrips().getBreakers().iterator();
                    points != -1L && breakers.hasNext(); ) {
                points |= 1L << breakers.nextInt();
            }
        }
        overriddenPoints = frame.view() == View.OBSERVATION ? -1L : points;
        uniformStatuses = worlds.hasAssumptions()
                ? 0
                : facts.checkVersion() == OutstandingCommand.NO_RETENTION ? -1 : KNOWN_READING_STATUSES;
        conductingKinds = selectKinds(frame.view(), Truth.TRUE);
        switchedKinds = selectKinds(frame.view(), Truth.UNCERTAIN);
    }

    /** Starts a search for a path of {@code atom}, whose frame must be this graph's. */
    PathSearch startSearch(Atom atom) {
        return new PathSearch(this, atom);
    }

    Exploration getExploration(int start) {

        int vertex = findVertex(start);
        Exploration exploration = findExploration(vertex);
        return exploration == null ? addExploration(vertex) : exploration;
    }

    /** A search that has made {@code visitCount} visits calls this before it continues. */
    void requireShortSearch(long visitCount) {
        if (visitCount >= maxVisitCount) {
            throw new SearchCache.LongSearchException();
        }
    }

    /** Returns true only if {@code start} reaches no target of {@code atom} in any world in which it avoids {@code barrier}. */
    boolean isOutsideCoarseRegion(Atom atom, int start, Barrier barrier) {
        return coarseCuts.computeIfAbsent(new CoarseCut(atom, start, barrier), this::checkCoarseCut);
    }

    /** Single stations can only help a cut that has failed in an area. */
    private boolean checkCoarseCut(CoarseCut cut) {
        AtomicBoolean hasReachedArea = new AtomicBoolean();
        Traversal.Visitor lacksTarget = (coarse, searched, vertex) -> {
            hasReachedArea.compareAndSet(false, !coarse.isExact(vertex));
            return !coarse.isTarget(searched, cut.atom, vertex, Truth.UNCERTAIN);
        };
        Predicate<Level> isValid = level -> workspace
                .traversal()
                .visitLevel(level, worlds, frame, IntList.of(cut.start), cut.barrier, Long.MAX_VALUE, lacksTarget);
        return isValid.test(Level.AREA) || (hasReachedArea.get() && isValid.test(Level.COARSE));
    }

    int findVertex(int node) {
        return isContracted ? vertices.findVertex(node) : node;
    }

    /** Returns the vertex that {@code edge} leads to. */
    int findTarget(int edge) {
        return findVertex(adjacency.getTarget(edge));
    }

    /** The result is valid until the next call. */
    EdgeRange selectExits(int vertex) {
        vertices.selectExits(vertex, exits);
        return exits;
    }

    /** Returns the visits that reading {@code range} costs beyond that of its vertex. */
    int countFurtherVisits(EdgeRange range) {
        return isContracted ? (range.getEndIndex() - range.getFirstIndex()) / EXITS_PER_VISIT : 0;
    }

    boolean isAnyTarget(int vertex, List<Atom> atoms) {
        return !atoms.isEmpty() && vertices.isAnyTarget(worlds, frame, vertex, atoms);
    }

    /** Returns the search from all nodes with one of {@code features}, or null unless they are at most {@code maxCount}. One within a {@code region} is not shared. */
    @Nullable
    Exploration findTargetExploration(Atom atom, long maxCount, @Nullable IntPredicate region) {
        int key = -atom.features();
        Exploration exploration = region == null ? findExploration(key) : null;
        if (exploration != null) {
            return exploration;
        }
        // No sensor is certainly live if live sensors are taken as unknown, and a search for one would flood the grid.
        if (atom.features() == Feature.LIVE_SENSOR
                && bound == Truth.TRUE
                && frame.mode() == Mode.WORLD
                && !worlds.hasAssumptions()
                && worlds.getFacts().substitution() == Facts.Substitution.LIVE_SENSORS_UNKNOWN) {
            return addExploration(key);
        }
        boolean isEarth = (atom.features() & ~(EARTH | REPORTED_EARTH)) == 0;
        if (isEarth && workspace.earthIndex().countClosedEarths() > maxCount) {
            return null;
        }
        IntList candidates = isEarth && bound == Truth.TRUE
                ? workspace.earthIndex().listCandidates(worlds, frame, maxCount)
                : worlds.getFacts().listCarrierNodes(atom.features());
        if (candidates == null || candidates.size() > maxCount) {
            return null;
        }
        workspace.addVisits(candidates.size());
        IntList targets = new IntArrayList(candidates.size());
        for (int index = 0; index < candidates.size(); index++) {
            if (isTargetNode(atom, candidates.getInt(index))) {
                targets.add(candidates.getInt(index));
            }
        }
        // The kernel starts a cut from all candidates.
        if (bound != Truth.TRUE && targets.size() < candidates.size()) {
            return null;
        }
        exploration = region == null ? addExploration(key) : new Exploration(this, key, region);
        targets.forEach(exploration::addStart);
        return exploration;
    }

    boolean isConducting(int edge) {
        return getConductingBit(edge) != 0;
    }

    /** Returns 1 if {@code edge} conducts, and else 0. */
    int getConductingBit(int edge) {
        int kind = adjacency.getKindOrdinal(edge);
        return ((switchedKinds >>> kind) & 1) == 0
                ? (conductingKinds >>> kind) & 1
                : getClosedBit(adjacency.getElement(edge));
    }

    private int getClosedBit(int point) {
        int status = state.getStatus(point);
        return ((knownStatuses >>> status) & ~(overriddenPoints >>> point) & 1) != 0
                ? (conductingStatuses >>> status) & 1
                : evaluateSwitch(point, 1 << status);
    }

    /** Returns false if {@code atom} has no features. */
    boolean isTarget(Atom atom, int vertex) {
        if (isContracted && FeatureNodeCache.appliesTo(atom)) {
            return !atom.isConnection() && workspace.featureNodes.hasTarget(this, atom, vertex);
        }
        return isContracted
                ? !atom.isConnection() && vertices.isTarget(worlds, atom, vertex, bound)
                : isTargetNode(atom, vertex);
    }

    /** Returns a node of {@code vertex} at which a path of {@code atom} may end. */
    int findTargetNode(Atom atom, int vertex) {
        IntList nodes = new IntArrayList();
        if (isContracted) {
            vertices.forEachPoint(vertex, point -> {
                if (nodes.isEmpty() && worlds.givesFeature(frame, point, atom.features(), bound)) {
                    nodes.add(worlds.getFacts().getModel().getNode1(point));
                }
            });
            nodes.removeIf(node -> findVertex(node) != vertex || !isTargetNode(atom, node));
        }
        return nodes.isEmpty() ? vertices.findNode(vertex, node -> isTargetNode(atom, node)) : nodes.getInt(0);
    }

    /** Most nodes can have none of the features, which costs less to see than their value. */
    boolean isTargetNode(Atom atom, int node) {
        int features = atom.features();
        return (workspace.guide().mayHaveFeature(node, features, state, overriddenPoints)
                        || ((features & Feature.TAGS) != 0 && hasTag(state.getNodeKey(node))))
                && worlds.isTarget(atom, node, bound);
    }

    private static int selectKinds(View view, Truth value) {
        int kinds = 0;
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            kinds |= view.getValue(kind) == value ? 1 << kind : 0;
        }
        return kinds;
    }

    private boolean hasTag(int key) {
        return state.getStatus(key) != 0 || key == worlds.getFacts().replacedKey();
    }

    private int evaluateSwitch(int point, int statusBit) {
        boolean isClosed = worlds.getSwitchValue(frame, point).isAtLeast(bound);
        if ((overriddenPoints & (1L << point)) == 0) {
            knownStatuses |= statusBit & uniformStatuses;
            conductingStatuses |= isClosed ? statusBit : 0;
        }
        return isClosed ? 1 : 0;
    }

    private @Nullable Exploration findExploration(int key) {
        for (int index = 0; index < explorations.size(); index++) {
            if (explorations.get(index).key == key) {
                return explorations.get(index);
            }
        }
        return null;
    }

    private Exploration addExploration(int key) {
        explorations.add(new Exploration(this, key, null));
        return explorations.getLast();
    }
}
