package io.interlock.core.model;

/** An end position of a switch. */
public enum Position {
    OPEN,
    CLOSED
}
