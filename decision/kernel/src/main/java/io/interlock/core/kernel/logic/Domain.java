package io.interlock.core.kernel.logic;

import io.interlock.core.kernel.network.Facts;
import io.interlock.core.model.SwitchKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of held loads or sources, or the disconnectors, as {@code feature} selects, that {@code start} possibly reaches in {@code frame}
 * without passing a node that certainly reaches one of {@code barrierFeatures}. It omits switches that the frame fixes.
 */
public record Domain(Frame frame, int start, int feature, int barrierFeatures) {
    /** Returns the elements, or null if that takes more than {@code stepLimit} steps. */
    public @Nullable IntList listElements(Facts facts, Traversal traversal, long stepLimit) {
        IntList nodes = traversal.listRegion(facts, frame, start, new Barrier(barrierFeatures), stepLimit);
        return nodes == null ? null : listElementsAt(nodes, facts);
    }

    /** Returns the elements at {@code nodes}, whether {@code start} reaches those or not. */
    public IntList listElementsAt(IntList nodes, Facts facts) {
        WorldSet worlds = new WorldSet(facts);
        IntSet elements = new IntLinkedOpenHashSet(0);
        nodes.forEach(node -> {
            if (facts.hasTagFeature(node, feature)) {
                elements.add(node);
            }
            for (int index = 0; index < facts.getFeatureIndex().getPointCount(node); index++) {
                int point = facts.getFeatureIndex().getPoint(node, index);
                if (frame.getFixedValue(point) == Truth.UNCERTAIN
                        && worlds.givesFeature(frame, point, feature, Truth.TRUE)) {
                    elements.add(point);
                }
            }
        });
        return new IntArrayList(elements);
    }

    /** Returns a superset of the elements, if they are traveling disconnectors. */
    public IntList listAllTravelingDisconnectors(Facts facts) {
        return IntArrayList.toList(facts.streamTravelingDevices()
                .filter(device -> facts.getModel().getSwitchKind(device) == SwitchKind.DISCONNECTOR
                        && frame.getFixedValue(device) == Truth.UNCERTAIN));
    }
}
