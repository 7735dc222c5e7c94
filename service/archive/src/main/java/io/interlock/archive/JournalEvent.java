package io.interlock.archive;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SwitchingOrder;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The events of journal records, apart from the outcomes and states of resources, which are events too. */
enum JournalEvent {
    ACKNOWLEDGED,
    ADDED,
    APPLIED,
    APPROVED,
    ATTESTED,
    CLEARED,
    CLEARING_SIGNED,
    CLOSED,
    CREATED,
    EVENTS_MISSED,
    EXTENDED,
    HANDED_OVER,
    JOINED,
    OPENED,
    OWNER_REMOVED,
    PARTLY_RETURNED,
    RAISED,
    RELEASED,
    RELEASE_SIGNED,
    REMOVED,
    REQUESTED,
    RESTORED,
    RESUMED,
    RETURNED,
    STARTED,
    STOPPED,
    SUSPENSION_ENDED,
    TOKEN_ISSUED,
    TOKEN_REVOKED,
    /** Only a filter, for the movements with which a breaker opened without a command. */
    TRIPPED,
    VERIFIED,
    WITHDRAWN;

    /** The issue of a permit has the record of its decision. */
    private static final List<String> NAMES = Stream.<Enum<?>[]>of(
                    values(),
                    Outcome.values(),
                    PermitState.values(),
                    RuleOverride.State.values(),
                    SwitchingOrder.State.values(),
                    AdminChange.State.values())
            .flatMap(Stream::of)
            .filter(event -> !event.equals(PermitState.ISSUED))
            .map(Enum::name)
            .distinct()
            .sorted()
            .toList();

    /** Returns the name of the event {@code text}, which may have any letter case, and spaces or hyphens for underscores. */
    static String parseName(String text) {
        String name = text.strip().toUpperCase(Locale.ROOT).replaceAll("[\\s-]+", "_");
        if (!NAMES.contains(name)) {
            throw new InvalidInputException(
                    "There is no event '" + text + "'; expected one of " + String.join(", ", NAMES));
        }
        return name;
    }
}
