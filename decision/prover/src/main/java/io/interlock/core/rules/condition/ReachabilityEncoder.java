package io.interlock.core.rules.condition;

import io.interlock.core.model.IdIndex;
import io.interlock.core.rules.condition.EliminationTree.Arc;
import io.interlock.core.rules.condition.EliminationTree.Vertex;
import io.interlock.core.rules.sat.Circuit;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.search.Subgraph;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Translates reachability in one {@link Subgraph} into a circuit, by Gaussian elimination over the Boolean semiring in
 * the order of an {@link EliminationTree}. Every path is a sequence of arcs that ascends and then descends in that order.
 * For n vertices with at most w upper arcs, the circuit has O(n w^2) gates.
 */
final class ReachabilityEncoder {
    private static final int NOT_ENCODED = -1;

    private final Subgraph subgraph;
    private final WhatIf whatIf;
    private final EliminationTree tree;
    private final Circuit circuit;
    private final Inputs inputs;
    private final Map<Overlay, Layer> layers = new HashMap<>();
    private final Int2ObjectOpenHashMap<BitSet> ancestorsByVertex = new Int2ObjectOpenHashMap<>();

    /** What a path ends at: one feature, or else the vertex {@code target}, which has {@code ancestors}. */
    private record Goal(int feature, int target, @Nullable BitSet ancestors) {}

    ReachabilityEncoder(Subgraph subgraph, Circuit circuit, Inputs inputs) {
        this.subgraph = subgraph;
        this.circuit = circuit;
        this.inputs = inputs;
        whatIf = subgraph.getGraph().getWhatIf();
        tree = new EliminationTree(subgraph);
    }

    /** The subgraph must contain the nodes and the forced devices of {@code atom}. */
    int encodeAtom(Reachability atom) {
        Layer layer = getLayer(atom.frame().overlay());
        int start = subgraph.findVertex(atom.start());
        if (atom.target() != IdIndex.ABSENT) {
            int end = subgraph.findVertex(atom.target());
            Vertex target = tree.getVertex(Math.min(start, end));
            return layer.encodePaths(
                    tree.getVertex(Math.max(start, end)), new Goal(Features.NONE, target.index, getAncestors(target)));
        }
        int literal = Circuit.FALSE;
        int features = atom.features() & whatIf.getState().getAvailableFeatures();
        for (; features != 0; features &= features - 1) {
            Goal goal = new Goal(Integer.lowestOneBit(features), IdIndex.ABSENT, null);
            literal = circuit.createOr(literal, layer.encodePaths(tree.getVertex(start), goal));
        }
        return literal;
    }

    private Layer getLayer(Overlay overlay) {
        Layer layer = layers.get(overlay);
        if (layer == null) {
            if (overlay instanceof Overlay.Forced forced) {
                Layer base = getLayer(forced.base());
                Vertex end = tree.findLowerEnd(forced.device());
                layer = end == null ? base : new Layer(overlay, base, getAncestors(end));
            } else {
                layer = new Layer(overlay, null, new BitSet());
            }
            layers.put(overlay, layer);
        }
        return layer;
    }

    private BitSet getAncestors(Vertex vertex) {
        return ancestorsByVertex.computeIfAbsent(vertex.index, index -> tree.findAncestors(vertex));
    }

    /** The gates of one overlay. A forced device changes those of its {@code base} only at {@code changedVertices}. */
    private final class Layer {
        private final Overlay overlay;
        private final Overlay exteriorOverlay;
        private final @Nullable Layer base;
        private final BitSet changedVertices;
        private final Int2IntOpenHashMap arcLiterals = new Int2IntOpenHashMap();
        private final Int2IntOpenHashMap descentLiterals = new Int2IntOpenHashMap();
        private final Int2IntOpenHashMap pathLiterals = new Int2IntOpenHashMap();

        Layer(Overlay overlay, @Nullable Layer base, BitSet changedVertices) {
            this.overlay = overlay;
            this.exteriorOverlay = base == null ? overlay : base.exteriorOverlay;
            this.base = base;
            this.changedVertices = changedVertices;
        }

        /** Returns the literal for: {@code vertex} reaches {@code goal}. */
        int encodePaths(Vertex vertex, Goal goal) {
            int literal = pathLiterals.getOrDefault(getKey(vertex, goal), NOT_ENCODED);
            if (literal == NOT_ENCODED) {
                literal = encodeDescents(vertex, goal);
                for (int index = 0; index < vertex.upperArcs.size() && literal != Circuit.TRUE; index++) {
                    Arc arc = vertex.upperArcs.get(index);
                    literal = circuit.createOr(literal, prependArc(arc, encodePaths(arc.upper, goal)));
                }
                pathLiterals.put(getKey(vertex, goal), literal);
            }
            return literal;
        }

