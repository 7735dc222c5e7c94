package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import java.util.List;

/**
 * What the service would have decided about a movement at a station in shadow mode.
 *
 * @param networkVersion the version that was checked: the last before the switch left its known position
 * @param movementVersion the version at which it reached the opposite position, at {@code wallTimeMs}
 */
@SinceLevel(2)
public record Observation(
        String device,
        String station,
        Action action,
        Outcome outcome,
        List<Reason> reasons,
        long networkVersion,
        Movement.Cause cause,
        long movementVersion,
        long wallTimeMs)
        implements Resource {}
