package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.network.Feature;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * The statement that, in {@code frame}, a path leads from {@code start} to the node {@code target}, or else to a node
 * outside {@code ignoredNodes} that has one of {@code features}. Closing a switch never makes an atom false.
 */
public record Atom(
        Frame frame,
        int start,
        int features,
        int target,
        @Nullable IntSet ignoredNodes) {
    /** Returns whether the path ends at {@code target}. */
    public boolean isConnection() {
        return features == Feature.NONE;
    }

    /** Returns this atom with fewer kinds of target.  */
    public Atom withoutFeatures(int removedFeatures) {
        return new Atom(frame, start, features & ~removedFeatures, target, ignoredNodes);
    }

    /** Returns true only if {@code other} is this atom in the same or a larger frame. */
    public boolean impliesAtom(Atom other, WorldSet worlds) {
        return withStart(other.frame, start).equals(other) && other.frame.includesFrame(frame, worlds);
    }

    public Atom withStart(Frame newFrame, int newStart) {
        return isConnection()
                ? new Atom(newFrame, Math.min(newStart, target), features, Math.max(newStart, target), null)
                : new Atom(newFrame, newStart, features, target, ignoredNodes);
    }

    /** Spares the generated method its walk through the frame. */
    @Override
    public int hashCode() {
        return (((start * 31 + target) * 31 + features) * 31 + frame.view().ordinal()) * 31
                + (frame.positions() == null ? 0 : frame.positions().hashCode());
    }
}
