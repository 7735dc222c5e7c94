package io.interlock.core.api;

/**
 * Something that awaits one user.
 *
 * @param id the id of the permit, order, override, alarm or change
 * @param message says who asks for what, with the first user's justification
 */
public record InboxItem(Kind kind, String id, String message) {
    public static final int MAX_COUNT_PER_KIND = 100;

    /** What the user can do, most urgent first. */
    public enum Kind {
        IN_DOUBT,
        OVERRIDE_APPROVAL,
        HANDOVER,
        RELEASE_SIGNATURE,
        ALARM_SIGNATURE,
        ORDER_APPROVAL,
        CHANGE_APPROVAL
    }
}
