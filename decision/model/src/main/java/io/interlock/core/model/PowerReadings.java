package io.interlock.core.model;

import java.util.Arrays;

/** The active power at the {@link PowerPoints} of one model, in one state. */
public interface PowerReadings {
    /** Whether a point has a value, or else why not. */
    enum Quality {
        GOOD,

        /** The point's station does not measure it, or has never reported power. */
        NOT_CONFIGURED,

        /** The value is over 2 s old, or its station is not fresh. */
        STALE,

        /** The station marks the value as invalid, omits it, or reports contradicting ones. */
        BAD_QUALITY
    }

    /** Returns false if every point is {@link Quality#NOT_CONFIGURED}. */
    boolean isConfigured();

    Quality getQuality(int point);

    /** Returns the power from the node into the equipment, or NaN unless the quality is {@link Quality#GOOD}. */
    double getPowerMw(int point);

    /**
     * Returns the log time at or after which {@code station} measured its values, or {@link Long#MIN_VALUE} if they are stale. They
     * need not reflect a movement after that time.
     */
    long getMeasuredLogTimeMs(int station);

    /** Returns readings that follow every movement, with {@code powersMw[point]} at each point. NaN is {@link Quality#STALE}. */
    static PowerReadings of(double[] powersMw) {
        double[] values = Arrays.copyOf(powersMw, powersMw.length);
        return new PowerReadings() {
            @Override
            public boolean isConfigured() {
                return values.length > 0;
            }

            @Override
            public Quality getQuality(int point) {
                return Double.isNaN(values[point]) ? Quality.STALE : Quality.GOOD;
            }

            @Override
            public double getPowerMw(int point) {
                return values[point];
            }

            @Override
            public long getMeasuredLogTimeMs(int station) {
                return Long.MAX_VALUE;
            }
        };
    }
}
