package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.FeatureIndex;
import io.interlock.core.model.Adjacency;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest large islands that lacked a feature or a node, so that the proofs of their permits do not each traverse one. An entry
 * describes only the model, and every use reads the current values, so an outdated entry can fail but prove nothing false.
 */
final class EnclosureCache {
    private static final int MAX_ENTRY_COUNT = 8;

    /** Reading this many values of a list takes as long as visiting a node. */
    private static final int READS_PER_STEP = 4;

    /** One proof rarely has this many long cuts of connections from one node, but the conflicts of one command can have dozens. */
    static final int CONNECTIONS_PER_ENTRY = 12;

    private final List<Entry> entries = new ArrayList<>();

    private final Int2IntMap connectionCountByStart = new Int2IntOpenHashMap();
    private long traversalCount;

    private record Entry(View view, Enclosure enclosure) {}

    /** Any set of {@code nodes}, with all edges that leave it, and all its nodes that have a source or a sensor. */
    record Enclosure(BitSet nodes, IntList nodeList, IntList leavingEdges, IntList voltageNodes) {
        static Enclosure of(BitSet nodes, Facts facts) {
            Adjacency adjacency = facts.getModel().getAdjacency();
            FeatureIndex features = facts.getFeatureIndex();
            Enclosure enclosure =
                    new Enclosure(nodes, IntArrayList.toList(nodes.stream()), new IntArrayList(), new IntArrayList());
            enclosure.nodeList.forEach(node -> {
                for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                    if (!nodes.get(adjacency.getTarget(edge))) {
                        enclosure.leavingEdges.add(edge);
                    }
                }
                if (((features.getFixedFeatures(node) | features.getVariableFeatures(node)) & VOLTAGE) != 0) {
                    enclosure.voltageNodes.add(node);
                }
            });
            return enclosure;
        }

        /** Returns whether the set has the start of {@code atom}, and lacks the target of a connection. */
        boolean separatesEnds(Atom atom) {
            return nodes.get(atom.start()) && !(atom.isConnection() && nodes.get(atom.target()));
        }

        /** Returns true only if {@code atom} is false in all {@code worlds}, because no path leaves the set or ends in it. */
        boolean refutesAtom(Atom atom, WorldSet worlds, StepCounter meter) {
            IntList ends =
                    atom.isConnection() ? IntList.of() : (atom.features() & ~VOLTAGE) == 0 ? voltageNodes : nodeList;
            boolean isRefuted = separatesEnds(atom);
            int readCount = 0;
            for (int index = 0; isRefuted && index < ends.size(); index++, readCount++) {
                isRefuted = !worlds.isTarget(atom, ends.getInt(index), Truth.UNCERTAIN);
            }
            for (int index = 0; isRefuted && index < leavingEdges.size(); index++, readCount++) {
                isRefuted = worlds.getEdgeValue(atom.frame(), leavingEdges.getInt(index)) == Truth.FALSE;
            }
            meter.addSteps(readCount / READS_PER_STEP);
            return isRefuted;
        }
    }

    /** Returns an enclosure in the view of {@code atom} that separates its ends, or null. */
    @Nullable
    Enclosure findEnclosure(Atom atom) {
        for (Entry entry : entries) {
            if (entry.view == atom.frame().view() && entry.enclosure.separatesEnds(atom)) {
                return entry.enclosure;
            }
        }
        return null;
    }

    /**
     * Counts a long traversal for {@code atom}, and returns whether to store its island. An entry costs another traversal,
     * which a single use does not repay. So it is stored at every second one for a feature, and after several connections
     * with the same start.
     */
    boolean countTraversal(Atom atom) {
        if (!atom.isConnection()) {
            return ++traversalCount % 2 == 0;
        }
        if (connectionCountByStart.size() > MAX_ENTRY_COUNT) {
            connectionCountByStart.clear();
        }
        return connectionCountByStart.mergeInt(atom.start(), 1, Integer::sum) % CONNECTIONS_PER_ENTRY == 0;
    }

    /**
     * Stores the possible island of the start of {@code atom} in place of those that overlap it, unless it has a target or
     * needs more than {@code stepLimit} steps.
     */
    void addIsland(Atom atom, Facts facts, Traversal traversal, long stepLimit) {
        View view = atom.frame().view();
        // This frame has no uncertain edge, so the barrier blocks all nodes or none.
        IntList island = traversal.listRegion(
                facts.withRecorder(null),
                new Frame(view, Mode.POSSIBLE, null),
                atom.start(),
                new Barrier(atom.features()),
                stepLimit);
        if (island != null && !island.isEmpty()) {
            BitSet nodes = new BitSet();
            island.forEach(nodes::set);
            entries.removeIf(entry -> entry.view == view && entry.enclosure.nodes.intersects(nodes));
            entries.addFirst(new Entry(view, Enclosure.of(nodes, facts)));
            if (entries.size() > MAX_ENTRY_COUNT) {
                entries.removeLast();
            }
        }
    }
}
