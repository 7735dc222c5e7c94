package io.interlock.core.analysis.modelreview;

/** The findings of this package, beyond those of {@link io.interlock.core.model.ModelWarning}, with their advice. */
enum FindingType {
    NO_SYNCHRO_CHECK("Set synchroCheck (in an import overlay, synchro_check) on each breaker that has a synchronizer."),
    NO_ISOLATING_SWITCH("Export the network with its disconnectors."),
    NORMALLY_EARTHED_AND_LIVE(
            "Correct normalPosition or the switch's node. Omit neutral earthing switches from the model."),
    LOAD_WITHOUT_SOURCE("Look for a missing line, transformer or source."),
    CONNECTION_REMOVED("Confirm that the conductor is physically gone. Otherwise a live section can look isolated."),
    INFEED_REMOVED("Confirm that nothing can feed or back-feed the old node. Otherwise it can be earthed while live."),
    SWITCH_KIND_CHANGED("Confirm the kind. It decides whether the device may break load and whether it isolates."),
    SYNCHRONISM_ASSUMED("Confirm the setting. It permits closes that UNSYNCHRONIZED_PARALLEL refused before."),
    SOURCE_MARKED_GRID_FOLLOWING(
            "Confirm that the source cannot form an island. UNSYNCHRONIZED_PARALLEL and LOAD_INTERRUPTION will ignore it."),
    AUTO_RECLOSE_SHORTENED("Confirm the setting. No check anticipates a reclose after that time."),
    POINT_UNKNOWN_UNTIL_REPORTED(
            "Configure the station to report this point. Commands that depend on it are refused until then."),
    POINT_REMOVED("Confirm that the device is gone. No rule will see its reading.");

    private final String advice;

    FindingType(String advice) {
        this.advice = advice;
    }

    Finding createFinding(String element, String message) {
        return new Finding(name(), element, message, advice);
    }
}
