package io.interlock.iec104.asdu;

import java.util.List;

/** An application service data unit with at least one information object. */
public record Asdu(
        AsduType type,
        int cause,
        boolean isNegative,
        boolean isTest,
        int originatorAddress,
        int commonAddress,
        List<InformationObject> objects) {
    /** The qualifier of a general (station) interrogation. */
    public static final int GENERAL_INTERROGATION = 20;

    public static final int MAX_INTERROGATION_GROUP = 16;
    public static final int BROADCAST_ADDRESS = 0xFFFF;

    public static Asdu of(AsduType type, int cause, int commonAddress, List<InformationObject> objects) {
        return new Asdu(type, cause, false, false, 0, commonAddress, objects);
    }

    public static Asdu createInterrogation(int commonAddress, int qualifier) {
        return of(
                AsduType.C_IC_NA_1,
                Cause.ACTIVATION,
                commonAddress,
                List.of(new InformationObject(0, qualifier, 0, 0)));
    }

    /** Returns this request mirrored with another cause. */
    public Asdu createReply(int replyCause, boolean isNegativeReply) {
        return new Asdu(type, replyCause, isNegativeReply, isTest, originatorAddress, commonAddress, objects);
    }

    public Asdu withOriginatorAddress(int address) {
        return new Asdu(type, cause, isNegative, isTest, address, commonAddress, objects);
    }

    public Asdu withObject(InformationObject object) {
        return new Asdu(type, cause, isNegative, isTest, originatorAddress, commonAddress, List.of(object));
    }

    public boolean isBroadcast() {
        return commonAddress == BROADCAST_ADDRESS;
    }

    /** Some stations omit the negative bit when the cause itself is an error. */
    public boolean isRejection() {
        return isNegative || Cause.isError(cause);
    }
}
