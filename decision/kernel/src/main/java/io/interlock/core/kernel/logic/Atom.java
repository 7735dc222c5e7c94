package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.network.Feature;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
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
        return features == other.features
                && withStart(other.frame, start).equals(other)
                && other.frame.includesFrame(frame, worlds);
    }

    public Atom withStart(Frame newFrame, int newStart) {
        return isConnection()
                ? new Atom(newFrame, Math.min(newStart, target), features, Math.max(newStart, target), null)
                : new Atom(newFrame, newStart, features, target, ignoredNodes);
    }

    /** The generated methods of this record, its frame and its literal took a tenth of a check. */
    @Override
    public boolean equals(Object object) {
        return object instanceof Atom other
                && start == other.start
                && features == other.features
                && target == other.target
                && frame.equals(other.frame)
                && Objects.equals(ignoredNodes, other.ignoredNodes);
    }

    @Override
    public int hashCode() {
        return ((start * 31 + target) * 31 + features) * 31 + frame.hashCode();
    }
}
