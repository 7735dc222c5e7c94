package io.interlock.core.kernel.logic;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;

/** One inference of a proof. A proof lists the steps of its tree of cases in preorder. */
public sealed interface Step {
    /** {@code atom} is true, because all {@code edges} from its start certainly conduct. */
    record Path(Atom atom, IntList edges) implements Step {}

    /**
     * {@code atom} is true, because the certain component of its start has a target. This replaces a long {@link Path}. If {@code edges}
     * are such a path from vertex to vertex of the contracted graph, they spare the search. They are not logged.
     */
    record Component(Atom atom, IntList edges) implements Step {}

    /** {@code atom} is false, because the possible region around its start, or around its targets, lacks the other. */
    record Cut(Atom atom, boolean isFromTarget) implements Step {}

    /** Lists the elements of {@code domain}, or of the whole grid, so that its quantifiers can be evaluated. */
    record Enumeration(Domain domain, boolean isGridWide) implements Step {}

    /** Lists the elements of {@code domain} at {@code nodes}, which is enough to refute a universal quantifier. */
    record Instances(Domain domain, IntList nodes) implements Step {}

    /** One case follows for each operand of a disjunction. {@code operandIndices} lead to it from the root. */
    record DisjunctionSplit(IntList operandIndices) implements Step {}

    /** Two cases follow: {@code point} is closed or live, and it is not. */
    record PointSplit(int point) implements Step {}

    /** Two cases follow: {@code atom} is false, and it is true. */
    record AtomSplit(Atom atom) implements Step {}

    /** Ends a case: its formula is false by the known atoms, or requires a literal and its negation. */
    record Contradiction() implements Step {}

    /** Ends a case: its formula requires the atom of {@code cut}, and the other required literals block all its paths. */
    record BlockedPath(Cut cut) implements Step {}

    /** A first step that selects some of the worlds, where the claim allows it. */
    sealed interface Selection extends Step {}

    /** Of the devices that only a permit makes uncertain, just {@code closedDevices} are closed. */
    record PermitPositions(IntSet closedDevices) implements Selection {}

    /** In {@link Mode#UNKNOWN_SELECTED}, of the unknown points just {@code activePoints} are closed or live. */
    record UnknownValues(IntSet activePoints) implements Selection {}
}
