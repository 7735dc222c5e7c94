package io.interlock.modelimport.assembly;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.ModelDefinition;
import io.interlock.modelimport.assembly.SourceNetwork.Location;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/** Converts nominal voltages that an export gives in volts, as plain CIM does, to kilovolts. */
final class VoltageUnits {
    private VoltageUnits() {}

    static void convertToKilovolts(SourceNetwork network, boolean isInVolts) {
        Map<String, Double> voltagesByNode = new HashMap<>();
        network.getEquipment().stream()
                .flatMap(item -> item.nodes().stream())
                .forEach(node -> voltagesByNode.computeIfAbsent(
                        node, unused -> network.getLocation(node).nominalKv()));
        TreeSet<Double> voltages = new TreeSet<>(voltagesByNode.values());
        voltages.removeIf(voltage -> !Double.isFinite(voltage));
        if (voltages.isEmpty() || (!isInVolts && voltages.last() <= ModelDefinition.MAX_NOMINAL_KV)) {
            return;
        }
        if (!isInVolts && voltages.first() <= ModelDefinition.MAX_NOMINAL_KV) {
            throw new InvalidInputException(
                    "the nominal voltage " + voltages.last() + " must be in volts, but " + voltages.first()
                            + " may be in volts or kilovolts. Pass --volts if all are in volts; otherwise correct the export");
        }
        network.getLoadingData().removePowers();
        voltages.forEach(voltage -> network.addWarning(ImportWarning.VOLTS_CONVERTED, voltage + " V"));
        voltagesByNode.forEach((node, voltage) ->
                network.setLocation(node, new Location(network.getLocation(node).station(), voltage / 1000)));
    }
}
