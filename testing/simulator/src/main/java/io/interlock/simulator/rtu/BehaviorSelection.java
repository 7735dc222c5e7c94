package io.interlock.simulator.rtu;

import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.CsvTable;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Assigns {@link OutstationBehavior}s to simulated stations.
 *
 * @param items each {@code NAME} for all stations, or {@code STATION=NAME}; the name {@value #MIXED} gives each station
 *     another combination
 */
public record BehaviorSelection(List<String> items) {
    public static final String MIXED = "mixed";
    public static final BehaviorSelection NONE = new BehaviorSelection(List.of());

    private static final EnumSet<OutstationBehavior> COMMAND_BEHAVIORS = EnumSet.of(
            OutstationBehavior.OPERATE_ON_SELECT,
            OutstationBehavior.IGNORED_SELECTS,
            OutstationBehavior.UNTAGGED_COMMANDS,
            OutstationBehavior.DIRECT_EXECUTE,
            OutstationBehavior.PULSE_QUALIFIER,
            OutstationBehavior.NO_EXECUTE_CONFIRMATION,
            OutstationBehavior.NO_COMMAND_TERMINATION,
            OutstationBehavior.UNSET_CLOCK);

    public BehaviorSelection {
        items.forEach(item -> parseName(item, Set.of()));
    }

    /** Returns at most one behavior of commands and one other variant. Successive indices cover every such pair. */
    public static Set<OutstationBehavior> mixBehaviors(int index) {
        Set<OutstationBehavior> behaviors = EnumSet.noneOf(OutstationBehavior.class);
        Set<OutstationBehavior> variants = EnumSet.complementOf(COMMAND_BEHAVIORS);
        // Another variant would change the behaviors of every station in each seeded run.
        variants.retainAll(EnumSet.range(OutstationBehavior.OPERATE_ON_SELECT, OutstationBehavior.UNLISTED_POINTS));
        for (Set<OutstationBehavior> group : List.of(COMMAND_BEHAVIORS, variants)) {
            group.stream().skip(index % (group.size() + 1)).findFirst().ifPresent(behaviors::add);
        }
        if (behaviors.contains(OutstationBehavior.UNLISTED_POINTS)) {
            // These points matter only on a slow link, where a SCADA's interrogation then delays commands and their
            // results.
            behaviors.addAll(List.of(OutstationBehavior.SLOW_LINK, OutstationBehavior.HIDDEN_TRAVEL));
        }
        return behaviors;
    }

    public Set<OutstationBehavior> getBehaviors(String stationId, int stationIndex) {
        return getBehaviors(stationId, mixBehaviors(stationIndex));
    }

    /** {@code mixedBehaviors} is what {@value #MIXED} means for this station. */
    public Set<OutstationBehavior> getBehaviors(String stationId, Set<OutstationBehavior> mixedBehaviors) {
        Set<OutstationBehavior> behaviors = EnumSet.noneOf(OutstationBehavior.class);
        for (String item : items) {
            if (parseStation(item).map(stationId::equals).orElse(true)) {
                behaviors.addAll(parseName(item, mixedBehaviors));
            }
        }
        return behaviors;
    }

    /** Throws {@link InvalidInputException} if an item names a station that is not in {@code stationIds}. */
    public void checkStations(Collection<String> stationIds) {
        for (String item : items) {
            if (!parseStation(item).map(stationIds::contains).orElse(true)) {
                throw new InvalidInputException(
                        "the RTU behavior \"" + item + "\" does not name a simulated station of that protocol");
            }
        }
    }

    private static Optional<String> parseStation(String item) {
        return item.contains("=") ? Optional.of(item.substring(0, item.lastIndexOf('='))) : Optional.empty();
    }

    private static Set<OutstationBehavior> parseName(String item, Set<OutstationBehavior> mixedBehaviors) {
        String name = CsvTable.normalizeName(item.substring(item.lastIndexOf('=') + 1));
        if (name.equals(MIXED)) {
            return mixedBehaviors;
        }
        for (OutstationBehavior behavior : OutstationBehavior.values()) {
            if (CsvTable.normalizeName(behavior.name()).equals(name)) {
                return Set.of(behavior);
            }
        }
        throw new InvalidInputException("the RTU behavior \"" + item + "\" is unknown, expected " + MIXED
                + " or one of " + Arrays.toString(OutstationBehavior.values()));
    }
}
