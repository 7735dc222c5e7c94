package io.interlock.dnp3.outstation;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event in its original encoding.
 *
 * @param commonTime the block to which the event's time is relative, if it is
 */
public record EventObject(
        ObjectVariation variation,
        ObjectQualifier qualifier,
        EncodedObject object,
        @Nullable ObjectBlock commonTime) {
    /** Returns the events of one fragment in wire order, and passes each other block but their common times to {@code otherBlockConsumer}. */
    public static List<EventObject> extractEvents(List<ObjectBlock> blocks, Consumer<ObjectBlock> otherBlockConsumer) {
        List<EventObject> events = new ArrayList<>();
        ObjectBlock commonTime = null;
        for (ObjectBlock block : blocks) {
            ObjectVariation variation = block.variation();
            if (variation.group() == ObjectVariation.COMMON_TIME_GROUP) {
                commonTime = block;
            } else if (variation.isEvent()) {
                for (EncodedObject object : block.objects()) {
                    events.add(new EventObject(
                            variation, block.qualifier(), object, variation.hasRelativeTime() ? commonTime : null));
                }
            } else {
                otherBlockConsumer.accept(block);
            }
        }
        return events;
    }

    /** Reverses {@link #encodeEvent}. */
    public static EventObject decodeEvent(byte[] bytes) {
        var fragment = new ApplicationFragment(0, FunctionCode.RESPONSE, 0, bytes);
        return extractEvents(ObjectCodec.decodeBlocks(fragment), block -> {}).getFirst();
    }

    /** Returns the objects of a response that has only this event. */
    public byte[] encodeEvent() {
        ObjectBlock block = ObjectBlock.ofObjects(variation, qualifier, List.of(object));
        return ObjectCodec.encodeBlocks(
                FunctionCode.RESPONSE, commonTime == null ? List.of(block) : List.of(commonTime, block));
    }
}
