package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The graph that a world has in {@code view} and {@code mode}, with a few switches in fixed positions. */
public record Frame(View view, Mode mode, @Nullable FixedPosition positions) {
    public static final Frame CONDUCTING = new Frame(View.CONDUCTING, Mode.WORLD, null);

    /** A linked list. The first entry of a device counts. */
    public record FixedPosition(
            int device, boolean isClosed, @Nullable FixedPosition next) {
        static boolean areEqual(@Nullable FixedPosition one, @Nullable FixedPosition other) {
            return (one == null || other == null)
                    ? (one == null && other == null)
                    : (one.device == other.device && one.isClosed == other.isClosed && areEqual(one.next, other.next));
        }
    }

    @Override
    public boolean equals(Object object) {
        return object instanceof Frame other
                && view == other.view
                && mode == other.mode
                && FixedPosition.areEqual(positions, other.positions);
    }

    @Override
    public int hashCode() {
        return (positions == null ? 0 : positions.device + 31 * (positions.next == null ? 0 : positions.next.device))
                        * 61
                + view.ordinal() * 8
                + mode.ordinal();
    }

    public Frame withView(View newView) {
        return new Frame(newView, mode, positions);
    }

    public Frame withMode(Mode newMode) {
        return new Frame(view, newMode, positions);
    }

    public Frame withPosition(int device, boolean isClosed) {
        return device == IdIndex.ABSENT || getFixedValue(device) == Truth.of(isClosed)
                ? this
                : new Frame(view, mode, new FixedPosition(device, isClosed, positions));
    }

    /** Returns the formula "{@code start} reaches a node with one of {@code features}". */
    public Formula reaches(int start, int features) {
        return Formula.ofAtom(new Atom(this, start, features, IdIndex.ABSENT, null), true);
    }

    /** As {@link #reaches}, but the features of {@code ignoredNodes} do not count. */
    public Formula reachesExcept(int start, int features, IntSet ignoredNodes) {
        return new Formula.Literal(new Atom(this, start, features, IdIndex.ABSENT, ignoredNodes), true);
    }

    public Formula connects(int node1, int node2) {
        return new Formula.Literal(
                new Atom(this, Math.min(node1, node2), Feature.NONE, Math.max(node1, node2), null), true);
    }

    /** Returns the formula "some element of the {@link Domain} satisfies {@code body}". */
    public Formula exists(int start, int feature, int barrierFeatures, IntFunction<Formula> body) {
        return new Formula.Quantifier(false, new Domain(this, start, feature, barrierFeatures), body);
    }

    /**
     * Returns the formula "every element of the {@link Domain} satisfies {@code body}". In a rule, it may only turn true when
     * {@code start} stops reaching an element.
     */
    public Formula forAll(int start, int feature, int barrierFeatures, IntFunction<Formula> body) {
        return new Formula.Quantifier(true, new Domain(this, start, feature, barrierFeatures), body);
    }

    /** Returns UNCERTAIN unless this frame fixes the position of {@code point}. */
    public Truth getFixedValue(int point) {
        for (FixedPosition position = positions; position != null; position = position.next) {
            if (position.device == point) {
                return Truth.of(position.isClosed);
            }
        }
        return Truth.UNCERTAIN;
    }

    /** Returns true only if, in each of {@code worlds}, this frame has all edges and features of {@code other}. */
    boolean includesFrame(Frame other, WorldSet worlds) {
        return (mode == other.mode
                        || (mode == Mode.UNKNOWN_ACTIVE && other.mode == Mode.UNKNOWN_INACTIVE)
                        || (mode == Mode.UNCOMMANDED_ACTIVE && other.mode == Mode.WORLD))
                && view.includesView(other.view)
                && isAtLeastAt(positions, other, worlds)
                && isAtLeastAt(other.positions, other, worlds);
    }

    private boolean isAtLeastAt(@Nullable FixedPosition list, Frame other, WorldSet worlds) {
        return list == null
                || (worlds.getPointValue(this, list.device).isAtLeast(worlds.getPointValue(other, list.device))
                        && isAtLeastAt(list.next, other, worlds));
    }
}
