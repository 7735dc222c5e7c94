package io.interlock.dnp3.outstation;

import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.ObjectVariation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntBiFunction;

/** The response to a control repeats its objects. The last byte of each is its status. */
public final class ControlObjects {
    private ControlObjects() {}

    /** All {@code blocks} must be {@link ObjectVariation#isControl controls}. {@code statusLookup} gets their objects in order. */
    public static byte[] encodeResponse(
            List<ObjectBlock> blocks, ToIntBiFunction<ObjectVariation, EncodedObject> statusLookup) {
        List<ObjectBlock> response = new ArrayList<>();
        for (ObjectBlock block : blocks) {
            List<EncodedObject> objects = new ArrayList<>();
            for (EncodedObject object : block.objects()) {
                byte[] bytes = object.bytes().clone();
                // A size prefix can announce an empty object.
                if (bytes.length > 0) {
                    bytes[bytes.length - 1] = (byte) statusLookup.applyAsInt(block.variation(), object);
                }
                objects.add(new EncodedObject(object.index(), bytes));
            }
            response.add(
                    new ObjectBlock(block.variation(), block.qualifier(), block.startIndex(), block.count(), objects));
        }
        return ObjectCodec.encodeBlocks(FunctionCode.RESPONSE, response);
    }
}
