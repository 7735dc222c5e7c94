package io.interlock.core.kernel.logic;

import static io.interlock.core.kernel.logic.Truth.FALSE;
import static io.interlock.core.kernel.logic.Truth.TRUE;
import static io.interlock.core.kernel.logic.Truth.UNCERTAIN;

import io.interlock.core.model.EdgeKind;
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
    SWITCHES_ONLY(UNCERTAIN, UNCERTAIN, FALSE, FALSE, FALSE),
    /** As {@link #CONDUCTING}, without the switches that have read OPEN in the last 3 s. A sensor's reading may predate their closing. */
    OBSERVATION(UNCERTAIN, UNCERTAIN, TRUE, TRUE, FALSE);

    private static final Truth[] VALUES_BY_CODE = {FALSE, UNCERTAIN, FALSE, TRUE};

    /** Two bits for each kind of edge. The bits of a greater value include those of a smaller one. */
    private final int codes;

    /** {@code values} are those of breakers, isolators, lines, transformers and external networks, as in {@link EdgeKind}. */
    View(Truth... values) {
        codes = IntStream.range(0, EdgeKind.values().length)
                .map(kind -> ((1 << values[kind].ordinal()) - 1) << (2 * kind))
                .sum();
    }

    public Truth getValue(int kindOrdinal) {
        return VALUES_BY_CODE[(codes >> (2 * kindOrdinal)) & 3];
    }

    boolean includesView(View other) {
        return (other.codes & ~codes) == 0 && (this != OBSERVATION || other == OBSERVATION);
    }
}
