package io.interlock.core.api.schedule;

import java.util.List;

/**
 * A side effect of a plan, something that it leaves undone, or an action other than switching.
 *
 * @param message names at most ten elements
 * @param ids all elements that the note concerns; {@code kind} gives their type
 */
public record PlanNote(Kind kind, String message, List<String> ids) {
    /** The subject of a note. */
    public enum Kind {
        /** Loads that end without a certain supply. */
        LOAD_LOST,
        /** Loads that lose their supply and regain it. */
        LOAD_INTERRUPTED,
        LOAD_RESTORED,
        /** Other lines, transformers and busbar nodes. */
        EQUIPMENT_DEENERGIZED,
        EQUIPMENT_ENERGIZED,
        /** Switches of other circuits that end open. */
        CIRCUIT_OPENED,
        /** Switches of other circuits that end closed. */
        CIRCUIT_CLOSED,
        /** Switches that move and return. */
        TEMPORARY_SWITCHING,
        /** Normally open switches that end closed: ties, couplers and busbar selectors. */
        NORMALLY_OPEN_CLOSED,
        /** Earthing switches that end open. */
        EARTH_REMOVED,
        /** Switches whose opening separates energized networks. */
        NETWORK_SPLIT,
        /** Breakers that close although their trip has not been released. */
        TRIP_RECLOSED,
        /** Switches that the plan does not close. */
        STAYS_OPEN,
        /** Nodes of the equipment that end without supply. */
        STAYS_DEAD,
        /** One node of each island that the plan does not join to the largest one. */
        ISLANDS_REMAIN,
        /** Nodes without an earthing switch. */
        NOT_EARTHED,
        /** Switches that a reversal does not return. */
        NOT_REVERSED,
        /** Switches that a later RESTORE plan would not return. */
        NOT_RESTORED,
        /** Tags that their owners must remove. */
        TAG,
        /** Permits that must end. */
        PERMIT,
        /** Switches and sensors with an unknown reading. */
        UNKNOWN_READING,
        /** Why the standard switching does not clear a refusal. It has no ids. */
        OBSTACLE,
        /** Another request that would succeed. It has no ids. */
        ALTERNATIVE,
        /** Never sent: the client's substitute for a code that is newer than itself. */
        UNRECOGNIZED
    }
}
