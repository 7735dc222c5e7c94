package io.interlock.core.explain.oracle;

import io.interlock.core.api.Reading;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.ReadingAges;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.OutstandingCommand.Phase;
import io.interlock.core.kernel.network.RecentTrips;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.oracle.Oracle;
import io.interlock.oracle.OracleCode;
import io.interlock.oracle.OracleReading;
import io.interlock.oracle.OracleState;
import io.interlock.oracle.TestCommand;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A mutable test situation. It applies each change both to an {@link OracleState} and to one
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
    private final OracleState oracleState;
    private long version;

    public Scenario(ModelDefinition definition) {
        this.definition = definition;
        model = GridModel.compile(definition);
        state = new TopologyState(model);
        oracleState = new OracleState(definition);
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

    public long getVersion() {
        return version;
    }

    public OracleState getOracleState() {
        return oracleState;
    }

    public Set<ReasonCode> getExpectedCodes(TestCommand command) {
        return new Oracle(oracleState)
                .checkCommand(command).stream()
                        .map(code -> ReasonCode.valueOf(code.name()))
                        .collect(Collectors.toSet());
    }

    public static Command toCommand(TestCommand command, GridModel model) {
        return new Command(
                model.getPoints().requireIndex(command.device()),
                command.isClose() ? Action.CLOSE : Action.OPEN,
                command.synchronize());
    }

    private static OracleReading classifyReading(Reading reading) {
        return switch (reading) {
            case OPEN, DEAD -> OracleReading.INACTIVE;
            case CLOSED, LIVE -> OracleReading.ACTIVE;
            case INTERMEDIATE, COMMAND_PENDING -> OracleReading.IN_TRAVEL;
            case FAULTY, UNCONFIRMED -> OracleReading.CONTRADICTED;
            case BAD_QUALITY, NEVER_REPORTED, STALE, UNREACHABLE -> OracleReading.UNAVAILABLE;
        };
    }

    public Scenario setReading(String point, Reading reading) {
        readings.put(point, reading);
        oracleState.setReading(point, classifyReading(reading));
        int index = model.getPoints().requireIndex(point);
        state.changeReading(index, reading, ++version);
        return this;
    }

    /** Records that {@code breaker} has opened without a command. */
    public Scenario recordTrip(String breaker) {
        oracleState.recordTrip(breaker);
        state.getRecentTrips().addTrip(new RecentTrips.Trip(model.getPoints().requireIndex(breaker), version));
        return this;
    }

    /** Starts or ends the time in which the tripped {@code breaker} may reclose. */
    public Scenario setReclosing(String breaker, boolean isReclosing) {
        oracleState.setReclosing(breaker, isReclosing);
        state.setReclosing(model.getPoints().requireIndex(breaker), isReclosing);
        return this;
    }

    /** Starts or ends the 3 s after {@code device} has started or stopped reading OPEN. */
    public Scenario setRecentlyMoved(String device, boolean isRecentlyMoved) {
        oracleState.setRecentlyMoved(device, isRecentlyMoved);
        state.setRecentlyMoved(model.getPoints().requireIndex(device), isRecentlyMoved);
        return this;
    }

    public Scenario setMode(ReasonCode rule, RuleMode mode) {
        modes.put(rule, mode);
        oracleState.setMode(OracleCode.valueOf(rule.name()), OracleCode.Mode.valueOf(mode.name()));
        return this;
    }

    /** Adds an ISSUED permit with the id "P-" + device, held by "alice". */
    public Scenario addPermit(TestCommand command) {
        return addPermit(command, Phase.ISSUED);
    }

    /** Adds the permit for {@code command}, or changes its phase. The window of a later permit ends later. */
    public Scenario addPermit(TestCommand command, Phase phase) {
        outstanding.remove(command);
        outstanding.add(command);
        oracleState.putPermit(command, OracleState.Phase.valueOf(phase.name()));
        version++;
        state.putOutstanding(new OutstandingCommand(
                "P-" + command.device(), "alice", toCommand(command, model), phase, version, version));
        return this;
    }

    /** Ends the operating window of the dispatched {@code command}, without a new check. */
    public Scenario markOverdue(TestCommand command) {
        oracleState.markOverdue(command);
        OutstandingCommand permit =
                state.getOutstanding(toCommand(command, model).device()).getFirst();
        state.putOutstanding(new OutstandingCommand(
                permit.permitId(),
                permit.holder(),
                permit.command(),
                Phase.OVERDUE,
                permit.checkVersion(),
                permit.windowEndMs()));
        return this;
    }

    /** Adds a hold with the id "T-" + node, owned by "bob". */
    public Scenario addHold(String node) {
        oracleState.setHold(node, true);
        state.setHolds(
                model.getNodeSection(model.getNodes().requireIndex(node)),
                List.of(new Hold("T-" + node, List.of("bob"), "crew")));
        return this;
    }

    public Scenario addPortableEarth(String node) {
        oracleState.setPortableEarth(node, true);
        state.addPortableEarth(model.getNodes().requireIndex(node), "T-" + node);
        return this;
    }

    void removeHolds() {
        definition.nodes().forEach(node -> {
            oracleState.setHold(node.id(), false);
            int section = model.getNodeSection(model.getNodes().requireIndex(node.id()));
            if (!state.getHolds(section).isEmpty()) {
                state.setHolds(section, List.of());
            }
        });
    }

    void togglePortableEarth(String node) {
        int index = model.getNodes().requireIndex(node);
        if (state.getPortableEarths(index).isEmpty()) {
            addPortableEarth(node);
        } else {
            oracleState.setPortableEarth(node, false);
            state.removePortableEarth(index, "T-" + node);
        }
    }

    public void removePermit(TestCommand command) {
        outstanding.remove(command);
        oracleState.removePermit(command);
        state.removeOutstanding(toCommand(command, model).device(), "P-" + command.device());
    }

    public CommandEvaluator createChecker() {
        return new CommandEvaluator(state, getModes(), ReadingAges.UNAVAILABLE);
    }

    public RuleModes getModes() {
        return RuleModes.of(modes);
    }

    public Verdict checkCommand(TestCommand command) {
        return createChecker().checkCommand(toCommand(command, model));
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
        List.of(definition.lines(), definition.transformers(), definition.sources(), definition.loads(), oracleState)
                .forEach(part -> lines.add(part.toString()));
        return String.join("\n", lines);
    }
}
