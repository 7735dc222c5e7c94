package io.interlock.core.prover.search;

import static io.interlock.core.kernel.network.Feature.NONE;

import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SingleNodeGraph;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** The possible graph of one frame, with each certain component contracted when a search first reaches it. */
final class ComponentGraph {
    /** The number of all components that certainly have a target of one of the supply atoms. */
    static final int SUPPLY = 0;

    private final Workspace workspace;
    private final WorldSet worlds;
    private final Frame frame;
    private final int features;
    private final List<Atom> partialAtoms;
    private final Adjacency adjacency;
    private final Int2IntMap componentsByNode = new Int2IntOpenHashMap(256);

    /** The uncertain edges that leave each component, from the index that {@link #firstExits} has for it. */
    private final IntArrayList exits = new IntArrayList();

    private final IntList firstExits = IntArrayList.of(0, 0);
    private final IntArrayList members = new IntArrayList();

    ComponentGraph(Workspace workspace, WorldSet worlds, Frame frame, List<Atom> supplyAtoms) {
        this.workspace = workspace;
        this.worlds = worlds;
        this.frame = frame;
        features = supplyAtoms.stream()
                .filter(atom -> atom.ignoredNodes() == null)
                .mapToInt(Atom::features)
                .reduce(NONE, (one, other) -> one | other);
        partialAtoms =
                supplyAtoms.stream().filter(atom -> atom.ignoredNodes() != null).toList();
        adjacency = worlds.getFacts().getModel().getAdjacency();
        componentsByNode.defaultReturnValue(IdIndex.ABSENT);
    }

    int getVisitedNodeCount() {
        return componentsByNode.size();
    }

    /** The list is valid until the next call of {@link #findComponent}. */
    IntList getExits(int component) {
        return exits.subList(firstExits.getInt(component), firstExits.getInt(component + 1));
    }

    int findComponent(int start) {
        int component = firstExits.size() - 1;
        int known = componentsByNode.putIfAbsent(start, component);
        if (known != IdIndex.ABSENT) {
            return known;
        }
        members.clear();
        members.add(start);
        for (int index = 0; index < members.size(); index++) {
            workspace.addVisits(2);
            if (worlds.hasFeature(frame, members.getInt(index), features, Truth.TRUE)
                    || SingleNodeGraph.of(worlds.getFacts())
                            .isAnyTarget(worlds, frame, members.getInt(index), partialAtoms)
                    || !expandMember(index, component)) {
                members.forEach(node -> componentsByNode.put(node, SUPPLY));
                exits.size(firstExits.getInt(component));
                return SUPPLY;
            }
        }
        firstExits.add(exits.size());
        return component;
    }

    /** Returns false if a certain edge leads to {@link #SUPPLY}. A neighbor toward a source is expanded next. */
    private boolean expandMember(int index, int component) {
        int node = members.getInt(index);
        for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
            Truth value = worlds.getEdgeValue(frame, edge);
            int neighbor = adjacency.getTarget(edge);
            int known = value == Truth.TRUE ? componentsByNode.putIfAbsent(neighbor, component) : component;
            if (known == SUPPLY) {
                return false;
            } else if (value == Truth.UNCERTAIN) {
                exits.add(edge);
            } else if (known == IdIndex.ABSENT) {
                members.add(neighbor);
                if (adjacency.getSourcewardBit(edge) != 0) {
                    members.set(members.size() - 1, members.set(index + 1, neighbor));
                }
            }
        }
        return true;
    }
}
