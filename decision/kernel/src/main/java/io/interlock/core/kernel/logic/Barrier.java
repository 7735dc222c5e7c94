package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.network.Feature;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/** What a node does not reach: any of {@code features} or {@code nodes}. So it reaches no node that certainly does. */
public record Barrier(int features, IntSet nodes) {
    public static final Barrier NONE = new Barrier(Feature.NONE, IntSet.of());

    /** Returns what {@code origin} cannot reach in {@code frame}, in any world that satisfies {@code assumptions}. */
    public static Barrier deriveFrom(List<Literal> assumptions, Frame frame, int origin) {
        List<Atom> paths = new ArrayList<>();
        List<Atom> absentPaths = new ArrayList<>();
        for (Literal literal : assumptions) {
            if (holdsInFrame(literal, frame)) {
                (literal.isPositive() ? paths : absentPaths).add(literal.atom());
            }
        }
        IntSet component = addConnectedNodes(IntArraySet.of(origin), paths);
        int features = Feature.NONE;
        IntSet nodes = new IntArraySet();
        for (Atom atom : absentPaths) {
            if (atom.isConnection() && component.contains(atom.target())) {
                nodes.add(atom.start());
            } else if (atom.isConnection() && component.contains(atom.start())) {
                nodes.add(atom.target());
            } else if (component.contains(atom.start())
                    && (atom.ignoredNodes() == null || atom.ignoredNodes().isEmpty())) {
                features |= atom.features();
            }
        }
        for (Atom atom : paths) {
            if (!atom.isConnection() && (atom.features() & ~features) == 0) {
                nodes.add(atom.start());
            }
        }
        return new Barrier(features, addConnectedNodes(nodes, paths));
    }

    private static IntSet addConnectedNodes(IntSet nodes, List<Atom> paths) {
        for (Atom atom : paths) {
            if (atom.isConnection() && nodes.contains(atom.start()) != nodes.contains(atom.target())) {
                nodes.addAll(IntList.of(atom.start(), atom.target()));
                return addConnectedNodes(nodes, paths);
            }
        }
        return nodes;
    }

    /** A path also exists in every larger graph, and its absence holds in every smaller one. */
    private static boolean holdsInFrame(Literal literal, Frame frame) {
        return literal.isPositive()
                ? frame.includesFrame(literal.atom().frame())
                : literal.atom().frame().includesFrame(frame);
    }
}
