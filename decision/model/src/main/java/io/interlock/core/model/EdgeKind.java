package io.interlock.core.model;

/** How an edge joins two nodes. */
public enum EdgeKind {
    BREAKER,
    /** A disconnector or load-break switch: when open, it counts as isolation. */
    ISOLATOR,
    LINE,
    TRANSFORMER,
    /** Joins sources of one external network. It carries synchronism, not voltage. */
    EXTERNAL;

    public boolean isSwitch() {
        return this == BREAKER || this == ISOLATOR;
    }
}
