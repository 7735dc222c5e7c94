package io.interlock.faultharness.checker;

/** A guarantee that the checker tests. docs/guarantees.md states each one. */
public enum Promise {
    DURABLE_DECISIONS,
    ONE_VERSION_ORDER,
    IDEMPOTENT_REQUESTS,
    SAFE_PERMITS,
    FRESH_READINGS,
    OPENING_EXCEPTION,
    OPERATING_WINDOW,
    PREEMPTION,
    RETAINED_READINGS,
    BYPASS_REMOVAL,
    NO_ACCIDENTS,
    SINGLE_USE,
    LOGGED_TIMELY_EXECUTION,
    SCADA_COMMANDS,
    EXPIRY,
    SECTION_CHANGE,
    MODEL_CHANGE,
    OVERRIDES,
    TAGS,
    TAG_LOCATION,
    ORDER_RECORDS,
    ORDER_STOPS,
    TRIP_RECORDS,
    AUDIT,
    NO_CRASH,
    ANSWER_TIME,
    RECOVERY,
    PROGRESS
}
