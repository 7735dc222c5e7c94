package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.NONE;

import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.network.Feature;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * What a node does not reach: any of {@code features} or {@code nodes}, or a target of {@code partialAtoms}, which ignore
 * some nodes. So it reaches no node that certainly does.
 */
public record Barrier(int features, IntSet nodes, List<Atom> partialAtoms) {
    public static final Barrier NONE = new Barrier(Feature.NONE);

    public Barrier(int features) {
        this(features, IntSet.of(), List.of());
    }

    /** Returns the barrier that consists of the targets of {@code atom}. */
    static Barrier ofTargets(Atom atom) {
        if (atom.isConnection()) {
            return new Barrier(Feature.NONE, IntSet.of(atom.target()), List.of());
        }
        return atom.ignoredNodes() == null
                ? new Barrier(atom.features())
                : new Barrier(Feature.NONE, IntSet.of(), List.of(atom));
    }

    /** Returns what the path of {@code atom} cannot reach in those {@code worlds} that satisfy it and {@code assumptions}. */
    public static Barrier deriveFrom(Collection<Literal> assumptions, Atom atom, WorldSet worlds) {
        if (assumptions.isEmpty()) {
            return NONE;
        }
        // A path also exists in every larger graph, and its absence holds in every smaller one.
        List<Atom> paths = new ArrayList<>(List.of(atom));
        List<Atom> absentPaths = new ArrayList<>();
        for (Literal literal : assumptions) {
            Frame frame = literal.atom().frame();
            if (literal.isPositive() && atom.frame().includesFrame(frame, worlds)) {
                paths.add(literal.atom());
            } else if (!literal.isPositive() && frame.includesFrame(atom.frame(), worlds)) {
                absentPaths.add(literal.atom());
            }
        }
        IntSet component = addConnectedNodes(IntArraySet.of(atom.start()), paths);
        int features = Feature.NONE;
        IntSet nodes = new IntArraySet();
        List<Atom> partialAtoms = new ArrayList<>();
        for (Atom absent : absentPaths) {
            if (absent.ignoredNodes() != null && !absent.ignoredNodes().isEmpty()) {
                partialAtoms.addAll(component.contains(absent.start()) ? List.of(absent) : List.of());
            } else if (absent.isConnection() && component.contains(absent.start())) {
                nodes.add(absent.target());
            } else if (component.contains(absent.start())) {
                features |= Feature.addSpecialCases(absent.features());
            } else if (absent.isConnection()
                    ? component.contains(absent.target())
                    : paths.stream()
                            .anyMatch(path -> component.contains(path.start())
                                    && endsWithin(path, Feature.addSpecialCases(absent.features())))) {
                nodes.add(absent.start());
            }
        }
        for (Atom path : paths) {
            if (endsWithin(path, features)) {
                nodes.add(path.start());
            }
        }
        return new Barrier(features, addConnectedNodes(nodes, paths), partialAtoms);
    }

    /** Returns whether every target of {@code path} has one of {@code features}. */
    private static boolean endsWithin(Atom path, int features) {
        return !path.isConnection() && (path.features() & ~features) == 0;
    }

    private static IntSet addConnectedNodes(IntSet nodes, List<Atom> paths) {
        for (Atom path : paths) {
            if (path.isConnection() && nodes.contains(path.start()) != nodes.contains(path.target())) {
                nodes.addAll(IntList.of(path.start(), path.target()));
                return addConnectedNodes(nodes, paths);
            }
        }
        return nodes;
    }
}
