package io.interlock.core.rules;

import io.interlock.core.rules.condition.Movement;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Color;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.SectionColor;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.LocalColoring;
import io.interlock.core.topology.search.WhatIf;
import org.jspecify.annotations.Nullable;

/** The one rule that is defined on colors: a close has a terminal colored UNDEFINED or POSSIBLE. */
final class UndefinedAreaRule {
    record Violation(int terminal, Certainty certainty) {}

    private UndefinedAreaRule() {}

    static @Nullable Violation findViolation(WhatIf whatIf, Movement close, Overlay assumptions) {
        LocalColoring coloring =
                new LocalColoring(whatIf.getGraph(View.CONDUCTING), assumptions.withPosition(close.device(), false));
        for (int terminal : close.getTerminals().toIntArray()) {
            SectionColor color = coloring.deriveColor(terminal);
            if (color.color() == Color.UNDEFINED || color.certainty() == Certainty.POSSIBLE) {
                return new Violation(terminal, color.certainty());
            }
        }
        return null;
    }
}
