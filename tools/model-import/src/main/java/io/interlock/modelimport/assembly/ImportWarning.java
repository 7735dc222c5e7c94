package io.interlock.modelimport.assembly;

/** An assumption of the import that an engineer should confirm. */
public enum ImportWarning {
    FILE_SKIPPED("Files that are neither CGMES nor IIDM were skipped."),
    CONVERTED_FROM_CGMES(
            "The network was converted from CGMES, which can drop conductors; import the CGMES files instead."),
    BOUNDARY_SOURCE(
            "Conductors that leave the model end in a source; set externalNetwork on those that are synchronous."),
    OPEN_LINK(
            "Open fictitious switches, fuses and jumpers stay switches, and are unknown until their station reports them."),
    FIXED_LINK("Closed fuses, jumpers and cuts became lines; update the model before removing one."),
    TERMINAL_KEPT_CONNECTED("Sources, loads and busbars with a disconnected terminal stay connected."),
    TERMINAL_GAP(
            "Disconnected ends of lines and transformers became switches, and are unknown until their station reports them."),
    OUT_OF_SERVICE(
            "Lines and transformers out of service stay connected where their terminals say so; delete those that do not exist."),
    DIRECT_EARTH(
            "Earths without a switch of their own became earthing switches, and are unknown until their station reports them."),
    BOTH_ENDS_ON_ONE_NODE("Equipment with both ends on one node got an auxiliary node that is joined to the first."),
    POSITION_MISSING("Switches without a position in the source are normally closed.");

    private final String message;

    ImportWarning(String message) {
        this.message = message;
    }

    public String getMessage() {
        return message;
    }
}
