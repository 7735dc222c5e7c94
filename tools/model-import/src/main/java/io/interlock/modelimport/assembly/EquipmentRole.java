package io.interlock.modelimport.assembly;

/** What a piece of source equipment becomes in the model. */
public enum EquipmentRole {
    BREAKER,
    LOAD_BREAK_SWITCH,
    DISCONNECTOR,
    EARTHING_SWITCH,
    LINE,
    TRANSFORMER,
    SOURCE,
    LOAD,
    /** A load that supplies no customer. */
    SHUNT,
    VOLTAGE_SENSOR,
    /** A node that carries the equipment's name. */
    BUSBAR,
    /** A connection without impedance or a device. Its nodes become one node. */
    CONNECTION,
    /** The earth behind an earthing switch, which the model leaves implicit. */
    EARTH,
    /** A part of a line that is imported under another id. */
    PART_OF_LINE,
    /** Equipment between converters. Each converter is a source, so a DC link joins nothing. */
    DC_LINK,
    /** An equivalent for a neighboring network that is itself part of the input. */
    REPLACED_BY_NEIGHBOR,
    /** Equipment that the overlay removes. */
    REMOVED;

    boolean isLoadBreaking() {
        return this == BREAKER || this == LOAD_BREAK_SWITCH;
    }

    boolean isRemovable() {
        return isSwitch() || this == LINE || this == TRANSFORMER || this == VOLTAGE_SENSOR;
    }

    public boolean isSwitch() {
        return this == BREAKER || this == LOAD_BREAK_SWITCH || this == DISCONNECTOR || this == EARTHING_SWITCH;
    }
}
