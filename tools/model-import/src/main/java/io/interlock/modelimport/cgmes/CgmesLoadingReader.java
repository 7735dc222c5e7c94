package io.interlock.modelimport.cgmes;

import io.interlock.core.InvalidInputException;
import io.interlock.modelimport.assembly.Equipment;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.assembly.LoadingData;
import io.interlock.modelimport.assembly.LoadingData.End;
import io.interlock.modelimport.assembly.SourceNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the reactances, permanent limits and powers of CGMES equipment. A tap changer counts as neutral. No locked rule needs
 * these values, so an invalid one causes a warning, and its equipment gets none.
 */
final class CgmesLoadingReader {
    private static final List<CimProperty> CURRENT_LIMITS =
            List.of(CimProperty.CURRENT_LIMIT, CimProperty.NORMAL_CURRENT_LIMIT);
    private static final List<CimProperty> POWER_LIMITS = List.of(
            CimProperty.ACTIVE_POWER_LIMIT,
            CimProperty.NORMAL_ACTIVE_POWER_LIMIT,
            CimProperty.APPARENT_POWER_LIMIT,
            CimProperty.NORMAL_APPARENT_POWER_LIMIT);

    /** Each is positive from the grid into the equipment. */
    private static final List<CimProperty> ACTIVE_POWERS = List.of(
            CimProperty.CONSUMER_POWER,
            CimProperty.CONSUMER_FIXED_POWER,
            CimProperty.MACHINE_POWER,
            CimProperty.EXTERNAL_POWER,
            CimProperty.EQUIVALENT_POWER,
            CimProperty.ENERGY_SOURCE_POWER,
            CimProperty.INVERTER_POWER,
            CimProperty.CONVERTER_POWER);

    private final CimDataset dataset;
    private final Function<CimObject, List<CimObject>> terminalLookup;
    private final Map<String, List<CimObject>> limitsByTerminalOrEquipment = new HashMap<>();
    private final Map<String, CimObject> windingsByTerminal = new HashMap<>();
    private final Map<String, CimObject> clampsBySegment = new HashMap<>();
    private final Map<String, Integer> machineCountsByUnit = new HashMap<>();

    private CgmesLoadingReader(CimDataset dataset, Function<CimObject, List<CimObject>> terminalLookup) {
        this.dataset = dataset;
        this.terminalLookup = terminalLookup;
        dataset.getObjects().forEach(this::indexObject);
    }

    /** Reads the values of the equipment that {@code target} has. */
    static void readValues(
            CimDataset dataset, Function<CimObject, List<CimObject>> terminalLookup, SourceNetwork target) {
        CgmesLoadingReader reader = new CgmesLoadingReader(dataset, terminalLookup);
        for (Equipment item : target.getEquipment()) {
            try {
                reader.readEquipment(item, target.getLoadingData());
            } catch (InvalidInputException e) {
                target.addWarning(ImportWarning.LOADING_VALUE_INVALID, Objects.requireNonNull(e.getMessage()));
            }
        }
    }

    private void indexObject(CimObject object) {
        CimObject limitSet = dataset.findTarget(object, CimProperty.LIMIT_SET);
        if (limitSet != null && isPermanent(dataset.findTarget(object, CimProperty.LIMIT_TYPE))) {
            CimProperty owner = limitSet.hasValue(CimProperty.LIMIT_SET_TERMINAL)
                    ? CimProperty.LIMIT_SET_TERMINAL
                    : CimProperty.LIMIT_SET_EQUIPMENT;
            limitsByTerminalOrEquipment
                    .computeIfAbsent(limitSet.findValue(owner), key -> new ArrayList<>())
                    .add(object);
        }
        if (object.hasValue(CimProperty.WINDING_TERMINAL)) {
            windingsByTerminal.put(object.findValue(CimProperty.WINDING_TERMINAL), object);
        }
        if (object.hasValue(CimProperty.CLAMP_SEGMENT)) {
            clampsBySegment.put(object.findValue(CimProperty.CLAMP_SEGMENT), object);
        }
        if (object.hasValue(CimProperty.GENERATING_UNIT)) {
            machineCountsByUnit.merge(object.findValue(CimProperty.GENERATING_UNIT), 1, Integer::sum);
        }
    }

    /** CGMES calls it the permanent admissible transmission loading. */
    private static boolean isPermanent(@Nullable CimObject limitType) {
        return limitType != null
                && Stream.of(CimProperty.LIMIT_KIND, CimProperty.LIMIT_KIND_OF_VERSION_2)
                        .anyMatch(kind ->
                                Objects.toString(limitType.findValue(kind), "").endsWith(".patl"));
    }

