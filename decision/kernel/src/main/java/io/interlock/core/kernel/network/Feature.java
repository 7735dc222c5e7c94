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

    /** A source of either kind that no switch can separate from a held section. It may be switched off outside the model. */
    public static final int HELD_SOURCE = 1 << 4;

    /** A grid-forming source. */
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

    /** A grid-following source, whether it runs or not. */
    public static final int FOLLOWING_SOURCE = 1 << 15;

    public static final int UNHELD_FOLLOWING_SOURCE = 1 << 16;

    /** No node has it. It marks an atom in which a {@link #FOLLOWING_SOURCE} counts only in the worlds where it runs. */
    public static final int RUNNING = 1 << 17;

    /** A sensor in service, whatever it reads. Points give this and the next four only in a model with a {@link #FOLLOWING_SOURCE}. */
    public static final int SENSOR = 1 << 18;

    /** A terminal of a two-terminal switch that is certainly open, but has not read OPEN throughout the last 3 s. */
    public static final int RECENT_OPENING = 1 << 19;

    /** A terminal of an uncertain switch that is a {@link #RECENT_OPENING} in the worlds in which it is open. */
    public static final int POSSIBLE_OPENING = 1 << 20;

    /** A {@link #POSSIBLE_OPENING} whose reading is known. */
    public static final int KNOWN_POSSIBLE_OPENING = 1 << 21;

    /** A terminal of a two-terminal switch that may be closed, and has read OPEN in the last 3 s. */
    public static final int RECENT_CLOSING = 1 << 22;

    public static final int RECENT_MOVEMENTS =
            RECENT_OPENING | POSSIBLE_OPENING | KNOWN_POSSIBLE_OPENING | RECENT_CLOSING;

    /** The features that a node has whatever the readings and tags are. */
    public static final int FIXED = SOURCE | LOAD | CUSTOMER | BRANCH | FOLLOWING_SOURCE;

    /** The features that follow from a fixed one and the absence of a tag. */
    public static final int UNHELD = UNHELD_LOAD | UNHELD_SOURCE | UNHELD_FOLLOWING_SOURCE;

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
                | ((features & SOURCE) == 0 ? NONE : UNHELD_SOURCE)
                | ((features & FOLLOWING_SOURCE) == 0 ? NONE : UNHELD_FOLLOWING_SOURCE | RUNNING);
    }

    /** Returns the features of a node that the model gives {@code fixedFeatures}, and that has {@code tags}. */
    public static int addTagFeatures(int fixedFeatures, int tags) {
        return fixedFeatures
                | tags
                | ((fixedFeatures & LOAD) != 0 && (tags & HELD_LOAD) == 0 ? UNHELD_LOAD : NONE)
                | ((fixedFeatures & SOURCE) != 0 && (tags & HELD_SOURCE) == 0 ? UNHELD_SOURCE : NONE)
                | ((fixedFeatures & FOLLOWING_SOURCE) != 0 && (tags & HELD_SOURCE) == 0
                        ? UNHELD_FOLLOWING_SOURCE
                        : NONE);
    }
}
