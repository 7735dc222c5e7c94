package io.interlock.core.rules;

import java.util.Map;

/** The texts of reasons, with stable keys and named parameters. Parameter values are inserted verbatim. */
enum MessageTemplate {
    REFUSAL("Cannot {command}: {finding}{remedy}."),
    CONDITIONAL_REFUSAL(
            "Cannot {command}: {causes}, so it is possible that {finding}; try again when that uncertainty has ended."),

    OPEN("open {device}"),
    CLOSE("close {device}"),
    EARTH("earth {section} with {device}"),
    APPLY_PORTABLE_EARTH("apply a portable earth to {section}"),

    ENERGIZE_EARTHED("it would connect a live side to {target}"),
    EARTH_ENERGIZED("the section is energized, with a path to {target}"),
    EARTH_NOT_ISOLATED("no open disconnector separates the section from {target}"),
    STILL_ENERGIZED("the section is energized"),
    NOT_ISOLATED("the section is not isolated"),
    SWITCH_CLOSED("{devices} is closed, so {finding}"),
    SWITCHES_CLOSED("{devices} are closed, so {finding}"),
    ISOLATION_REMOVED("no open disconnector would be left between {target} and a source or load"),
    EARTH_BOUNDARY_LOAD("no switch in the model separates the section from {target}, which can back-feed"),
    VOLTAGE_PRESENT("{target} shows voltage on the section"),
    UNSYNCHRONIZED_PARALLEL("it would join two live networks that are not synchronous"),
    DISCONNECTOR_UNDER_LOAD("it would switch load current, because no closed switches bypass it"),
    DISCONNECTOR_IN_TRAVEL("it would put load on {target}, which may be in travel"),
    DISCONNECTOR_CHARGING("it would switch the charging current of a line or transformer"),
    LOAD_INTERRUPTION("it would interrupt the supply to {target}"),
    NETWORK_SPLIT("it would split the network into two live parts that are not synchronous"),
    BYPASS_REMOVAL("it would remove the bypass of {target}, which is in travel, and put it under load"),
    HOLD_ENERGIZED("it could energize {target}"),
    HOLD_ISOLATION_REMOVED("it could energize or end the isolation of {target}"),
    HOLD_EARTH_REMOVED("it would remove an earth from {target}"),
    HELD_SECTION("{section}, which has the hold tag {tag} of {owners} ({note})"),
    EARTH_SPREAD("it would extend the zone earthed by {target}"),
    UNDEFINED_AREA("the state of {target} is undefined"),

    POSITION_UNKNOWN("its position is unknown ({cause})"),
    ALREADY_IN_POSITION("it is already in that position"),
    KIND_UNCONFIRMED("the export does not say whether it is an earthing switch"),
    DEVICE_RESERVED("{holder} holds permit {permit} for it"),
    PERMIT_CONFLICT("permit {permit}, which {holder} holds to {command}, would then violate {rule}"),

    UNKNOWN_SWITCH("{device} may be {position} ({cause})"),
    UNKNOWN_SENSOR("{device} has no valid reading ({cause})"),
    OUTSTANDING_PERMIT("{holder} holds permit {permit} to {command}"),
    SEARCH_INCOMPLETE("too many positions are uncertain to prove it safe within the work limit"),
    BASIS("Permitted because {readings}{age}."),
    NO_RULE_VIOLATED("Permitted because no rule restricts this command here."),
    OVERRIDE_BASIS("Permitted only because override {override} waives {rules}."),
    OTHER_RULES_BASIS(" The other rules pass because {readings}{age}."),
    SENSOR_IGNORED("The {device} is out of service and was ignored."),
    BYPASS_WARNING(
            "Warning: {device} is in travel, and this opening may remove its bypass and put it under load. Unknown readings leave that undetermined."),
    HOLD_WARNING("Warning: this opening may remove an earth from {target}. Unknown readings leave that undetermined."),
    OVERDUE_NOTE(
            "Permit {permit}, which {holder} holds to {command}, is past its operating window and still in doubt. It no longer blocks an opening."),
    FURTHER_ITEMS("{items} and {count} more");

    private final String text;

    MessageTemplate(String text) {
        this.text = text;
    }

    String formatText(Map<String, String> parameters) {
        StringBuilder result = new StringBuilder(text.length() + 128);
        int end = 0;
        for (int start = text.indexOf('{'); start >= 0; start = text.indexOf('{', end)) {
            result.append(text, end, start);
            end = text.indexOf('}', start) + 1;
            String key = text.substring(start + 1, end - 1);
            String value = parameters.get(key);
            if (value == null) {
                throw new IllegalArgumentException("template " + this + " requires parameter '" + key + "'");
            }
            result.append(value);
        }
        return result.append(text, end, text.length()).toString();
    }
}
