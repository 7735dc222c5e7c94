package io.interlock.benchmarks.check;

import io.interlock.core.generator.GridGenerator;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Reading;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.topology.Coloring;
import io.interlock.core.topology.TopologyState;
import io.interlock.protocol.codec.ModelFiles;
import java.nio.file.Path;

/** Loads the grids that benchmarks run on. */
public final class Grids {
    private static final long GENERATOR_SEED = 7;

    private Grids() {}

    /** {@code grid} is a station count for the generator, or the path of a model file. */
    public static GridModel loadModel(String grid) {
        return GridModel.compile(
                grid.matches("\\d+")
                        ? GridGenerator.generate(Integer.parseInt(grid), GENERATOR_SEED)
                        : ModelFiles.read(Path.of(grid)));
    }

    /** Returns a state with each switch in its normal position. */
    public static TopologyState createNormalState(GridModel model) {
        TopologyState state = new TopologyState(model);
        for (int device = 0; device < model.getSwitchCount(); device++) {
            state.setReading(
                    device,
                    model.getSwitch(device).normalPosition() == Position.CLOSED ? Reading.CLOSED : Reading.OPEN);
        }
        updateSensors(state);
        return state;
    }

    public static Command createToggle(TopologyState state, int device) {
        return new Command(device, state.getReading(device) == Reading.OPEN ? Action.CLOSE : Action.OPEN, false);
    }

    /** Makes each sensor read what the switch positions imply. */
    static void updateSensors(TopologyState state) {
        GridModel model = state.getModel();
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            state.setReading(sensor, Reading.DEAD);
        }
        Coloring coloring = Coloring.colorGrid(state);
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            state.setReading(sensor, coloring.isEnergized(model.getNode1(sensor)) ? Reading.LIVE : Reading.DEAD);
        }
    }
}
