package io.interlock.core.api;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.GridModel;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The mode of each rule, and the content of a rules file. The most specific setting wins: device, station, grid,
 * default.
 *
 * @param modes the settings for the whole grid
 * @param stations the settings by station id
 * @param devices the settings by switch id
 */
public record RuleModes(
        Map<ReasonCode, RuleMode> modes,
        Map<String, Map<ReasonCode, RuleMode>> stations,
        Map<String, Map<ReasonCode, RuleMode>> devices) {
    public static final RuleModes DEFAULTS = of(Map.of());

    public RuleModes {
        modes = copyModes(modes);
        stations = copyScopes(stations);
        devices = copyScopes(devices);
    }

    /** Returns grid-wide settings. */
    public static RuleModes of(Map<ReasonCode, RuleMode> modes) {
        return new RuleModes(modes, Map.of(), Map.of());
    }

    /** Throws {@link InvalidInputException} if a setting names a station or switch that {@code model} lacks. */
    public void validateScopes(GridModel model) {
        Stream.of(List.of(modes), stations.values(), devices.values())
                .flatMap(Collection::stream)
                .forEach(scope -> scope.keySet().forEach(RuleModes::requireRule));
        stations.keySet().forEach(model.getStations()::requireIndex);
        for (String device : devices.keySet()) {
            if (!model.isSwitch(model.getPoints().requireIndex(device))) {
                throw new InvalidInputException("device '" + device + "' is a voltage sensor and has no rule modes");
            }
        }
    }

    /** Returns the mode of {@code rule} for commands on the switch with index {@code device}. */
    public RuleMode getMode(ReasonCode rule, GridModel model, int device) {
        RuleMode mode = getStationMode(rule, model, model.getPointStation(device));
        return devices.isEmpty()
                ? mode
                : devices.getOrDefault(model.getPoints().getId(device), Map.of())
                        .getOrDefault(rule, mode);
    }

    public RuleMode getStationMode(ReasonCode rule, GridModel model, int station) {
        RuleMode mode = modes.getOrDefault(rule, rule.getDefaultMode());
        return stations.isEmpty()
                ? mode
                : stations.getOrDefault(model.getStations().getId(station), Map.of())
                        .getOrDefault(rule, mode);
    }

    private static Map<String, Map<ReasonCode, RuleMode>> copyScopes(Map<String, Map<ReasonCode, RuleMode>> scopes) {
        Map<String, Map<ReasonCode, RuleMode>> copy = new TreeMap<>();
        scopes.forEach((id, modes) -> copy.put(id, copyModes(modes)));
        return Collections.unmodifiableMap(copy);
    }

    private static void requireRule(ReasonCode code) {
        if (!code.isRule()) {
            throw new InvalidInputException(code + " has no configurable mode; expected one of " + ReasonCode.RULES);
        }
    }

    private static Map<ReasonCode, RuleMode> copyModes(Map<ReasonCode, RuleMode> modes) {
        Map<ReasonCode, RuleMode> copy = new EnumMap<>(ReasonCode.class);
        modes.forEach((code, mode) -> {
            // A client reads a newer replica's rule as UNRECOGNIZED.
            if (code != ReasonCode.UNRECOGNIZED) {
                requireRule(code);
            }
            if (code == ReasonCode.BRANCH_OVERLOAD && mode == RuleMode.LOCKED) {
                throw new InvalidInputException(
                        "BRANCH_OVERLOAD is approximate, so it cannot be LOCKED; expected OVERRIDABLE or DO_NOT_CHECK");
            }
            copy.put(code, mode);
        });
        return Collections.unmodifiableMap(copy);
    }
}
