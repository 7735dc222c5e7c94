package io.interlock.iec104.asdu;

/** Causes of transmission. */
public final class Cause {
    public static final int CYCLIC = 1;
    public static final int BACKGROUND_SCAN = 2;
    public static final int SPONTANEOUS = 3;
    public static final int REQUESTED = 5;
    public static final int ACTIVATION = 6;
    public static final int ACTIVATION_CONFIRMATION = 7;
    public static final int DEACTIVATION = 8;
    public static final int DEACTIVATION_CONFIRMATION = 9;
    public static final int ACTIVATION_TERMINATION = 10;

    /** Return information caused by a remote command. */
    public static final int REMOTE_COMMAND = 11;

    /** Answers a general interrogation. The cause, like the qualifier, of group n is greater by n. */
    public static final int INTERROGATED = 20;

    public static final int UNKNOWN_TYPE = 44;
    public static final int UNKNOWN_CAUSE = 45;
    public static final int UNKNOWN_COMMON_ADDRESS = 46;
    public static final int UNKNOWN_OBJECT_ADDRESS = 47;

    private Cause() {}

    public static boolean isError(int cause) {
        return cause >= UNKNOWN_TYPE && cause <= UNKNOWN_OBJECT_ADDRESS;
    }

    /** Returns false for monitoring data that repeats the station's stored image, and true for all other. */
    public static boolean isEvent(int cause) {
        return !isInterrogated(cause) && cause != REQUESTED && cause != BACKGROUND_SCAN;
    }

    /** Returns true for the cause of an interrogation's data, which equals the qualifier of that interrogation. */
    public static boolean isInterrogated(int cause) {
        return cause >= INTERROGATED && cause <= INTERROGATED + Asdu.MAX_INTERROGATION_GROUP;
    }

    /** Returns the meaning of {@code cause} in an ASDU that rejects a request. */
    public static String describeRejection(int cause) {
        return switch (cause) {
            case UNKNOWN_TYPE -> "unknown type identification";
            case UNKNOWN_CAUSE -> "unknown cause of transmission";
            case UNKNOWN_COMMON_ADDRESS -> "unknown common address";
            case UNKNOWN_OBJECT_ADDRESS -> "unknown information object address";
            default -> "negative confirmation";
        };
    }
}
