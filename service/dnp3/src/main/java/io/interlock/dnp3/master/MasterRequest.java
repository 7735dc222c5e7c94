package io.interlock.dnp3.master;

import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.dnp3.application.RelayControl;
import java.util.List;
import java.util.stream.IntStream;

/** A request that expects a response, before it has a sequence number. */
public record MasterRequest(int function, List<ObjectBlock> blocks) {
    /** Events come first, so that none of them is newer than the static values. */
    public static final MasterRequest INTEGRITY_POLL = new MasterRequest(FunctionCode.READ, listClasses(1, 2, 3, 0));

    public static final MasterRequest DISABLE_UNSOLICITED =
            new MasterRequest(FunctionCode.DISABLE_UNSOLICITED, listClasses(1, 2, 3));

    public static final MasterRequest CLEAR_RESTART = createWrite(
            ObjectVariation.INTERNAL_INDICATIONS,
            ObjectQualifier.RANGE_8,
            new EncodedObject(InternalIndication.DEVICE_RESTART.getIndex(), new byte[] {0}));

    public static MasterRequest createTimeWrite(long epochMs) {
        return createWrite(
                ObjectVariation.ABSOLUTE_TIME,
                ObjectQualifier.COUNT_8,
                new EncodedObject(ObjectBlock.NO_INDEX, InputCodec.encodeTime(epochMs)));
    }

    /** Creates a select, an operate or a direct operate. An operate must be the next request after its select. */
    public static MasterRequest createControl(int function, RelayControl control) {
        return new MasterRequest(function, List.of(control.encodeBlock()));
    }

    private static MasterRequest createWrite(
            ObjectVariation variation, ObjectQualifier qualifier, EncodedObject object) {
        return new MasterRequest(
                FunctionCode.WRITE, List.of(ObjectBlock.ofObjects(variation, qualifier, List.of(object))));
    }

    private static List<ObjectBlock> listClasses(int... classNumbers) {
        return IntStream.of(classNumbers)
                .mapToObj(classNumber -> ObjectBlock.ofAllPoints(ObjectVariation.ofClass(classNumber)))
                .toList();
    }
}
