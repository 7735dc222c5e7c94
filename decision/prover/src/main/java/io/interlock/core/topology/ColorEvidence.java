package io.interlock.core.topology;

/** The five reachability facts that determine the color of a node. */
public interface ColorEvidence {
    /** A source or live sensor is in the certain graph. */
    boolean isEnergized(int node);

    /** A source or live sensor is in the possible graph. */
    boolean mayBeEnergized(int node);

    boolean isEarthed(int node);

    boolean mayBeEarthed(int node);

    /** A sensor that is not known to be dead is in the possible graph. */
    boolean mayReachLiveSensor(int node);

    /** Applies the color table, and evaluates only the facts that it needs. */
    default SectionColor deriveColor(int node) {
        if (isEnergized(node)) {
            return new SectionColor(isEarthed(node) ? Color.UNDEFINED : Color.ENERGIZED, Certainty.CERTAIN);
        }
        if (mayBeEnergized(node)) {
            return new SectionColor(mayBeEarthed(node) ? Color.UNDEFINED : Color.ENERGIZED, Certainty.POSSIBLE);
        }
        if (mayBeEarthed(node)) {
            return new SectionColor(Color.EARTHED, isEarthed(node) ? Certainty.CERTAIN : Certainty.POSSIBLE);
        }
        return new SectionColor(Color.DEAD, mayReachLiveSensor(node) ? Certainty.POSSIBLE : Certainty.CERTAIN);
    }
}
