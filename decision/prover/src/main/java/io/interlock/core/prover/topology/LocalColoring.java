package io.interlock.core.prover.topology;

import static io.interlock.core.kernel.network.Feature.EARTH;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.IdIndex;
import io.interlock.core.prover.search.PathFinder.Outcome;
import io.interlock.core.prover.search.PathSearch;
import io.interlock.core.prover.search.SearchGraph;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Colors single nodes, with one device in a given position.  */
final class LocalColoring extends ColorEvidence {

    private static final int FIRST_VISIT_LIMIT = 20;

    private final TopologyState state;
    private final WorldSet worlds;
    private final int device;
    private final boolean isClosed;
    private final IntSet deadSensorNodes;
    private final Map<ColorFact, SearchGraph> graphs = new EnumMap<>(ColorFact.class);

    LocalColoring(TopologyState state, int device, boolean isClosed, IntSet deadSensorNodes) {
        this.state = state;
        this.device = device;
        this.isClosed = isClosed;
        this.deadSensorNodes = deadSensorNodes;
        worlds = new WorldSet(new Facts(state));
    }

    Frame getFrame(ColorFact fact) {
        return fact.getFrame().withPosition(device, isClosed);
    }

    /** Colors many nodes, at a cost that is linear in the area that their searches cover. */
    ColorEvidence withSharedSearches() {
        Map<ColorFact, Int2ObjectMap<Boolean>> values = new EnumMap<>(ColorFact.class);
        return new ColorEvidence() {
            @Override
            boolean hasFact(ColorFact fact, int node) {
                Int2ObjectMap<Boolean> known = values.computeIfAbsent(fact, unused -> new Int2ObjectOpenHashMap<>());
                if (!known.containsKey(node)) {
                    PathSearch search = createGraph(fact).startSearch(createAtom(fact, node));
                    Boolean value = search.advanceTo(Long.MAX_VALUE) == Outcome.FOUND;
                    search.listReachedNodes().forEach(reached -> known.put(reached, value));
                }
                return known.get(node);
            }
        };
    }

    @Override
    boolean hasFact(ColorFact fact, int node) {
        return getGraph(fact).startSearch(createAtom(fact, node)).advanceTo(Long.MAX_VALUE) == Outcome.FOUND;
    }

    /**
     * Returns whether {@code fact} holds at {@code node} and not at {@code otherNode}. To see that a live grid has no earth
     * takes a search from all earths. A small side or a loop usually answers sooner, so three searches take turns.
     */
    boolean hasFactOnlyAt(ColorFact fact, int node, int otherNode) {
        SearchGraph graph = getGraph(fact);
        PathSearch required = graph.startSearch(createAtom(fact, node));
        PathSearch excluded = graph.startSearch(createAtom(fact, otherNode));
        PathSearch connection = graph.startSearch(new Atom(getFrame(fact), node, Feature.NONE, otherNode, null));
        for (long visitLimit = FIRST_VISIT_LIMIT; ; visitLimit *= 4) {
            Outcome atNode = required.advanceTo(visitLimit);
            if ((atNode != Outcome.FOUND && atNode != Outcome.LIMIT_REACHED)
                    || (fact.features == EARTH && connection.advanceTo(8 * visitLimit) == Outcome.FOUND)) {
                return false;
            }
            Outcome atOtherNode = excluded.advanceTo(visitLimit);
            if (atOtherNode == Outcome.FOUND || (atNode == Outcome.FOUND && atOtherNode != Outcome.LIMIT_REACHED)) {
                return atOtherNode != Outcome.FOUND;
            }
        }
    }

    /** Returns the graph in which {@code fact} spreads, with the searches so far. */
    SearchGraph getGraph(ColorFact fact) {
        return graphs.computeIfAbsent(fact, this::createGraph);
    }

    private SearchGraph createGraph(ColorFact fact) {
        return new SearchGraph(state.getWorkspace(), worlds, getFrame(fact), Truth.TRUE);
    }

    private Atom createAtom(ColorFact fact, int node) {
        return new Atom(getFrame(fact), node, fact.features, IdIndex.ABSENT, getIgnoredNodes(fact));
    }

    /** A source explains a live sensor, but not an unknown one. */
    private @Nullable IntSet getIgnoredNodes(ColorFact fact) {
        if (fact.features == EARTH || deadSensorNodes.isEmpty()) {
            return null;
        }

        return fact != ColorFact.MAY_REACH_LIVE_SENSOR
                ? deadSensorNodes
                : IntOpenHashSet.toSet(deadSensorNodes
                        .intStream()
                        .filter(node -> state.getModel()
                                .getShuntPoints(node)
                                .intStream()
                                .allMatch(point -> state.getModel().isSwitch(point)
                                        || worlds.getPointValue(Frame.CONDUCTING, point) != Truth.UNCERTAIN)));
    }
}
