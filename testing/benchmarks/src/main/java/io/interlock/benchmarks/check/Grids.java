package io.interlock.benchmarks.check;

import io.interlock.core.api.Reading;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.SectionSet;
import io.interlock.core.prover.search.ProofCodec;
import io.interlock.core.prover.topology.ComponentLabels;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.generator.GridGenerator;
import io.interlock.protocol.codec.ModelFiles;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Does all that the evaluator does for a request: a new command, or the dispatch of {@code permitId}. */
    public static Verdict decideCommand(
            CommandEvaluator evaluator, GridModel model, Command command, @Nullable String permitId) {
        Verdict verdict = evaluator.checkCommand(command, permitId);
        if (verdict.approval() != null) {
            var unused = List.of(
                    evaluator.explainApproval(verdict.approval()),
                    ProofCodec.encodeProofs(
                            model,
                            SwitchMovement.of(model, command),
                            verdict.approval().proofs()),
                    permitId == null ? evaluator.findAffectedSections(command) : SectionSet.EMPTY);
        }
        return verdict;
    }

    /** Makes each sensor read what the switch positions imply. */
    static void updateSensors(TopologyState state) {
        GridModel model = state.getModel();
        ComponentLabels labels = ComponentLabels.labelCertain(state);
        IntSet suppliedLabels = IntOpenHashSet.toSet(model.getDefinition().sources().stream()
                .mapToInt(source -> labels.getLabel(model.getNodes().requireIndex(source.node()))));
        for (int sensor = model.getSwitchCount(); sensor < model.getPoints().size(); sensor++) {
            state.setReading(
                    sensor,
                    suppliedLabels.contains(labels.getLabel(model.getNode1(sensor))) ? Reading.LIVE : Reading.DEAD);
        }
    }
}
