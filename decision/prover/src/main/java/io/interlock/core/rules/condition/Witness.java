package io.interlock.core.rules.condition;

import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A world that satisfies a condition: of the uncertain points, exactly {@code activePoints} are active.
 *
 * @param isProven false if the search exhausted its budget, so that the condition is only not refuted
 */
public record Witness(IntList activePoints, boolean isProven) implements Overlay {
    public static final Witness UNPROVEN = new Witness(IntList.of(), false);

    @Override
    public PointState getState(int point) {
        return PointState.of(activePoints.contains(point));
    }
}
