package io.interlock.core.api;

/** The verdict of a decision. */
public enum Outcome {
    PERMITTED,
    DISPATCHED,
    REFUSED
}
