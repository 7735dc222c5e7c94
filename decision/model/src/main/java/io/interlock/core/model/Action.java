package io.interlock.core.model;

/** The direction of a switching command. */
public enum Action {
    OPEN,
    CLOSE
}
