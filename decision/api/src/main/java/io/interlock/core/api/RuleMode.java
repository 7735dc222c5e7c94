package io.interlock.core.api;

/** How a violation of a rule is treated. */
public enum RuleMode {
    DO_NOT_CHECK,
    OVERRIDABLE,
    LOCKED
}
