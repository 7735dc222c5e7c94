package io.interlock.modelimport.cgmes;

import io.interlock.modelimport.assembly.SourceNetwork;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the sources whose generating units are all wind or solar ones. A battery can form a grid, so it excludes its connection. */
final class WindAndSolarFinder {
    private static final Set<String> UNIT_CLASSES =
            Set.of("WindGeneratingUnit", "SolarGeneratingUnit", "PowerElectronicsWindUnit", "PhotoVoltaicUnit");

    private WindAndSolarFinder() {}

    static void markSources(CimDataset dataset, SourceNetwork target) {
        Map<String, Boolean> matchesBySource = new LinkedHashMap<>();
        for (CimObject object : dataset.getObjects()) {
            // Exports give the association between a connection and its unit at either end.
            String connectionId = object.findValue(CimProperty.UNIT_CONNECTION);
            if (connectionId != null) {
                matchesBySource.merge(connectionId, isWindOrSolar(object), Boolean::logicalAnd);
            }
            for (CimProperty property : List.of(CimProperty.GENERATING_UNIT, CimProperty.CONNECTION_UNIT)) {
                if (object.hasValue(property)) {
                    matchesBySource.merge(
                            object.getId(), isWindOrSolar(dataset.findTarget(object, property)), Boolean::logicalAnd);
                }
            }
        }
        matchesBySource.forEach((id, matches) -> {
            if (matches) {
                target.markWindOrSolar(id);
            }
        });
    }

    private static boolean isWindOrSolar(@Nullable CimObject unit) {
        return unit != null && UNIT_CLASSES.contains(unit.getClassName());
    }
}
