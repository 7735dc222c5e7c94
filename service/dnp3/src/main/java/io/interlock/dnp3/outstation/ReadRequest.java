package io.interlock.dnp3.outstation;

import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import java.util.ArrayList;
import java.util.List;

/**
 * What the headers of a read, or of a request about unsolicited responses, ask for.
 *
 * @param classMask the event classes, each as the mask of its {@link InternalIndication}. A header of an event group selects all classes
 * @param maxEventCount the sum of the headers' limits
 * @param staticBlocks all other headers
 */
public record ReadRequest(int classMask, long maxEventCount, List<ObjectBlock> staticBlocks) {
    public static final int ALL_CLASSES = getClassMask(1) | getClassMask(2) | getClassMask(3);

    public static int getClassMask(int classNumber) {
        return InternalIndication.CLASS_1_EVENTS.getMask() << (classNumber - 1);
    }

    public static ReadRequest parseBlocks(List<ObjectBlock> blocks) {
        int classMask = 0;
        long maxEventCount = 0;
        List<ObjectBlock> staticBlocks = new ArrayList<>();
        for (ObjectBlock block : blocks) {
            int blockMask = findClassMask(block.variation());
            classMask |= blockMask;
            if (blockMask == 0) {
                staticBlocks.add(block);
            } else {
                maxEventCount +=
                        block.qualifier().equals(ObjectQualifier.ALL_POINTS) ? Integer.MAX_VALUE : block.count();
            }
        }
        return new ReadRequest(classMask, maxEventCount, staticBlocks);
    }

    private static int findClassMask(ObjectVariation variation) {
        for (int classNumber = 1; classNumber <= 3; classNumber++) {
            if (variation.equals(ObjectVariation.ofClass(classNumber))) {
                return getClassMask(classNumber);
            }
        }
        return variation.isEvent() ? ALL_CLASSES : 0;
    }
}
