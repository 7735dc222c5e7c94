package io.interlock.core.rules.condition;

import io.interlock.core.topology.search.PathSearch;

/** A Boolean formula over reachability in one world. Its variables are the uncertain points. */
public sealed interface Condition permits Junction, Negation, Reachability {
    /** The formula is true in the world that leaves every unassigned point inactive. */
    int SATISFIED = PathSearch.CONNECTED;
    /** The formula is false in every world that extends the assignment. */
    int REFUTED = PathSearch.DISCONNECTED;

    /**
     * Bounds the formula, or its negation, by the certain and the possible graph under {@code assignment}.
     *
     * @return {@link #SATISFIED}, {@link #REFUTED}, or the {@link PathSearch} id of a path that the formula needs
     */
    int evaluate(Assignment assignment, boolean negated);

    static Condition of(boolean value) {
        return value ? allOf() : anyOf();
    }

    /** Operands are evaluated in order, so one that is cheap to refute should come first. */
    static Condition allOf(Condition... operands) {
        return new Junction(true, operands);
    }

    static Condition anyOf(Condition... operands) {
        return new Junction(false, operands);
    }

    static Condition not(Condition operand) {
        return new Negation(operand);
    }
}
