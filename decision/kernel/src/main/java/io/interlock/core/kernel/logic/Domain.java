package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.network.Feature.HOLD;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.FeatureIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * The held nodes or the disconnectors, as {@code feature} selects, that {@code start} possibly reaches in {@code frame}
 * without passing a node that certainly reaches one of {@code barrierFeatures}. It omits switches that the frame fixes.
 */
public record Domain(Frame frame, int start, int feature, int barrierFeatures) {
    /** Returns the elements, or null if that takes more than {@code stepLimit} steps. */
    public @Nullable IntList listElements(Facts facts, Traversal traversal, long stepLimit) {
        WorldSet worlds = new WorldSet(facts);
        FeatureIndex featureIndex = facts.getFeatureIndex();
        IntSet elements = new IntLinkedOpenHashSet();
        boolean isComplete = traversal.visitRegion(
                worlds, frame, IntList.of(start), new Barrier(barrierFeatures, IntSet.of()), stepLimit, node -> {
                    if (feature == HOLD && worlds.hasFeature(frame, node, HOLD, Truth.TRUE)) {
                        elements.add(node);
                    }
                    for (int index = 0; index < featureIndex.getPointCount(node); index++) {
                        int point = featureIndex.getPoint(node, index);
                        if (frame.getFixedValue(point) == Truth.UNCERTAIN
                                && worlds.givesFeature(frame, point, feature, Truth.TRUE)) {
                            elements.add(point);
                        }
                    }
                    return true;
                });
        return isComplete ? new IntArrayList(elements) : null;
    }

    Domain withFrame(Frame newFrame) {
        return new Domain(newFrame, start, feature, barrierFeatures);
    }
}
