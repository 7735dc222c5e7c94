package io.interlock.dnp3.master;

import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InputCodec;
import io.interlock.dnp3.application.InputValue;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.dnp3.application.RelayControl;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A request before it has a sequence number. */
public record MasterRequest(int function, byte[] objects) {
    /** Events come first, so that none of them is newer than the static values. */
    public static final MasterRequest INTEGRITY_POLL = new MasterRequest(FunctionCode.READ, listClasses(1, 2, 3, 0));

    public static final MasterRequest EVENT_POLL = new MasterRequest(FunctionCode.READ, listClasses(1, 2, 3));

    public static final MasterRequest DISABLE_UNSOLICITED =
            new MasterRequest(FunctionCode.DISABLE_UNSOLICITED, listClasses(1, 2, 3));

    public static final MasterRequest CLEAR_RESTART = createWrite(
            ObjectVariation.INTERNAL_INDICATIONS,
            ObjectQualifier.RANGE_8,
            new EncodedObject(InternalIndication.DEVICE_RESTART.getIndex(), new byte[] {0}));

    public MasterRequest(int function, List<ObjectBlock> blocks) {
        this(function, ObjectCodec.encodeBlocks(function, blocks));
    }

    /** Reads all events, and then only {@code staticRanges}. */
    public static MasterRequest createRangePoll(List<ObjectBlock> staticRanges) {
        return new MasterRequest(
                FunctionCode.READ,
                Stream.concat(listClasses(1, 2, 3).stream(), staticRanges.stream())
                        .toList());
    }

    /** Names the inputs from {@code firstIndex} to {@code lastIndex} in the outstation's default variation. */
    public static ObjectBlock createRange(InputValue.Kind kind, int firstIndex, int lastIndex) {
        int group = switch (kind) {
            case BINARY -> 1;
            case DOUBLE_BIT -> 3;
            case ANALOG -> 30;
        };
        return new ObjectBlock(
                new ObjectVariation(group, 0),
                ObjectQualifier.RANGE_16,
                firstIndex,
                lastIndex - firstIndex + 1L,
                List.of());
    }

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

    public boolean expectsResponse() {
        boolean isFreeze =
                function >= FunctionCode.IMMEDIATE_FREEZE && function <= FunctionCode.FREEZE_AT_TIME_NO_RESPONSE;
        return function != FunctionCode.DIRECT_OPERATE_NO_RESPONSE && !(isFreeze && function % 2 == 0);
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
