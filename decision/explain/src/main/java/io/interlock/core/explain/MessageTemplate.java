package io.interlock.core.explain;

import java.util.Map;
import java.util.stream.Stream;

/** The texts of reasons, with stable keys and named parameters. Parameter values are inserted verbatim. */
enum MessageTemplate {
    ENERGIZE_EARTHED("this would connect a live side to {target}"),
    EARTH_ENERGIZED("the section is energized from {target}"),
    EARTH_NOT_ISOLATED("no open disconnector separates it from {target}"),
    STILL_ENERGIZED("the section is energized through closed {target}"),
    NOT_ISOLATED("the section is still connected through closed {target}"),
    ISOLATION_REMOVED("this would end the isolation of {target}"),
    EARTH_BOUNDARY_LOAD("no switch separates it from {target}, which can back-feed"),
    VOLTAGE_PRESENT("{target} shows voltage on the section"),
    UNSYNCHRONIZED_PARALLEL("this would join two unsynchronized networks"),
    UNPROVEN_ISLAND("no sensor shows that {target} has stopped"),
    DISCONNECTOR_UNDER_LOAD("this would switch load current"),
    DISCONNECTOR_IN_TRAVEL("this would load {target}, which may be moving"),
    DISCONNECTOR_CHARGING("this would switch a line's or transformer's charging current"),
    SERIES_BREAKER("{finding} through closed {target}"),
    LOAD_INTERRUPTION("this would de-energize {target}"),
    SEVERAL_LOADS("{count} loads, including {target}"),
    NETWORK_SPLIT("this would split the network into two unsynchronized parts"),
    BYPASS_REMOVAL("this would remove the bypass of moving {target}"),
    WITHDRAWN_CIRCUIT("this could energize the withdrawn circuit of {target}"),
    BRANCH_OVERLOAD("this would take {branch} from {before}% to {after}% of its rating"),
    POSSIBLE_OVERLOAD("this could take {branch} to {after}% of its rating"),
    FURTHER_OVERLOADS("It affects {count} more branches in this way"),
    HOLD_ENERGIZED("this could energize {target}"),
    HOLD_ISOLATION_REMOVED("this could reconnect {target}"),
    HOLD_EARTH_REMOVED("this would remove an earth from {target}"),
    HELD_SECTION("{section} despite hold {tag}"),
    EARTH_SPREAD("this would extend the zone earthed by {target}"),
    UNDEFINED_AREA("the state of {target} is undefined"),

    POSITION_UNKNOWN("its position is unknown ({cause})"),
    ALREADY_IN_POSITION("it is already in that position"),
    KIND_UNCONFIRMED("the export does not say whether it is an earthing switch"),
    DEVICE_RESERVED("{holder} holds permit {permit} for it"),
    PERMIT_CONFLICT("{holder} holds permit {permit} to {command}, which could then {hazard}"),

    UNKNOWN_SWITCH("{device} may be {position} ({cause})"),
    UNKNOWN_SENSOR("{device} may be wrong ({cause})"),
    UNKNOWN_POSITION("the position of {device} is unknown ({cause})"),
    STALE_POWER("the power of {target} has no recent measurement"),
    INVALID_POWER("the measured power of {target} is invalid"),
    INCONSISTENT_POWER("the measured powers around {target} do not add up"),
    OUTSTANDING_PERMIT("{holder} holds permit {permit} to {command}"),
    MAY_RECLOSE("The tripped {device} may reclose"),
    RECLOSED("the tripped {device} may reclose"),
    NOT_RECLOSED("the tripped {device} may be open"),

    SEARCH_INCOMPLETE("too many positions are uncertain to prove it safe, and it could {hazard}"),
    BASIS("Permitted because {readings}{age}."),
    NO_RULE_VIOLATED("Permitted because no rule restricts this command here."),
    OVERRIDE_BASIS("Permitted only because override {override} waives {rules}."),
    OTHER_RULES_BASIS(" The other rules pass because {readings}{age}."),
    SENSOR_IGNORED("The {device} is out of service and was ignored."),
    BYPASS_WARNING(
            "Warning: {device} is in travel, and this opening may remove its bypass and put it under load. Unknown readings leave that undetermined."),
    HOLD_WARNING(
            "Warning: this opening may remove an earth from {target}. Unknown readings leave that undetermined.{details}"),
    UNDECIDED_RULE_WARNING(
            "Warning: too many positions are uncertain to decide {rule}, so this opening could {hazard}."),
    LOADING_NOT_CHECKED("Warning: loading was not checked, because {cause}."),
    MARGINAL_LOADING("Loading is at its limit: {finding}."),
    HIGH_LOADING("Warning: {finding} in active power alone, so reactive power may overload it or a branch nearby."),
    WIDE_ANGLE(
            "Warning: this opening would leave an angle of {value} degrees across the switch, so the voltage may collapse or the network lose stability."),
    MISSING_CAPACITY(
            "Warning: the sources of an island would lack {value} MW of capacity, so its frequency may collapse."),
    OVERDUE_NOTE(
            "Permit {permit}, which {holder} holds to {command}, is past its operating window and still in doubt. It no longer blocks an opening."),
    FURTHER_OVERDUE_NOTE("These further permits nearby are past their operating window and still in doubt: {permits}."),
    FURTHER_ITEMS(" and {count} more");

    /** Literal text at the even indices, and a parameter name at each odd one. */
    @SuppressWarnings("ImmutableEnumChecker") // It is never written or exposed.
    private final String[] parts;

    MessageTemplate(String text) {
        parts = Stream.of(text.split("[{}]", -1)).map(String::intern).toArray(String[]::new);
    }

    String formatText(Map<String, String> parameters) {
        String[] values = parts.clone();
        for (int index = 1; index < parts.length; index += 2) {
            String value = parameters.get(parts[index]);
            if (value == null) {
                throw new IllegalArgumentException("template " + this + " requires parameter '" + parts[index] + "'");
            }
            values[index] = value;
        }
        return values.length == 1 ? values[0] : String.join("", values);
    }

    /** Returns whether {@code text} starts with the literal text before the first parameter. */
    boolean matchesPrefix(String text) {
        return text.startsWith(parts[0]);
    }

    boolean hasParameters() {
        return parts.length > 1;
    }
}
