package io.interlock.dnp3.application;

import java.util.Map;
import java.util.Set;

/** The type of an object: a group, which says what it means, and one of the group's encodings. */
public record ObjectVariation(int group, int variation) {
    public static final int ANALOG_OUTPUT_GROUP = 41;
    public static final int TIME_GROUP = 50;
    public static final int COMMON_TIME_GROUP = 51;
    public static final int CLASS_GROUP = 60;
    public static final int AUTHENTICATION_GROUP = 120;

    public static final ObjectVariation RELAY_CONTROL = new ObjectVariation(12, 1);
    public static final ObjectVariation ABSOLUTE_TIME = new ObjectVariation(TIME_GROUP, 1);
    public static final ObjectVariation INTERNAL_INDICATIONS = new ObjectVariation(80, 1);

    static final int ATTRIBUTE_GROUP = 0;
    static final int UNKNOWN_SIZE = 0;

    /** A long list has an extended length, which the codec does not know. */
    private static final int ATTRIBUTE_LIST_VARIATION = 255;

    private static final int MIN_STRING_GROUP = 110;
    private static final int MAX_STRING_GROUP = 113;
    private static final Set<Integer> EVENT_GROUPS = Set.of(2, 4, 11, 13, 22, 23, 32, 33, 42, 43, 111, 113);
    private static final int[] ANALOG_EVENT_BITS = {40, 24, 88, 72, 40, 72, 88, 120};
    private static final int[] COUNTER_EVENT_BITS = {40, 24, 40, 24, 88, 72, 88, 72};

    /**
     * The size of each variation, from 1 on. The encoding has no lengths, so objects that the interlock does not use must be listed too:
     * nothing behind an object of unknown size can be read.
     */
    private static final Map<Integer, int[]> BIT_COUNTS_BY_GROUP = Map.ofEntries(
            Map.entry(1, new int[] {1, 8}),
            Map.entry(2, new int[] {8, 56, 24}),
            Map.entry(3, new int[] {2, 8}),
            Map.entry(4, new int[] {8, 56, 24}),
            Map.entry(10, new int[] {1, 8}),
            Map.entry(11, new int[] {8, 56}),
            Map.entry(12, new int[] {88, 88, 1}),
            Map.entry(13, new int[] {8, 56}),
            Map.entry(20, new int[] {40, 24, 40, 24, 32, 16, 32, 16}),
            Map.entry(21, new int[] {40, 24, 40, 24, 88, 72, 88, 72, 32, 16, 32, 16}),
            Map.entry(22, COUNTER_EVENT_BITS),
            Map.entry(23, COUNTER_EVENT_BITS),
            Map.entry(30, new int[] {40, 24, 32, 16, 40, 72}),
            Map.entry(31, new int[] {40, 24, 88, 72, 32, 16, 40, 72}),
            Map.entry(32, ANALOG_EVENT_BITS),
            Map.entry(33, ANALOG_EVENT_BITS),
            Map.entry(34, new int[] {16, 32, 32}),
            Map.entry(40, new int[] {40, 24, 40, 72}),
            Map.entry(41, new int[] {40, 24, 40, 72}),
            Map.entry(42, ANALOG_EVENT_BITS),
            Map.entry(43, ANALOG_EVENT_BITS),
            Map.entry(TIME_GROUP, new int[] {48, 80, 48, 88}),
            Map.entry(COMMON_TIME_GROUP, new int[] {48, 48}),
            Map.entry(52, new int[] {16, 16}),
            Map.entry(80, new int[] {1}),
            Map.entry(AUTHENTICATION_GROUP, new int[] {UNKNOWN_SIZE, UNKNOWN_SIZE, 48, 16}),
            Map.entry(121, new int[] {56}),
            Map.entry(122, new int[] {56, 104}));

    /** Returns the variation that requests the static values (class 0) or the events (1 to 3) of a class. */
    public static ObjectVariation ofClass(int classNumber) {
        return new ObjectVariation(CLASS_GROUP, classNumber + 1);
    }

    /** Returns true for a control relay output block and for an analog output block. */
    public boolean isControl() {
        return equals(RELAY_CONTROL) || (group == ANALOG_OUTPUT_GROUP && getBitCount() != UNKNOWN_SIZE);
    }

    /** Returns true if {@link ObjectCodec} knows each object with which an outstation answers a read of this type. Variation 0 means any. */
    public boolean isReadable() {
        if (group == ATTRIBUTE_GROUP) {
            return variation != ATTRIBUTE_LIST_VARIATION;
        }
        if (group >= MIN_STRING_GROUP && group <= MAX_STRING_GROUP) {
            return true;
        }
        if (group == CLASS_GROUP) {
            return variation >= 1 && variation <= 4;
        }
        boolean isCommand = group == RELAY_CONTROL.group || group == ANALOG_OUTPUT_GROUP;
        return !isCommand && new ObjectVariation(group, Math.max(variation, 1)).getBitCount() != UNKNOWN_SIZE;
    }

    public boolean isEvent() {
        return EVENT_GROUPS.contains(group);
    }

    /** Returns true if the event's time is relative to the preceding object of {@link #COMMON_TIME_GROUP}. */
    public boolean hasRelativeTime() {
        return (group == 2 || group == 4) && variation == 3;
    }

    /** Returns the size of one object, or {@link #UNKNOWN_SIZE}. Objects of fewer than eight bits are packed. */
    int getBitCount() {
        if (group >= MIN_STRING_GROUP && group <= MAX_STRING_GROUP) {
            return variation * Byte.SIZE;
        }
        int[] bitCounts = BIT_COUNTS_BY_GROUP.get(group);
        return bitCounts == null || variation < 1 || variation > bitCounts.length
                ? UNKNOWN_SIZE
                : bitCounts[variation - 1];
    }

    boolean isPacked() {
        return getBitCount() != UNKNOWN_SIZE && getBitCount() < Byte.SIZE;
    }

    @Override
    public String toString() {
        return "group " + group + " variation " + variation;
    }
}