    private void readEquipment(Equipment item, LoadingData target) {
        CimObject object = dataset.getObject(item.id());
        switch (item.role()) {
            case LINE, TRANSFORMER ->
                target.setEnds(
                        item.id(),
                        item.sourceType().equals("PowerTransformer")
                                ? createWindings(object)
                                : createLineEnds(object, item.nodes().size()));
            case LOAD -> target.setActivePower(item.id(), getFirstNumber(object, ACTIVE_POWERS));
            case SOURCE -> {
                target.setMaxPower(item.id(), computeMaxPowerMw(object));
                target.setActivePower(item.id(), getFirstNumber(object, ACTIVE_POWERS));
            }
            default -> {}
        }
    }

    /** The machines of one generating unit share its power equally. */
    private double computeMaxPowerMw(CimObject source) {
        CimObject unit = dataset.findTarget(source, CimProperty.GENERATING_UNIT);
        if (unit != null) {
            return unit.getNumber(CimProperty.UNIT_MAX_POWER, Double.NaN)
                    / machineCountsByUnit.getOrDefault(unit.getId(), 1);
        }
        return getFirstNumber(source, List.of(CimProperty.EXTERNAL_MAX_POWER, CimProperty.EQUIVALENT_MAX_POWER));
    }

    private List<End> createWindings(CimObject transformer) {
        List<End> ends = new ArrayList<>();
        double firstKv = Double.NaN;
        for (CimObject terminal : terminalLookup.apply(transformer)) {
            CimObject winding = windingsByTerminal.get(terminal.getId());
            if (winding == null) {
                return List.of();
            }
            double ratedKv = winding.getNumber(CimProperty.WINDING_VOLTAGE, Double.NaN);
            firstKv = ends.isEmpty() ? ratedKv : firstKv;
            ends.add(createEnd(
                    winding.getNumber(CimProperty.WINDING_REACTANCE, Double.NaN) * Math.pow(firstKv / ratedKv, 2),
                    transformer,
                    terminal,
                    winding.getNumber(CimProperty.WINDING_POWER, Double.NaN)));
        }
        return ends;
    }

    /** A line with one clamp is a star. One with more taps is not, and gets no values. */
    private List<End> createLineEnds(CimObject line, int nodeCount) {
        double reactanceOhm = CgmesReader.LINK_CLASSES.contains(line.getClassName())
                ? 0
                : getFirstNumber(
                        line,
                        List.of(
                                CimProperty.LINE_REACTANCE,
                                CimProperty.COMPENSATOR_REACTANCE,
                                CimProperty.EQUIVALENT_REACTANCE));
        List<CimObject> terminals = new ArrayList<>(terminalLookup.apply(line));
        CimObject clamp = clampsBySegment.get(line.getId());
        double[] legsOhm = {reactanceOhm, 0};
        if (clamp != null && terminals.size() == 2) {
            double share = clamp.getNumber(CimProperty.CLAMP_DISTANCE, Double.NaN)
                    / line.getNumber(CimProperty.LINE_LENGTH, Double.NaN);
            if (share < 0 || share > 1) {
                throw clamp.createValueError(CimProperty.CLAMP_DISTANCE, "is not within the length of its line");
            }
            terminals.addAll(terminalLookup.apply(clamp));
            double firstOhm = share * reactanceOhm;
            legsOhm = new double[] {firstOhm, reactanceOhm - firstOhm, Double.isNaN(firstOhm) ? Double.NaN : 0};
        }
        double[] legs = legsOhm;
        return nodeCount != legs.length || terminals.size() != legs.length
                ? List.of()
                : IntStream.range(0, legs.length)
                        .mapToObj(index -> createEnd(legs[index], line, terminals.get(index), Double.NaN))
                        .toList();
    }

    private End createEnd(double reactanceOhm, CimObject branch, CimObject terminal, double ratedMva) {
        List<CimObject> limits = Stream.of(branch, terminal)
                .flatMap(owner -> limitsByTerminalOrEquipment.getOrDefault(owner.getId(), List.of()).stream())
                .toList();
        return new End(
                reactanceOhm,
                selectLowestLimit(limits, POWER_LIMITS),
                selectLowestLimit(limits, CURRENT_LIMITS),
                ratedMva);
    }

    private static double selectLowestLimit(List<CimObject> limits, List<CimProperty> properties) {
        return LoadingData.selectLowestLimit(limits.stream().mapToDouble(limit -> getFirstNumber(limit, properties)));
    }

    private static double getFirstNumber(CimObject object, List<CimProperty> properties) {
        return properties.stream()
                .filter(object::hasValue)
                .findFirst()
                .map(property -> object.getNumber(property, Double.NaN))
                .orElse(Double.NaN);
    }
}
