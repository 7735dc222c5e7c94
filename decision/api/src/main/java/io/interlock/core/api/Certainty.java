package io.interlock.core.api;

/** Whether a color or violation holds in every world or only in some. */
public enum Certainty {
    CERTAIN,
    POSSIBLE
}
