package io.interlock.generator;

import io.interlock.core.model.GridModel;
import io.interlock.core.model.LineEndBreakers;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import java.util.Set;

/** The equipment of a generated grid that acts by itself in a storm. */
public final class StormEquipment {
    private StormEquipment() {}

    /** Returns {@code model} with an auto-reclose on each breaker at a line end. */
    public static ModelDefinition addToModel(ModelDefinition model) {
        Set<String> breakers = LineEndBreakers.findBreakers(GridModel.compile(model), node -> false);
        return model.replaceSwitches(device ->
                breakers.contains(device.id()) ? device.withAutoReclose(Switch.DEFAULT_AUTO_RECLOSE_MS) : device);
    }
}
