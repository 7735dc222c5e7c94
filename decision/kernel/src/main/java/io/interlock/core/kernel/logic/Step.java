package io.interlock.core.kernel.logic;

import it.unimi.dsi.fastutil.ints.IntList;

/** One inference of a proof. A proof lists the steps of its tree of cases in preorder. */
public sealed interface Step {
    /** {@code atom} is true, because all {@code edges} from its start certainly conduct. */
    record Path(Atom atom, IntList edges) implements Step {}

    /** {@code atom} is false, because the possible region around its start, or around its targets, lacks the other. */
    record Cut(Atom atom, boolean isFromTarget) implements Step {}

    /** Lists the elements of {@code domain}, so that its quantifiers can be evaluated. */
    record Enumeration(Domain domain) implements Step {}

    /** Two cases follow: {@code atom} is true, and it is false. */
    record AtomSplit(Atom atom) implements Step {}

    /** Two cases follow: {@code point} is closed or live, and it is not. */
    record PointSplit(int point) implements Step {}

    /** Ends a case: its atoms contradict each other, or make the formula false. */
    record Contradiction() implements Step {}

    /** As the first step, selects {@link WorldSet#ofPermitPositions}, where the claim allows it. */
    record PermitPositions(IntList closedDevices) implements Step {}
}
