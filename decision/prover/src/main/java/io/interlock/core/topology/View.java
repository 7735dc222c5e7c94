package io.interlock.core.topology;

import io.interlock.core.model.EdgeKind;

/** Selects the edges that a rule follows. */
public enum View {
    /** Everything that carries voltage. */
    CONDUCTING(EdgeKind.EXTERNAL),
    /** As {@link #CONDUCTING}, and between sources of one external network. */
    SYNCHRONOUS,
    /** As {@link #CONDUCTING}, with every breaker counted as closed. */
    ISOLATION(EdgeKind.EXTERNAL),
    /** The extent of the EARTHED color. */
    WITHOUT_TRANSFORMERS(EdgeKind.EXTERNAL, EdgeKind.TRANSFORMER),
    WITHOUT_BREAKERS(EdgeKind.EXTERNAL, EdgeKind.BREAKER),
    /** The paths that count as the bypass of a disconnector. */
    SWITCHES_ONLY(EdgeKind.EXTERNAL, EdgeKind.TRANSFORMER, EdgeKind.LINE);

    private final int blockedKinds;

    View(EdgeKind... blocked) {
        int mask = 0;
        for (EdgeKind kind : blocked) {
            mask |= 1 << kind.ordinal();
        }
        blockedKinds = mask;
    }

    /** Returns the state that all edges of {@code kind} have in this view, or UNCERTAIN if each follows its switch. */
    public PointState getFixedState(EdgeKind kind) {
        return getFixedState(kind.ordinal());
    }

    PointState getFixedState(int kindOrdinal) {
        if ((blockedKinds & (1 << kindOrdinal)) != 0) {
            return PointState.INACTIVE;
        }
        int switchedKinds =
                (1 << EdgeKind.ISOLATOR.ordinal()) | (this == ISOLATION ? 0 : 1 << EdgeKind.BREAKER.ordinal());
        return (switchedKinds & (1 << kindOrdinal)) != 0 ? PointState.UNCERTAIN : PointState.ACTIVE;
    }

    /** Returns whether components of this view typically span many stations. */
    public boolean isGridWide() {
        return this != WITHOUT_BREAKERS && this != SWITCHES_ONLY;
    }
}
