package io.interlock.core.state.supervision;

import io.interlock.core.api.Movement;
import io.interlock.core.model.GridModel;

/** Limits archived movements. The archive never expires, so a chattering contact must not fill it. It keeps only the time of a movement beyond the limits. */
final class MovementLimits {
    /** The first format level that keeps the times of omitted movements. */
    static final int OMITTED_TIMES_LEVEL = 4;

    private static final int MAX_OMITTED_TIME_COUNT = 100;
    private static final RateLimit DEVICE_LIMIT = new RateLimit(10_000, 30);
    private static final long GRID_LIMIT_INTERVAL_MS = 2;
    private static final long MIN_GRID_BURST_COUNT = 1_000;

    private final Supervision supervision;
    private final RateLimit gridLimit;
    private final long logTimeMs;

    MovementLimits(Supervision supervision, GridModel model, long logTimeMs) {
        this.supervision = supervision;
        this.logTimeMs = logTimeMs;
        gridLimit = new RateLimit(GRID_LIMIT_INTERVAL_MS, Math.max(MIN_GRID_BURST_COUNT, model.getSwitchCount()));
    }

    boolean hasToken(PointHistory history) {
        return DEVICE_LIMIT.hasToken(history.rateLimitMs(), logTimeMs)
                && gridLimit.hasToken(supervision.movementRateLimitMs, logTimeMs);
    }

    /** Returns whether {@code movement} is archived without a token, because its time alone would not describe it, or its list is full. */
    static boolean isExempt(Movement movement) {
        return movement.cause() != Movement.Cause.UNCOMMANDED
                || movement.foundAfterRestore()
                || movement.omittedWallTimesMs().size() >= MAX_OMITTED_TIME_COUNT;
    }

    /** Takes a token of the grid, and returns the next {@code rateLimitMs} of {@code history}. */
    long takeToken(PointHistory history) {
        supervision.movementRateLimitMs = gridLimit.takeToken(supervision.movementRateLimitMs, logTimeMs);
        return DEVICE_LIMIT.takeToken(history.rateLimitMs(), logTimeMs);
    }
}
