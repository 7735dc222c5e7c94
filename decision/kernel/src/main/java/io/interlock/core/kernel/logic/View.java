package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.logic.Truth.FALSE;
import static io.interlock.core.kernel.logic.Truth.TRUE;
import static io.interlock.core.kernel.logic.Truth.UNCERTAIN;

import io.interlock.core.model.EdgeKind;
import java.util.Arrays;
import java.util.stream.IntStream;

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

    @SuppressWarnings("ImmutableEnumChecker") // It is never written or exposed.
    private final Truth[] valuesByKind;

    View(Truth breakers, Truth isolators, Truth lines, Truth transformers, Truth externalNetworks) {
        valuesByKind = Arrays.stream(EdgeKind.values())
                .map(kind -> switch (kind) {
                    case BREAKER -> breakers;
                    case ISOLATOR -> isolators;
                    case LINE -> lines;
                    case TRANSFORMER -> transformers;
                    case EXTERNAL -> externalNetworks;
                })
                .toArray(Truth[]::new);
    }

    public Truth getValue(int kindOrdinal) {
        return valuesByKind[kindOrdinal];
    }

    boolean includesView(View other) {
        return this == other
                || IntStream.range(0, valuesByKind.length)
                        .allMatch(kind -> getValue(kind).isAtLeast(other.getValue(kind)));
    }
}
