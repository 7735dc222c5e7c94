package io.interlock.modelimport.cgmes;

import io.interlock.modelimport.assembly.Equipment;
import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.assembly.SourceNetwork;
import io.interlock.protocol.codec.CsvTable;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** Turns each voltage measurement into a sensor, or into a warning that names it. */
final class MeasurementReader {
    private static final Set<String> PHASE_TYPES =
            Set.of("phasevoltage", "linetogroundvoltage", "linetoneutralvoltage", "phasetogroundvoltage", "pnv");
    private static final Set<String> LINE_TYPES =
            Set.of("voltage", "voltagemagnitude", "linevoltage", "linetolinevoltage");

    private MeasurementReader() {}

    static void addMeasurement(
            CimObject measurement,
            CimDataset dataset,
            Function<CimObject, List<CimObject>> terminalLookup,
            SourceNetwork target) {
        String type = CsvTable.normalizeName(Objects.toString(measurement.findValue(CimProperty.MEASUREMENT_TYPE), ""));
        if (!type.contains("volt")
                && !"UnitSymbol.V".equals(measurement.findValue(CimProperty.MEASUREMENT_UNIT))
                && !PHASE_TYPES.contains(type)) {
            return;
        }
        CimObject terminal = dataset.findTarget(measurement, CimProperty.MEASUREMENT_TERMINAL);
        CimObject equipment = dataset.findTarget(measurement, CimProperty.MEASUREMENT_EQUIPMENT);
        if (terminal == null
                && equipment != null
                && terminalLookup.apply(equipment).size() == 1) {
            terminal = terminalLookup.apply(equipment).getFirst();
        }
        String node = terminal == null ? null : terminal.findValue(CimProperty.TERMINAL_NODE);
        String phases = Objects.toString(measurement.findValue(CimProperty.MEASUREMENT_PHASES), "");
        if (node == null
                || phases.equals("PhaseCode.N")
                || !(PHASE_TYPES.contains(type) || LINE_TYPES.contains(type))) {
            target.addWarning(ImportWarning.MEASUREMENT_SKIPPED, measurement.getId());
            return;
        }
        if (PHASE_TYPES.contains(type) || phases.matches("PhaseCode\\.[ABC]N?")) {
            target.addWarning(ImportWarning.PHASE_VOLTAGE, measurement.getId());
        }
        target.addEquipment(new Equipment(
                measurement.getId(),
                measurement.findValue(CimProperty.NAME),
                measurement.getClassName(),
                EquipmentRole.VOLTAGE_SENSOR,
                List.of(node),
                null,
                false));
    }
}
