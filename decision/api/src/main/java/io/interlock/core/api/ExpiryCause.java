package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;

/** Why a proposal or the suspension of a sensor has ended without a request. */
@SinceLevel(4)
public enum ExpiryCause {
    TIMEOUT,
    /** A new leader could not bound the time since the previous entry, as after a restart of all replicas. */
    UNKNOWN_ELAPSED_TIME,
    RESTORE,
    /** A model update has removed or moved the sensor. */
    MODEL_UPDATE;

    /** The first format level at which it is recorded. */
    public static final int FORMAT_LEVEL = 4;
}