        /** Returns the literal for: {@code vertex} reaches {@code goal} through lower arcs alone. */
        private int encodeDescents(Vertex vertex, Goal goal) {
            if (vertex.index == goal.target() || (vertex.features & goal.feature()) != 0) {
                return Circuit.TRUE;
            }
            if (goal.ancestors() != null && !goal.ancestors().get(vertex.index)) {
                return Circuit.FALSE;
            }
            if (base != null && !changedVertices.get(vertex.index)) {
                return base.encodeDescents(vertex, goal);
            }
            int literal = descentLiterals.getOrDefault(getKey(vertex, goal), NOT_ENCODED);
            if (literal == NOT_ENCODED) {
                int[] descents = new int[vertex.lowerArcs.size()];
                for (int index = 0; index < descents.length; index++) {
                    Arc arc = vertex.lowerArcs.get(index);
                    descents[index] = prependArc(arc, encodeDescents(arc.lower, goal));
                }
                literal = circuit.createOr(encodeOwnFeature(vertex, goal.feature()), circuit.createOr(descents));
                descentLiterals.put(getKey(vertex, goal), literal);
            }
            return literal;
        }

        private int encodeOwnFeature(Vertex vertex, int feature) {
            int literal = vertex.isPort && feature != Features.NONE
                    ? encodeExteriorPath(vertex.index, IdIndex.ABSENT, feature)
                    : Circuit.FALSE;
            for (int index = 0; index < vertex.shuntPoints.size(); index++) {
                int point = vertex.shuntPoints.getInt(index);
                if ((whatIf.getState().getShuntFeatures(point) & feature) != 0) {
                    literal = circuit.createOr(literal, encodePoint(point));
                }
            }
            return literal;
        }

        private int prependArc(Arc arc, int pathLiteral) {
            whatIf.getPathSearch().countSteps(1);
            return pathLiteral == Circuit.FALSE ? Circuit.FALSE : circuit.createAnd(encodeArc(arc), pathLiteral);
        }

        private int encodeArc(Arc arc) {
            if (base != null && !changedVertices.get(arc.lower.index)) {
                return base.encodeArc(arc);
            }
            int literal = arcLiterals.getOrDefault(arc.index, NOT_ENCODED);
            if (literal == NOT_ENCODED) {
                int[] pairs = new int[arc.arcPairs.size() / 2];
                for (int index = 0; index < pairs.length; index++) {
                    pairs[index] = prependArc(arc.arcPairs.get(2 * index), encodeArc(arc.arcPairs.get(2 * index + 1)));
                }
                literal = arc.lower.isPort && arc.upper.isPort
                        ? encodeExteriorPath(arc.lower.index, arc.upper.index, Features.NONE)
                        : Circuit.FALSE;
                literal = circuit.createOr(literal, circuit.createOr(pairs));
                for (int index = 0; index < arc.points.size(); index++) {
                    literal = circuit.createOr(literal, encodePoint(arc.points.getInt(index)));
                }
                arcLiterals.put(arc.index, literal);
            }
            return literal;
        }

        private int encodePoint(int point) {
            return switch (overlay.getState(point)) {
                case ACTIVE -> Circuit.TRUE;
                case INACTIVE -> Circuit.FALSE;
                case UNCERTAIN -> inputs.encodePoint(point);
            };
        }

        private int encodeExteriorPath(int port, int otherPort, int feature) {
            ExteriorPath path = new ExteriorPath(subgraph, exteriorOverlay, port, otherPort, feature);
            if (exteriorOverlay.equals(Overlay.EMPTY)) {
                return inputs.encodePath(path);
            }
            // No solution may deny a path that the overlay alone completes.
            int[] points = path.findPoints(Features.NONE, IntList.of(), IntSet.of());
            return points == null ? Circuit.FALSE : points.length == 0 ? Circuit.TRUE : inputs.encodePath(path);
        }

        private int getKey(Vertex vertex, Goal goal) {
            int goalIndex = goal.target() == IdIndex.ABSENT ? -goal.feature() : goal.target();
            return goalIndex * subgraph.getVertexCount() + vertex.index;
        }
    }
}
