package io.interlock.modelimport.assembly;

import java.util.Locale;

/** An assumption of the import that an engineer should confirm. */
public enum ImportWarning {
    FILE_SKIPPED("Files that are neither CGMES nor IIDM were skipped."),
    CONVERTED_FROM_CGMES(
            "The network was converted from CGMES, which can drop conductors; import the CGMES files instead."),
    BOUNDARY_SOURCE(
            "Conductors that leave the model end in a source; in an overlay, set external_network on those that are synchronous."),
    BOUNDARY_UNCONFIRMED(
            "The export does not show whether another network feeds these nodes; each is a source, unless an overlay sets infeed to no."),
    DC_BOUNDARY_SOURCE("The ends of DC links are sources; only an overlay row for the id sets their external_network."),
    EQUIVALENT_REPLACED(
            "These equivalent injections were omitted, because two modeling authorities reach their boundary point."),
    KIND_UNCONFIRMED("These switches may be earthing switches, and cannot be closed until an overlay sets their kind."),
    OVERLAY_ROW_UNMATCHED("These rows match no element to which their setting applies, and had no effect."),
    VOLTS_CONVERTED(
            "Nominal voltages were converted from volts to kilovolts. Powers were omitted, because their unit is not known."),
    LOADING_VALUE_INVALID("These reactances, limits or powers are invalid, so their equipment got none."),
    PHASE_VOLTAGE("These sensors measure against earth, so their threshold is divided by the square root of 3."),
    MEASUREMENT_SKIPPED(
            "Voltage measurements of an unknown type, of a neutral or without a terminal were skipped; add_sensor in an overlay adds one."),
    CLOSED_LINK("Closed fictitious switches are plain wire and isolate nothing, unless an overlay keeps them."),
    OPEN_LINK(
            "Open fictitious switches, fuses and jumpers stay switches, and are unknown until their station reports them."),
    FIXED_LINK("Closed fuses, jumpers and cuts became lines; update the model before removing one."),
    TERMINAL_KEPT_CONNECTED("Sources, loads and busbars with a disconnected terminal stay connected."),
    TERMINAL_GAP(
            "Disconnected ends of lines and transformers became switches, and are unknown until their station reports them."),
    OUT_OF_SERVICE(
            "Lines and transformers out of service stay connected where their terminals say so; in an overlay, remove those that do not exist."),
    DIRECT_EARTH(
            "Earths without a switch of their own became earthing switches, and are unknown until their station reports them."),
    BOTH_ENDS_ON_ONE_NODE("Equipment with both ends on one node got an auxiliary node that is joined to the first."),
    AUTO_RECLOSE_ASSUMED(
            "These reclosers and breakers at line ends are assumed to reclose within 30 s of a trip, unless an overlay sets auto_reclose_ms."),
    GRID_FOLLOWING_ASSUMED(
            "These wind and solar generators are assumed to stop after losing the grid; in an overlay, set grid_following to no on those that can form an island."),
    POSITION_MISSING("Switches without a position in the source are normally closed."),
    POSITION_NOT_NORMAL("These switches were not in their normal position (Switch.normalOpen), which the model keeps."),
    INFEED_LOAD(
            "Loads with negative active power, and converted asynchronous machines, are sources, unless an overlay sets infeed to no.");

    private final String message;

    ImportWarning(String message) {
        this.message = message;
    }

    /** Returns the class by which an overlay selects the elements that have this warning. */
    String getClassName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getMessage() {
        return message;
    }
}
