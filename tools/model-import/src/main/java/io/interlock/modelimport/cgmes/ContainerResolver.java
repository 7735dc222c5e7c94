package io.interlock.modelimport.cgmes;

import io.interlock.core.InvalidInputException;
import io.interlock.modelimport.assembly.SourceNetwork.Location;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the substation and nominal voltage of an object by following its containers outward. */
final class ContainerResolver {
    private static final int MAX_CONTAINER_DEPTH = 8;
    private static final List<CimProperty> PARENT_PROPERTIES = List.of(
            CimProperty.NODE_CONTAINER,
            CimProperty.EQUIPMENT_CONTAINER,
            CimProperty.BAY_VOLTAGE_LEVEL,
            CimProperty.BAY_SUBSTATION,
            CimProperty.LEVEL_SUBSTATION,
            CimProperty.CONVERTER_UNIT_SUBSTATION);
    private static final List<CimProperty> VOLTAGE_PROPERTIES =
            List.of(CimProperty.LEVEL_BASE_VOLTAGE, CimProperty.EQUIPMENT_BASE_VOLTAGE);

    private final CimDataset dataset;

    ContainerResolver(CimDataset dataset) {
        this.dataset = dataset;
    }

    Location findLocation(CimObject object) {
        Double nominalKv = null;
        CimObject current = object;
        for (int depth = 0; depth < MAX_CONTAINER_DEPTH; depth++) {
            if (current == null || current.getClassName().equals("Substation")) {
                return new Location(current == null ? null : current.getId(), nominalKv);
            }
            CimObject baseVoltage = findFirstTarget(current, VOLTAGE_PROPERTIES);
            if (baseVoltage != null) {
                nominalKv = baseVoltage.getNumber(CimProperty.NOMINAL_VOLTAGE, Double.NaN);
            }
            current = findFirstTarget(current, PARENT_PROPERTIES);
        }
        throw new InvalidInputException(object.getLabel() + ": its containers form a cycle");
    }

    private @Nullable CimObject findFirstTarget(CimObject object, List<CimProperty> properties) {
        for (CimProperty property : properties) {
            if (object.hasValue(property)) {
                CimObject target = dataset.findTarget(object, property);
                if (target == null) {
                    throw object.createValueError(property, CgmesReader.UNDEFINED_HINT);
                }
                return target;
            }
        }
        return null;
    }
}
