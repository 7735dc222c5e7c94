package io.interlock.core.kernel.rules;

import static io.interlock.core.kernel.logic.Formula.allOf;
import static io.interlock.core.kernel.logic.Formula.anyOf;
import static io.interlock.core.kernel.logic.Formula.not;
import static io.interlock.core.kernel.network.Feature.EARTH;
import static io.interlock.core.kernel.network.Feature.LIVE_SENSOR;
import static io.interlock.core.kernel.network.Feature.REPORTED_EARTH;
import static io.interlock.core.kernel.network.Feature.SOURCE;
import static io.interlock.core.kernel.network.Feature.VOLTAGE;

import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;

/** The term "a separate, earthed side that is not evidently live", which two rules share. */
final class EarthedSide {
    private EarthedSide() {}

    /**
     * A side is evidently live if it is energized, a grid-forming source possibly reaches it, and either a sensor on it is
     * live or none of its earthing switches reads CLOSED. A device with a permit is as in the world, since a sensor cannot
     * show a movement that is still to come.
     */
    static Formula isSeparateAndEarthed(Frame frame, int near, int far) {
        Formula mayBeSupplied = allOf(
                frame.reaches(far, VOLTAGE),
                frame.withMode(Mode.UNCOMMANDED_ACTIVE).reaches(far, SOURCE));
        return allOf(
                anyOf(
                        allOf(frame.reaches(far, EARTH), not(mayBeSupplied)),
                        allOf(frame.reaches(far, REPORTED_EARTH), not(frame.reaches(far, LIVE_SENSOR)))),
                not(frame.connects(near, far)));
    }
}
