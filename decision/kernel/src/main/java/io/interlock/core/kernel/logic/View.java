package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.logic.Truth.FALSE;
import static io.interlock.core.kernel.logic.Truth.TRUE;
import static io.interlock.core.kernel.logic.Truth.UNCERTAIN;

import io.interlock.core.model.EdgeKind;

/** Selects the edges that a rule follows: each kind conducts always, never, or (UNCERTAIN) if its switch is closed. */
public enum View {
    /** Everything that carries voltage. */
    CONDUCTING(UNCERTAIN, UNCERTAIN, TRUE, TRUE, FALSE),
    /** As {@link #CONDUCTING}, and between sources of one external network. */
    SYNCHRONOUS(UNCERTAIN, UNCERTAIN, TRUE, TRUE, TRUE),
    /** As {@link #CONDUCTING}, with every breaker counted as closed. */
    ISOLATION(TRUE, UNCERTAIN, TRUE, TRUE, FALSE),
    /** The extent of the EARTHED color. */
    WITHOUT_TRANSFORMERS(UNCERTAIN, UNCERTAIN, TRUE, FALSE, FALSE),
    WITHOUT_BREAKERS(FALSE, UNCERTAIN, TRUE, TRUE, FALSE),
    /** What no switch can separate. */
    WITHOUT_SWITCHES(FALSE, FALSE, TRUE, TRUE, FALSE),
    /** The paths that count as the bypass of a disconnector. */
    SWITCHES_ONLY(UNCERTAIN, UNCERTAIN, FALSE, FALSE, FALSE);

    private final Truth breakers;
    private final Truth isolators;
    private final Truth lines;
    private final Truth transformers;
    private final Truth externalNetworks;

    View(Truth breakers, Truth isolators, Truth lines, Truth transformers, Truth externalNetworks) {
        this.breakers = breakers;
        this.isolators = isolators;
        this.lines = lines;
        this.transformers = transformers;
        this.externalNetworks = externalNetworks;
    }

    public Truth getValue(EdgeKind kind) {
        return switch (kind) {
            case BREAKER -> breakers;
            case ISOLATOR -> isolators;
            case LINE -> lines;
            case TRANSFORMER -> transformers;
            case EXTERNAL -> externalNetworks;
        };
    }

    boolean includesView(View other) {
        return breakers.isAtLeast(other.breakers)
                && isolators.isAtLeast(other.isolators)
                && lines.isAtLeast(other.lines)
                && transformers.isAtLeast(other.transformers)
                && externalNetworks.isAtLeast(other.externalNetworks);
    }
}
