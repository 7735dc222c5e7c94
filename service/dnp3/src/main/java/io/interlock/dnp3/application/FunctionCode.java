package io.interlock.dnp3.application;

/** The function codes of the application layer. A fragment may carry any other. */
public final class FunctionCode {
    public static final int CONFIRM = 0;
    public static final int READ = 1;
    public static final int WRITE = 2;
    public static final int SELECT = 3;
    public static final int OPERATE = 4;
    public static final int DIRECT_OPERATE = 5;
    public static final int DIRECT_OPERATE_NO_RESPONSE = 6;
    public static final int IMMEDIATE_FREEZE = 7;
    public static final int FREEZE_AT_TIME_NO_RESPONSE = 12;
    public static final int ENABLE_UNSOLICITED = 20;
    public static final int DISABLE_UNSOLICITED = 21;
    public static final int ASSIGN_CLASS = 22;
    public static final int DELAY_MEASUREMENT = 23;
    public static final int RECORD_CURRENT_TIME = 24;
    public static final int AUTHENTICATION_REQUEST = 32;
    public static final int AUTHENTICATION_REQUEST_NO_RESPONSE = 33;
    public static final int RESPONSE = 129;
    public static final int UNSOLICITED_RESPONSE = 130;
    public static final int AUTHENTICATION_RESPONSE = 131;

    private FunctionCode() {}

    public static boolean isResponse(int function) {
        return function >= RESPONSE && function <= AUTHENTICATION_RESPONSE;
    }

    public static boolean isControl(int function) {
        return function >= SELECT && function <= DIRECT_OPERATE_NO_RESPONSE;
    }

    /** Returns false for a confirmation, and for the forms of direct operation, freezing and authentication that get no response. */
    public static boolean hasResponse(int function) {
        boolean isSilentForm =
                function >= DIRECT_OPERATE_NO_RESPONSE && function <= FREEZE_AT_TIME_NO_RESPONSE && function % 2 == 0;
        return !isSilentForm && function != CONFIRM && function != AUTHENTICATION_REQUEST_NO_RESPONSE;
    }

    public static boolean isAuthentication(int function) {
        return function == AUTHENTICATION_REQUEST
                || function == AUTHENTICATION_REQUEST_NO_RESPONSE
                || function == AUTHENTICATION_RESPONSE;
    }

    /** Returns false if a header of {@code group} only names points, so that no values follow it. */
    static boolean carriesValues(int function, int group) {
        if (function >= IMMEDIATE_FREEZE && function <= FREEZE_AT_TIME_NO_RESPONSE) {
            return group == ObjectVariation.TIME_GROUP;
        }
        return group == ObjectVariation.AUTHENTICATION_GROUP
                || (function != READ && (function < ENABLE_UNSOLICITED || function > ASSIGN_CLASS));
    }
}
