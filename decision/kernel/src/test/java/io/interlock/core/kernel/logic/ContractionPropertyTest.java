package io.interlock.core.kernel.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.kernel.contraction.Contraction.Level;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares searches of the contracted graph with plain searches of single nodes. Two contractions follow all changes of a
 * network, also to discarded versions, and use each other's summaries. {@code -Dcontraction.seeds=N} scales the number of networks.
 */
class ContractionPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("contraction.seeds", 250);
    private static final int QUERIES_PER_SEED = 60;
    private static final int QUERIES_PER_LAGGING_QUERY = 5;
    private static final int NODE_STEP_LIMIT = 2;

    private record Query(RandomNetwork network, Traversal traversal, WorldSet worlds, Frame frame) {
        Graph selectGraph(Level level) {
            return traversal.getGraphs().selectGraph(worlds.getFacts(), frame, level);
        }

        IntStream streamNodes() {
            return IntStream.range(0, network.model.getNodes().size());
        }

        /** Returns the nodes that {@code start} reaches within {@code region}, through edges of at least {@code bound}. */
        IntList floodNodes(int start, Truth bound, IntPredicate region) {
            Adjacency adjacency = network.model.getAdjacency();
            IntList nodes = region.test(start) ? IntArrayList.of(start) : new IntArrayList();
            for (int index = 0; index < nodes.size(); index++) {
                int node = nodes.getInt(index);
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    int neighbor = adjacency.getTarget(edge);
                    if (!nodes.contains(neighbor)
                            && worlds.getEdgeValue(frame, edge).isAtLeast(bound)
                            && region.test(neighbor)) {
                        nodes.add(neighbor);
                    }
                }
            }
            return nodes;
        }

        boolean hasPath(Atom atom, Truth bound) {
            return floodNodes(atom.start(), bound, node -> true)
                    .intStream()
                    .anyMatch(node -> worlds.isTarget(atom, node, bound));
        }

        IntList listRegion(int start, Barrier barrier) {
            IntPredicate isBarrier = node -> barrier.nodes().contains(node)
                    || worlds.hasFeature(frame, node, barrier.features(), Truth.TRUE)
                    || barrier.partialAtoms().stream()
                            .anyMatch(atom -> !atom.isConnection() && worlds.isTarget(atom, node, Truth.TRUE));
            return floodNodes(
                    start,
                    Truth.UNCERTAIN,
                    node -> floodNodes(node, Truth.TRUE, other -> true)
                            .intStream()
                            .noneMatch(isBarrier));
        }
    }

    @ParameterizedTest
    @EnumSource(Level.class)
    void visitsTheRegionOfSingleNodes(Level level) {
        assertForEachQuery(query -> {
            int start = query.network.drawNode();
            Barrier barrier = query.network.drawBarrier(query.frame);
            Graph graph = query.selectGraph(level);
            IntSet vertices = new IntOpenHashSet();

            query.traversal.visitRegion(
                    graph, query.worlds, query.frame, IntList.of(start), barrier, Long.MAX_VALUE, vertices::add);

            int[] actual = query.streamNodes()
                    .filter(node -> vertices.contains(graph.findVertex(node)))
                    .toArray();
            int[] expected = query.listRegion(start, barrier).toIntArray();
            if (level == Level.COARSE || level == Level.AREA) {
                assertThat(IntSet.of(actual)).containsAll(IntSet.of(expected));
                return vertices.intStream().anyMatch(vertex -> !graph.isExact(vertex));
            }
            assertThat(actual).containsExactlyInAnyOrder(expected);
            return vertices.size() < expected.length;
        });
    }

    @ParameterizedTest
    @EnumSource(Level.class)
    void givesEachVertexTheTargetsAndPointsOfItsNodes(Level level) {
        assertForEachQuery(query -> {
            Graph graph = query.selectGraph(level);
            Atom atom = query.network.drawAtom(query.frame);
            int vertex = graph.findVertex(atom.start());
            int[] nodes = query.streamNodes()
                    .filter(node -> graph.findVertex(node) == vertex)
                    .toArray();
            for (Truth bound : List.of(Truth.UNCERTAIN, Truth.TRUE)) {
                boolean expected = IntStream.of(nodes).anyMatch(node -> query.worlds.isTarget(atom, node, bound));
                boolean actual = graph.isTarget(query.worlds, atom, vertex, bound);
                assertThat(actual)
                        .isEqualTo(graph.isExact(vertex) ? expected : bound != Truth.TRUE && (expected || actual));
            }
            IntSet points = new IntOpenHashSet();
            graph.forEachPoint(vertex, points::add);
            int flags = Status.PERMITS | Status.IN_TRAVEL | (graph.isExact(vertex) ? Status.UNKNOWN : 0);
            Facts current = new Facts(query.network.state);
            IntStream.of(nodes)
                    .forEach(node -> SingleNodeGraph.of(current)
                            .forEachPoint(
                                    node,
                                    point -> assertThat(points.contains(point) || !current.hasAnyFlag(point, flags))
                                            .isTrue()));
            return nodes.length > 1;
        });
    }

    @Test
    void acceptsExactlyTheTrueCutsAndComponents() {
        assertForEachQuery(query -> {
            Atom atom = query.network.drawAtom(query.frame);
            boolean isPossible = query.hasPath(atom, Truth.UNCERTAIN);

            assertThat(ProofChecker.checkComponent(query.worlds, atom, query.traversal, Long.MAX_VALUE))
                    .isEqualTo(query.hasPath(atom, Truth.TRUE));
            assertThat(ProofChecker.checkCut(
                            query.worlds, List.of(), new Step.Cut(atom, false), query.traversal, Long.MAX_VALUE))
                    .isEqualTo(!isPossible);
            return query.traversal.getGraphs().isCurrent(query.worlds.getFacts());
        });
    }

    /** The walk follows exits whether they conduct or not, and sometimes jumps. Without steps for a search, only its edges can prove the atom. */
    @Test
    void acceptsAPathBetweenVerticesOnlyIfItsEndsAreCertainlyConnected() {
        assertForEachQuery(query -> {
            Graph graph = query.selectGraph(Level.GRID);
            int start = query.network.drawNode();
            int end = start;
            IntList edges = new IntArrayList();
            EdgeRange exits = new EdgeRange();
            for (int count = query.network.drawIndex(2); count >= 0; count--) {
                graph.selectExits(
                        graph.findVertex(query.network.drawIndex(8) == 0 ? query.network.drawNode() : end), exits);
                int exitCount = exits.getEndIndex() - exits.getFirstIndex();
                if (exitCount > 0) {
                    edges.add(exits.getEdge(exits.getFirstIndex() + query.network.drawIndex(exitCount)));
                    end = query.network.model.getAdjacency().getTarget(edges.getInt(edges.size() - 1));
                }
            }
            Atom atom = query.network.drawIndex(4) == 0
                    ? query.network.drawAtom(query.frame).withStart(query.frame, start)
                    : new Atom(query.frame, start, Feature.NONE, end, null);

            boolean isAccepted = ProofChecker.checkProof(
                    new Formula.Literal(atom, false),
                    query.worlds,
                    List.of(new Step.Component(atom, edges), new Step.Contradiction()),
                    query.traversal,
                    0);

            assertThat(!isAccepted || query.hasPath(atom, Truth.TRUE)).isTrue();
            return isAccepted;
        });
    }

    @Test
    void listsTheElementsOfSingleNodes() {
        assertForEachQuery(query -> {
            Facts facts = query.worlds.getFacts();
            Query inAllWorlds = new Query(query.network, query.traversal, new WorldSet(facts), query.frame);
            int start = query.network.drawNode();
            int barrierFeatures = query.network.drawBarrier(query.frame).features();
            IntList region = inAllWorlds.listRegion(start, new Barrier(barrierFeatures));
            int elementCount = 0;
            for (int feature :
                    new int[] {Feature.HELD_LOAD, Feature.UNKNOWN_DISCONNECTOR, Feature.TRAVELING_DISCONNECTOR}) {
                Domain domain = new Domain(query.frame, start, feature, barrierFeatures);
                IntList expected = domain.listElementsAt(region, facts);

                assertThat(requireNonNull(domain.listElements(facts, query.traversal, Long.MAX_VALUE))
                                .toIntArray())
                        .containsExactlyInAnyOrder(expected.toIntArray());
                elementCount += expected.size();
            }
            return elementCount > 0 && region.size() > NODE_STEP_LIMIT;
        });
    }

    /** Barriers and blocked paths move an atom to a larger frame, so no feature may depend on whether a frame fixes a switch. */
    @Test
    void keepsEachPathInAFrameThatFixesASwitchAtItsValue() {
        assertForEachQuery(query -> {
            Atom atom = query.network.drawAtom(query.frame);
            int device = query.network.drawDevice();
            Truth value = query.worlds.getPointValue(query.frame, device);
            Frame fixed =
                    value == Truth.UNCERTAIN ? query.frame : query.frame.withPosition(device, value == Truth.TRUE);
            Query inFixedFrame = new Query(query.network, query.traversal, query.worlds, fixed);

            assertThat(inFixedFrame.hasPath(atom.withStart(fixed, atom.start()), Truth.TRUE))
                    .isEqualTo(query.hasPath(atom, Truth.TRUE));
            return !fixed.equals(query.frame);
        });
    }

    @Test
    void omitsOnlyTheTravelingDisconnectorsThatCarryNoCurrent() {
        assertForEachQuery(query -> {
            Facts facts = query.worlds.getFacts();
            GridModel model = facts.getModel();
            Frame frame = query.frame.withView(View.CONDUCTING);
            IntList listed = new Domain(frame, 0, Feature.TRAVELING_DISCONNECTOR, Feature.NONE)
                    .listGridWideElements(facts, query.traversal);
            int[] omitted = IntStream.range(0, model.getSwitchCount())
                    .filter(device -> model.getSwitchKind(device) == SwitchKind.DISCONNECTOR
                            && facts.hasAnyFlag(device, Status.IN_TRAVEL)
                            && device != facts.replacedKey()
                            && frame.getFixedValue(device) == Truth.UNCERTAIN
                            && !listed.contains(device))
                    .toArray();
            for (int device : omitted) {
                Frame open = frame.withPosition(device, false);
                Query current = new Query(query.network, query.traversal, query.worlds, open);
                Query switchyard =
                        new Query(query.network, query.traversal, query.worlds, open.withView(View.SWITCHES_ONLY));
                IntPredicate hasInfeed = node ->
                        current.hasPath(new Atom(open, node, Feature.INFEED, IdIndex.ABSENT, null), Truth.UNCERTAIN);

                assertThat(switchyard
                                        .floodNodes(model.getNode1(device), Truth.TRUE, node -> true)
                                        .contains(model.getNode2(device))
                                || !hasInfeed.test(model.getNode1(device))
                                || !hasInfeed.test(model.getNode2(device)))
                        .isTrue();
            }
            return omitted.length > 0;
        });
    }

    @Test
    void omitsOnlyTheRecentClosingsThatBoundNoUnobservedSource() {
        assertForEachQuery(query -> {
            Facts facts = query.worlds.getFacts();
            GridModel model = facts.getModel();
            Frame frame = query.frame.withView(View.CONDUCTING);
            Domain domain = new Domain(frame, query.network.drawNode(), Feature.RECENT_CLOSING, Feature.SOURCE);
            IntList omitted = new IntArrayList(domain.listElementsAt(
                    new Query(query.network, query.traversal, new WorldSet(facts), frame)
                            .listRegion(domain.start(), new Barrier(Feature.SOURCE)),
                    facts));
            omitted.removeAll(domain.listGridWideElements(facts, query.traversal));
            Query observation =
                    new Query(query.network, query.traversal, query.worlds, frame.withView(View.OBSERVATION));
            for (int device : omitted) {
                for (int node : IntList.of(model.getNode1(device), model.getNode2(device))) {
                    assertThat(observation
                                    .listRegion(node, new Barrier(Feature.SENSOR))
                                    .intStream())
                            .noneMatch(model::hasFollowingSource);
                }
            }
            return model.hasFollowingSources() && !omitted.isEmpty();
        });
    }

    /** A logged proof numbers the elements, so a verifier must list the same ones, whichever states it has searched before. */
    @Test
    void listsTheSameRecentClosingsAsANewTraversal() {
        assertForEachQuery(query -> {
            Facts facts = query.worlds.getFacts().withCommandedDevice(query.network.drawDevice());
            Domain domain =
                    new Domain(Frame.CONDUCTING, query.network.drawNode(), Feature.RECENT_CLOSING, Feature.SOURCE);
            IntList expected = domain.listGridWideElements(facts, new Traversal(facts.getModel(), new CountingMeter()));

            assertThat(domain.listGridWideElements(facts, query.traversal).toIntArray())
                    .containsExactly(expected.toIntArray());
            return !expected.isEmpty();
        });
    }

    /** As for the recent closings. The searches that omit a disconnector are kept from earlier states. */
    @Test
    void listsTheSameTravelingDisconnectorsAsANewTraversal() {
        assertForEachQuery(query -> {
            Facts facts = query.worlds.getFacts().withCommandedDevice(query.network.drawDevice());
            Domain domain = new Domain(Frame.CONDUCTING, 0, Feature.TRAVELING_DISCONNECTOR, Feature.NONE);

            IntList expected = domain.listGridWideElements(facts, new Traversal(facts.getModel(), new CountingMeter()));

            assertThat(domain.listGridWideElements(facts, query.traversal).toIntArray())
                    .containsExactly(expected.toIntArray());
            return !expected.isEmpty();
        });
    }

    /** {@code check} returns whether the query had the case that it is about. A twentieth of all must. */
    private static void assertForEachQuery(Predicate<Query> check) {
        int relevantCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            RandomNetwork network = new RandomNetwork(seed);
            List<Traversal> traversals = List.of(
                    new Traversal(network.model, new CountingMeter()),
                    new Traversal(network.model, new CountingMeter()));
            traversals.forEach(traversal -> traversal.getGraphs().setNodeStepLimit(NODE_STEP_LIMIT));
            for (int index = 0; index < QUERIES_PER_SEED; index++) {
                Traversal traversal = traversals.get(index % QUERIES_PER_LAGGING_QUERY == 0 ? 1 : 0);
                network.changeState();
                WorldSet worlds = network.drawWorlds();
                try {
                    relevantCount +=
                            check.test(new Query(network, traversal, worlds, network.drawFrame(worlds.getFacts())))
                                    ? 1
                                    : 0;
                } catch (AssertionError e) {
                    throw new AssertionError("seed " + seed + ", query " + index, e);
                }
            }
        }
        assertThat(relevantCount).isGreaterThan(SEED_COUNT * QUERIES_PER_SEED / 20);
    }
}
