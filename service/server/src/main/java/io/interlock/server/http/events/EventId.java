package io.interlock.server.http.events;

import io.interlock.core.InvalidInputException;
import io.interlock.core.state.InterlockState;
import io.interlock.server.http.routing.ProblemException;
import org.jspecify.annotations.Nullable;

/**
 * A position in the event stream. A restore uses network versions again, so the id also names the cluster's incarnation.
 *
 * @param incarnation null if the client gave only a version, which then refers to the current history
 */
record EventId(@Nullable Long incarnation, long version) {
    static EventId parseText(String text) {
        int separatorIndex = text.lastIndexOf('-');
        return separatorIndex <= 0
                ? new EventId(null, Long.parseLong(text))
                : new EventId(
                        Long.parseLong(text.substring(0, separatorIndex), Character.MAX_RADIX),
                        Long.parseLong(text.substring(separatorIndex + 1)));
    }

    static String formatField(long incarnation, long version) {
        return "id: " + Long.toString(incarnation, Character.MAX_RADIX) + "-" + version + "\n";
    }

    void validateAgainst(InterlockState state) {
        if (incarnation != null && incarnation != state.getIncarnation()) {
            throw new ProblemException(
                    409,
                    "The event id is from another cluster, or from before a restore or forced recovery;"
                            + " read the current state, and subscribe without an id");
        }
        if (version < 0 || version > state.getVersion()) {
            throw new InvalidInputException(
                    "Event version %d is outside 0 to %d".formatted(version, state.getVersion()));
        }
    }
}
