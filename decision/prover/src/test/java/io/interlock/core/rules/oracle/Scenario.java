package io.interlock.core.rules.oracle;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.kernel.rules.RuleModes;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.rules.CommandChecker;
import io.interlock.core.rules.ReadingAges;
import io.interlock.core.rules.Verdict;
import io.interlock.core.topology.OutstandingCommand;
import io.interlock.core.topology.TopologyState;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A mutable test situation. It applies each change both to plain collections, which the {@link Oracle} reads, and to one
 * long-lived {@link TopologyState}, so that tests also cover cache invalidation. Switches start in their normal
 * positions and sensors start dead.
 */
public final class Scenario {
    final ModelDefinition definition;
    final Map<String, Reading> readings = new LinkedHashMap<>();
    final List<TestCommand> outstanding = new ArrayList<>();
    final Map<ReasonCode, RuleMode> modes = new EnumMap<>(ReasonCode.class);
    private final GridModel model;
    private final TopologyState state;

    public Scenario(ModelDefinition definition) {
        this.definition = definition;
        model = GridModel.compile(definition);
        state = new TopologyState(model);
        definition
                .switches()
                .forEach(device -> setReading(
                        device.id(), device.normalPosition() == Position.CLOSED ? Reading.CLOSED : Reading.OPEN));
        definition.voltageSensors().forEach(sensor -> setReading(sensor.id(), Reading.DEAD));
    }

    public GridModel getModel() {
        return model;
    }

    public TopologyState getState() {
        return state;
    }

    public Scenario setReading(String point, Reading reading) {
        readings.put(point, reading);
        state.setReading(model.getPoints().requireIndex(point), reading);
        return this;
    }

    public Scenario setMode(ReasonCode rule, RuleMode mode) {
        modes.put(rule, mode);
        return this;
    }

    /** Adds a permit with the id "P-" + device, held by "alice". */
    public Scenario addPermit(TestCommand command) {
        outstanding.add(command);
        state.putOutstanding(
                new OutstandingCommand("P-" + command.device(), "alice", command.toCommand(model), false, false));
        return this;
    }

    public void removePermit(TestCommand command) {
        outstanding.remove(command);
        state.removeOutstanding(command.toCommand(model).device(), "P-" + command.device());
    }

    public CommandChecker createChecker() {
        return new CommandChecker(state, getModes(), ReadingAges.UNAVAILABLE);
    }

    public RuleModes getModes() {
        return RuleModes.of(modes);
    }

    public Verdict checkCommand(TestCommand command) {
        return createChecker().checkCommand(command.toCommand(model));
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>();
        definition
                .switches()
                .forEach(device -> lines.add("%s %s %s-%s %s"
                        .formatted(
                                device.id(),
                                device.kind(),
                                device.node1(),
                                device.node2(),
                                readings.get(device.id()))));
        definition
                .voltageSensors()
                .forEach(sensor ->
                        lines.add("%s at %s %s".formatted(sensor.id(), sensor.node(), readings.get(sensor.id()))));
        List.of(
                        definition.lines(),
                        definition.transformers(),
                        definition.sources(),
                        definition.loads(),
                        outstanding,
                        modes)
                .forEach(part -> lines.add(part.toString()));
        return String.join("\n", lines);
    }
}
