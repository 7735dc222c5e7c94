package io.interlock.core.state.table;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.EquipmentIndex.Equipment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIntPair;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a point's id names equipment at the same place in two models. Exports renumber nodes, and may renumber
 * whole bays, so a place is identified by the equipment at each terminal, and by what the bay feeds.
 */
final class PointLocations {
    /** Bounds the work for a long series of switches. */
    private static final int MAX_BAY_SWITCHES = 16;

    /** A feeder can end at a transfer busbar's disconnector too, or between the breakers of a ring. */
    private static final int MAX_JUNCTION_SWITCHES = 3;

    /** A breaker, and a disconnector for each of four busbars. */
    private static final int MAX_SELECTOR_SWITCHES = 5;

    private final GridModel model;
    private final GridModel nextModel;
    private final EquipmentIndex equipment;
    private final EquipmentIndex nextEquipment;
    private final Map<IntIntPair, Terminal> terminalsBySectionAndStation = new HashMap<>();
    private final Map<Integer, Set<Equipment>> nextEquipmentBySection = new HashMap<>();

    /**
     * A section as one station sees it.
     *
     * @param identifiers at the end of a feeder its lines, transformers, loads and sources; elsewhere all its equipment
     * @param baySwitches its switches, if it may lie within a bay. A small busbar counts too, which is the safe error
     */
    private record Terminal(Set<Equipment> identifiers, boolean isFeederEnd, IntList baySwitches) {}

    PointLocations(CompiledModel previous, CompiledModel next) {
        model = previous.getGrid();
        nextModel = next.getGrid();
        equipment = previous.getEquipment();
        nextEquipment = next.getEquipment();
    }

    /** Returns the point of the next model with the id, station and type of {@code point}, or {@link IdIndex#ABSENT}. */
    int findNextPoint(int point) {
        int nextPoint = nextModel.getPoints().findIndex(model.getPoints().getId(point));
        return nextPoint != IdIndex.ABSENT
                        && model.isSwitch(point) == nextModel.isSwitch(nextPoint)
                        && (model.getNode2(point) == IdIndex.ABSENT)
                                == (nextModel.getNode2(nextPoint) == IdIndex.ABSENT)
                        && model.getStations()
                                .getId(model.getPointStation(point))
                                .equals(nextModel.getStations().getId(nextModel.getPointStation(nextPoint)))
                ? nextPoint
                : IdIndex.ABSENT;
    }

    /** Returns equipment that {@code point} is no longer next to, or null. A renaming counts too, since it may hide a move. */
    @Nullable
    Equipment findLostEquipment(int point) {
        Equipment lost = findLostNeighbor(point, terminal -> true);
        return lost != null ? lost : findInBay(point, member -> findLostNeighbor(member, Terminal::isFeederEnd));
    }

    /** Returns the equipment at the end of the bay of {@code point} if that bay was empty, or null. It prefers what the previous model has. */
    @Nullable
    Equipment findGainedEquipment(int point) {
        return findInBay(point, member -> {
            int nextMember = findNextPoint(member);
            if (countEmptyEnds(nextEquipment, nextMember) >= countEmptyEnds(equipment, member)) {
                return null;
            }
            Set<Equipment> gained = nextEquipment.listEquipment(nextEquipment.listTerminalSections(nextMember));
            gained.removeAll(equipment.listEquipment(equipment.listTerminalSections(member)));
            return gained.stream()
                    .max(Comparator.comparing(equipment::contains))
                    .orElse(null);
        });
    }

    /** Counts the terminals of {@code device} that have nothing else, apart from earthing switches and sensors. */
    private static long countEmptyEnds(EquipmentIndex index, int device) {
        return index.listTerminalSections(device)
                .intStream()
                .filter(section -> index.streamSeriesSwitches(section).count() == 1
                        && index.listEquipment(IntList.of(section)).stream()
                                .allMatch(attached -> attached.type() == EquipmentIndex.Type.SWITCH))
                .count();
    }

    /** Returns the first result of {@code findEquipment} for a switch in the bay of {@code point} that the next model has too. */
    private @Nullable Equipment findInBay(int point, IntFunction<@Nullable Equipment> findEquipment) {
        Equipment found = null;
        IntList bay = IntArrayList.of(point);
        for (int index = 0; found == null && index < Math.min(bay.size(), MAX_BAY_SWITCHES); index++) {
            int member = bay.getInt(index);
            if (findNextPoint(member) != IdIndex.ABSENT) {
                found = findEquipment.apply(member);
            }
            for (Terminal terminal : listTerminals(member)) {
                terminal.baySwitches()
                        .intStream()
                        .filter(other -> !bay.contains(other))
                        .forEach(bay::add);
            }
        }
        return found;
    }

    /** The order of a switch's nodes has no meaning, so either assignment of the terminals may match. */
    private @Nullable Equipment findLostNeighbor(int point, Predicate<Terminal> filter) {
        List<Integer> nextSections = nextEquipment.listTerminalSections(findNextPoint(point));
        return findLostNeighbor(point, filter, nextSections.reversed()) == null
                ? null
                : findLostNeighbor(point, filter, nextSections);
    }

    private @Nullable Equipment findLostNeighbor(int point, Predicate<Terminal> filter, List<Integer> nextSections) {
        List<Terminal> terminals = listTerminals(point);
        Predicate<Equipment> isNeighbor = Predicate.not(equipment.getSwitch(point)::equals);
        for (int index = 0; index < terminals.size(); index++) {
            Set<Equipment> identifiers = terminals.get(index).identifiers();
            Set<Equipment> attached = nextEquipmentBySection.computeIfAbsent(
                    nextSections.get(index), section -> nextEquipment.listEquipment(IntList.of(section.intValue())));
            Optional<Equipment> neighbor =
                    identifiers.stream().filter(isNeighbor).findFirst();
            if (filter.test(terminals.get(index))
                    && neighbor.isPresent()
                    && identifiers.stream().filter(isNeighbor).noneMatch(attached::contains)) {
                return neighbor.get();
            }
        }
        return null;
    }

    private List<Terminal> listTerminals(int point) {
        int station = model.getPointStation(point);
        return equipment
                .listTerminalSections(point)
                .intStream()
                .mapToObj(section -> terminalsBySectionAndStation.computeIfAbsent(
                        IntIntPair.of(section, station), key -> createTerminal(section, station)))
                .toList();
    }

    private Terminal createTerminal(int section, int station) {
        IntList switches = IntArrayList.toList(
                equipment.streamSeriesSwitches(section).filter(device -> model.getPointStation(device) == station));
        Set<Equipment> identifiers = equipment.listEquipment(IntList.of(section));
        Predicate<Equipment> isSwitch = attached -> attached.type() == EquipmentIndex.Type.SWITCH;
        if (identifiers.stream().allMatch(isSwitch)) {
            boolean isInBay = switches.size() <= MAX_JUNCTION_SWITCHES
                    || (switches.size() <= MAX_SELECTOR_SWITCHES
                            && switches.intStream()
                                            .filter(device ->
                                                    model.getSwitchKind(device).isLoadBreaking())
                                            .count()
                                    == 1);
            return new Terminal(identifiers, false, isInBay ? switches : IntList.of());
        }
        boolean isFeederEnd = switches.size() <= MAX_JUNCTION_SWITCHES;
        if (isFeederEnd) {
            identifiers.removeIf(isSwitch);
        }
        return new Terminal(identifiers, isFeederEnd, IntList.of());
    }
}
