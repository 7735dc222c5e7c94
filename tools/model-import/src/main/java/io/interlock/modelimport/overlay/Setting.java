package io.interlock.modelimport.overlay;

import java.util.Locale;

/** What a row of an overlay sets. */
public enum Setting {
    /** The kind of a switch. */
    KIND,
    /** Whether a closed fictitious switch is a real device. */
    KEEP,
    /** Whether an element does not exist, or a switch is permanently open. */
    REMOVE,
    SYNCHRO_CHECK,
    /** The longest time from a trip of a breaker to its automatic reclose, or whether it has one. */
    AUTO_RECLOSE_MS,
    EXTERNAL_NETWORK,
    /** Whether a source stops after losing the grid. */
    GRID_FOLLOWING,
    /** Whether a load or shunt supplies customers. */
    CUSTOMER,
    /** Whether a load or an unconfirmed boundary can feed in, which makes it a source. */
    INFEED,
    PHASE_TO_EARTH,
    ADD_EARTHING_SWITCH,
    ADD_SENSOR,
    REACTANCE_OHM,
    RATING_MW,
    ACTIVE_POWER_MW,
    MAX_POWER_MW,
    PRIORITY;

    /** Returns the name in the file. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
