package io.interlock.modelimport.assembly;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.LineEndBreakers;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.modelimport.overlay.OverlayRow;
import io.interlock.modelimport.overlay.Setting;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives each breaker the {@code autoRecloseMs} of the overlay, or else of the export, or else the default at a line end. */
final class AutoRecloseAssigner {
    private static final String LINE_BREAKER_CLASS = "line_breaker";

    private AutoRecloseAssigner() {}

    /** {@code definition} must be the model of {@code network}. */
    static ModelDefinition assignTimes(SourceNetwork network, ModelDefinition definition) {
        GridModel model = GridModel.compile(definition);
        Set<String> tieLineNodes = network.getEquipment().stream()
                .filter(item ->
                        item.role() == EquipmentRole.SOURCE && network.hasWarning(ImportWarning.BOUNDARY_SOURCE, item))
                .flatMap(item -> item.nodes().stream())
                .collect(Collectors.toSet());
        Set<String> lineBreakers = LineEndBreakers.findBreakers(
                model, node -> tieLineNodes.contains(model.getNodes().getId(node)));
        Map<String, Integer> timesMsById = new HashMap<>();
        for (Equipment item : network.getEquipment()) {
            Integer timeMs = item.role() == EquipmentRole.BREAKER
                    ? findTimeMs(network, item, lineBreakers.contains(item.id()))
                    : null;
            if (timeMs != null) {
                timesMsById.put(item.id(), timeMs);
            }
        }
        return definition.replaceSwitches(device -> device.withAutoReclose(timesMsById.get(device.id())));
    }

    private static @Nullable Integer findTimeMs(SourceNetwork network, Equipment breaker, boolean isAtLineEnd) {
        if (isAtLineEnd) {
            network.addClass(LINE_BREAKER_CLASS, breaker.id());
        }
        OverlayRow row = network.findRow(Setting.AUTO_RECLOSE_MS, breaker).orElse(null);
        if (row != null) {
            return row.value().equals("false") ? null : Integer.valueOf(row.value());
        }
        Integer exportedMs = network.findRecloseTimeMs(breaker.id());
        if (exportedMs != null || !(isAtLineEnd || breaker.sourceType().equals("Recloser"))) {
            return exportedMs;
        }
        network.addWarning(ImportWarning.AUTO_RECLOSE_ASSUMED, breaker.id());
        return Switch.DEFAULT_AUTO_RECLOSE_MS;
    }
}
