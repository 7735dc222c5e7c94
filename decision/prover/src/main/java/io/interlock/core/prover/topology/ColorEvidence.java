package io.interlock.core.prover.topology;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Color;
import io.interlock.core.api.SectionColor;

/** A source of {@link ColorFact}s. */
abstract class ColorEvidence {
    abstract boolean hasFact(ColorFact fact, int node);

    /** Returns whether a grid-forming source or live sensor is in the certain graph. */
    public boolean isEnergized(int node) {
        return hasFact(ColorFact.IS_ENERGIZED, node);
    }

    /** Returns whether a grid-forming source or live sensor is in the possible graph. */
    public boolean mayBeEnergized(int node) {
        return hasFact(ColorFact.MAY_BE_ENERGIZED, node);
    }

    public boolean isEarthed(int node) {
        return hasFact(ColorFact.IS_EARTHED, node);
    }

    public boolean mayBeEarthed(int node) {
        return hasFact(ColorFact.MAY_BE_EARTHED, node);
    }

    /** Returns whether a sensor that is not known to be dead is in the possible graph. */
    public boolean mayReachLiveSensor(int node) {
        return hasFact(ColorFact.MAY_REACH_LIVE_SENSOR, node);
    }

    /** Returns whether a grid-following source is in the possible graph. */
    public boolean mayReachFollowingSource(int node) {
        return hasFact(ColorFact.MAY_REACH_FOLLOWING_SOURCE, node);
    }

    /** Applies the color table, and evaluates only the facts that it needs. */
    public SectionColor deriveColor(int node) {
        if (isEnergized(node)) {
            return new SectionColor(isEarthed(node) ? Color.UNDEFINED : Color.ENERGIZED, Certainty.CERTAIN);
        }
        if (mayBeEnergized(node)) {
            return new SectionColor(mayBeEarthed(node) ? Color.UNDEFINED : Color.ENERGIZED, Certainty.POSSIBLE);
        }
        if (mayBeEarthed(node)) {
            return mayReachFollowingSource(node)
                    ? new SectionColor(Color.UNDEFINED, Certainty.POSSIBLE)
                    : new SectionColor(Color.EARTHED, isEarthed(node) ? Certainty.CERTAIN : Certainty.POSSIBLE);
        }
        return new SectionColor(
                Color.DEAD,
                mayReachLiveSensor(node) || mayReachFollowingSource(node) ? Certainty.POSSIBLE : Certainty.CERTAIN);
    }
}
