package io.interlock.core.kernel.network;

/** Bit flags for what a rule can look for at a node. */
public final class Feature {
    public static final int NONE = 0;

    /** A closed earthing switch or a portable earth. As a tag without {@link #REPORTED_EARTH}, it is about to be applied. */
    public static final int EARTH = 1;

    /** An {@link #EARTH} that is portable or reads CLOSED, as opposed to one that a world only assumes closed. */
    public static final int REPORTED_EARTH = 1 << 1;

    public static final int HOLD = 1 << 2;

    /** A {@link #LOAD} that no switch can separate from a held section. */
    public static final int HELD_LOAD = 1 << 3;

    /** A {@link #SOURCE} that no switch can separate from a held section. It may be switched off outside the model. */
    public static final int HELD_SOURCE = 1 << 4;

    public static final int SOURCE = 1 << 5;
    public static final int LOAD = 1 << 6;

    /** A {@link #LOAD} that is not a shunt. */
    public static final int CUSTOMER = 1 << 7;

    /** An end of a line or transformer. */
    public static final int BRANCH = 1 << 8;

    public static final int LIVE_SENSOR = 1 << 9;

    /** A terminal of a disconnector whose reading is unknown, whatever its position in a world. */
    public static final int UNKNOWN_DISCONNECTOR = 1 << 10;

    /** An {@link #UNKNOWN_DISCONNECTOR} with a fresh in-travel reading. */
    public static final int TRAVELING_DISCONNECTOR = 1 << 11;

    /** A {@link #LIVE_SENSOR} that reads LIVE. */
    public static final int REPORTED_LIVE_SENSOR = 1 << 12;

    public static final int UNHELD_LOAD = 1 << 13;
    public static final int UNHELD_SOURCE = 1 << 14;

    /** The features whose searches prefer the edges that lead toward a source. */
    public static final int SOURCES = SOURCE | UNHELD_SOURCE;

    /** The features that a hold or a portable earth gives a node. */
    public static final int TAGS = EARTH | REPORTED_EARTH | HOLD | HELD_LOAD | HELD_SOURCE;

    public static final int VOLTAGE = SOURCE | LIVE_SENSOR;

    /** Loads can back-feed. */
    public static final int INFEED = VOLTAGE | LOAD;

    private Feature() {}

    /** Returns {@code features} with those that are special cases of them. */
    public static int addSpecialCases(int features) {
        return features
                | ((features & EARTH) == 0 ? NONE : REPORTED_EARTH)
                | ((features & LIVE_SENSOR) == 0 ? NONE : REPORTED_LIVE_SENSOR)
                | ((features & LOAD) == 0 ? NONE : UNHELD_LOAD)
                | ((features & SOURCE) == 0 ? NONE : UNHELD_SOURCE);
    }

    /** Returns the features of a node that the model gives {@code fixedFeatures}, and that has {@code tags}. */
    public static int addTagFeatures(int fixedFeatures, int tags) {
        return fixedFeatures
                | tags
                | ((fixedFeatures & LOAD) != 0 && (tags & HELD_LOAD) == 0 ? UNHELD_LOAD : NONE)
                | ((fixedFeatures & SOURCE) != 0 && (tags & HELD_SOURCE) == 0 ? UNHELD_SOURCE : NONE);
    }
}
