package io.interlock.workload.operator;

import static io.interlock.core.Ranges.checkRange;

import java.util.List;

/**
 * The traffic that a run adds to the operators' work. Any kinds combine.
 *
 * @param burstSize the commands of one burst, which are evenly spaced over one second
 */
public record TrafficSettings(List<Kind> kinds, int burstSize, int burstIntervalSeconds, int consoleCount) {
    public static final TrafficSettings NONE = new TrafficSettings(List.of(), 3000, 10, 60);

    /** Traffic that is hard for the service. */
    public enum Kind {
        /** Permits to close the tripped breakers stay outstanding, and are never dispatched. */
        RECLOSING,
        /** Half of the stations are silent during the middle third of the measurement. */
        MASS_SILENCE,
        /** Bursts that open feeder breakers, and close them again. */
        LOAD_SHEDDING,
        /** Bursts of reclosings and arbitrary steps, whose permits are cancelled. */
        MIXED_BURST,
        /** Five stations get nine tenths of the planned work. */
        HOT_STATIONS,
        MODEL_UPDATE,
        CONSOLES
    }

    public TrafficSettings {
        checkRange("the size of a burst", burstSize, 1, 100_000);
        checkRange("the interval between bursts", burstIntervalSeconds, 2, 86_400);
        checkRange("the number of consoles", consoleCount, 1, 10_000);
    }

    public boolean hasKind(Kind kind) {
        return kinds.contains(kind);
    }

    public boolean hasBursts() {
        return hasKind(Kind.LOAD_SHEDDING) || hasKind(Kind.MIXED_BURST);
    }
}
