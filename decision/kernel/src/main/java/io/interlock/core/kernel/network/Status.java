package io.interlock.core.kernel.network;

import io.interlock.core.api.Reading;
import java.util.List;

/** Bit flags for all that a rule can read about a point. No flag means: known to be open or dead, without a permit. */
public final class Status {
    /** Reads CLOSED or LIVE. */
    public static final int ACTIVE = 1;

    public static final int UNKNOWN = 1 << 1;
    public static final int IN_TRAVEL = 1 << 2;
    public static final int CLOSE_PERMIT = 1 << 3;
    public static final int OPEN_PERMIT = 1 << 4;
    public static final int PERMITS = CLOSE_PERMIT | OPEN_PERMIT;

    /**
     * The whole status of a breaker that reads OPEN, has no permit, and may reclose by itself. It counts like a permit to
     * close, except in the rules of an opening. No other status has {@link #IN_TRAVEL} without {@link #UNKNOWN}.
     */
    public static final int RECLOSING = CLOSE_PERMIT | IN_TRAVEL;

    private Status() {}

    public static int of(Reading reading) {
        return (reading.isActive() ? ACTIVE : 0)
                | (reading.isUnknown() ? UNKNOWN : 0)
                | (reading.isInTravel() ? IN_TRAVEL : 0);
    }

    public static int of(Command command) {
        return command.isClose() ? CLOSE_PERMIT : OPEN_PERMIT;
    }

    public static int of(Reading reading, List<OutstandingCommand> permits) {
        int status = of(reading);
        for (int index = 0; index < permits.size(); index++) {
            status |= of(permits.get(index).command());
        }
        return status;
    }

    /** Returns whether the reading is unknown for another cause than travel. */
    public static boolean isSilent(int status) {
        return (status & (UNKNOWN | IN_TRAVEL)) == UNKNOWN;
    }
}
