package io.interlock.core.planning.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.schedule.Plan;
import io.interlock.core.api.schedule.PlanRequest;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.api.schedule.SupplyRequest;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.planning.outage.Planner;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.table.RecentMovements;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.physics.LoadFlow;
import io.interlock.generator.physics.PhysicalGrid;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The state machine joined to the simulator's physics, which moves the sensors and finds accidents. */
public final class SimulatedGrid {
    private final ModelDefinition definition;
    private final TestInterlock interlock;
    private final PhysicalGrid physics;
    private final Map<Integer, List<ModelDefinition.VoltageSensor>> sensorsByNode;
    /** Null if the model has no rating. */
    private final LoadFlow loadFlow;

    private final Set<String> silentStations = new HashSet<>();

    private SupplyRequest sourceLimits;

    public SimulatedGrid(ModelDefinition definition) {
        this.definition = definition;
        interlock = new TestInterlock(definition);
        physics = new PhysicalGrid(
                definition, device -> definition.switches().get(device).normalPosition() == Position.CLOSED);
        sensorsByNode = definition.voltageSensors().stream()
                .collect(Collectors.groupingBy(sensor -> physics.getNodeIndex(sensor.node())));
        sensorsByNode.keySet().forEach(this::reportSensors);
        loadFlow = PowerPoints.hasRating(definition) ? new LoadFlow(getState().getModel()) : null;
    }

    public static SimulatedGrid generateGrid(int stationCount, long seed) {
        return new SimulatedGrid(GridGenerator.generate(stationCount, seed));
    }

    public ModelDefinition getDefinition() {
        return definition;
    }

    public TestInterlock getInterlock() {
        return interlock;
    }

    public InterlockState getState() {
        return interlock.getState();
    }

    public Plan createPlan(PlanRequest.Goal goal, PlanRequest.Equipment equipment, String id) {
        return Planner.createPlan(getState(), new PlanRequest(goal, equipment, id));
    }

    /** Reports the true flows, if the model has ratings. Each command does so before its request. */
    public void reportPower() {
        if (loadFlow != null) {
            interlock.advanceTime(1, silentStations.toArray(String[]::new));
            interlock.reportPower(computePowersMw(), silentStations.toArray(String[]::new));
        }
    }

    /** Returns the true flow at each power point. */
    public double[] computePowersMw() {
        return loadFlow.computePowersMw(physics::isClosed);
    }

    public boolean isLive(String node) {
        return physics.isLive(physics.getNodeIndex(node));
    }

    public Set<String> listLiveLoads() {
        return definition.loads().stream()
                .filter(load -> !load.shunt() && isLive(load.node()))
                .map(ModelDefinition.Load::id)
                .collect(Collectors.toSet());
    }

    /** Returns the live loads whose every path to a source leads through the node of another load. */
    public Set<String> listBackFedLoads() {
        Set<String> loadNodes = definition.loads().stream()
                .filter(load -> !load.shunt())
                .map(ModelDefinition.Load::node)
                .collect(Collectors.toSet());
        Map<String, List<String>> neighbors =
                RestorableLoadSearch.listNeighbors(definition, device -> physics.isClosed(getIndex(device.id())));
        loadNodes.forEach(neighbors::remove);
        Set<String> supplied = RestorableLoadSearch.floodNodes(
                definition.sources().stream().map(ModelDefinition.Source::node), neighbors, Set.of());
        return definition.loads().stream()
                .filter(load -> !load.shunt() && isLive(load.node()) && !supplied.contains(load.node()))
                .map(ModelDefinition.Load::id)
                .collect(Collectors.toSet());
    }

    /** Runs one step of {@code plan}. */
    public void executeStep(Plan plan, int index) {
        completeCommand(dispatchStep(plan.steps(), plan.overrides(), index));
    }

    public Set<String> listAbnormalSwitches() {
        List<ModelDefinition.Switch> switches = definition.switches();
        return IntStream.range(0, switches.size())
                .filter(device ->
                        physics.isClosed(device) != (switches.get(device).normalPosition() == Position.CLOSED))
                .mapToObj(device -> switches.get(device).id())
                .collect(Collectors.toSet());
    }

    /** Moves a switch without a command. */
    public void moveInField(String device, Position position) {
        interlock.changePoint(device, PointValue.valueOf(position.name()));
        physics.setClosed(getIndex(device), position == Position.CLOSED, this::reportSensors);
    }

    public void tripBreakers(String... breakers) {
        Stream.of(breakers).forEach(breaker -> moveInField(breaker, Position.OPEN));
    }

    public void releaseSwitches(List<String> devices) {
        devices.forEach(device -> interlock.submitRequest(
                "bob", new Request.ReleaseSwitches(null, List.of(device), false, null, "patrolled")));
    }

    public void silenceStations(Collection<String> stations) {
        reportPower();
        silentStations.addAll(stations);
        interlock.advanceTime(3_000, silentStations.toArray(String[]::new));
    }

    /** Adds a DO_NOT_OPERATE tag to the switch {@code id}, or a tag of another kind to the node {@code id}. */
    public Tag addTag(TagKind kind, String id) {
        boolean isDevice = kind == TagKind.DO_NOT_OPERATE;
        return (Tag) interlock.submitRequest(
                "carol",
                new Request.AddTag(null, kind, isDevice ? id : null, isDevice ? null : id, null, "crew on site"));
    }

    public void executePlan(Plan plan) {
        assertThat(plan.feasible()).as(plan.obstacle()).isTrue();
        executeSteps(plan.steps(), plan.overrides());
    }

    public void executeSteps(List<ScheduleStep> steps, List<Plan.RequiredOverride> overrides) {
        IntStream.range(0, steps.size()).forEach(index -> completeCommand(dispatchStep(steps, overrides, index)));
    }

    /** Opens {@code device} by a command, with an override if it needs one. */
    public void switchOff(String device) {
        completeCommand(dispatchCommand(new ScheduleStep(device, Action.OPEN, false, null), true));
    }

    /** Asserts that the step with {@code index} is dispatched, with an override only if {@code overrides} announces one. */
    Decision dispatchStep(List<ScheduleStep> steps, List<Plan.RequiredOverride> overrides, int index) {
        return dispatchCommand(steps.get(index), overrides.stream().anyMatch(override -> override.step() == index + 1));
    }

    /** Moves the device of a dispatched command, and asserts that this causes no accident. */
    void completeCommand(Decision decision) {
        int device = getIndex(decision.device());
        assertThat(physics.findAccident(device, decision.synchronize()))
                .as(decision.device())
                .isNull();
        interlock.executeInField(decision);
        Set<String> liveBefore = sourceLimits == null ? Set.of() : listLiveLoads();
        physics.setClosed(device, decision.action() == Action.CLOSE, this::reportSensors);
        if (sourceLimits != null && listLiveLoads().size() > liveBefore.size()) {
            physics.findIslands().forEach(island -> assertSourceLimits(island, liveBefore, decision.device()));
        }
    }

    /** Asserts from now on that each command which picks up load stays within the shares of {@code request}. */
    public void checkSourceLimits(SupplyRequest request) {
        sourceLimits = request;
    }

    private void assertSourceLimits(BitSet island, Set<String> liveBefore, String device) {
        double capacityMw = definition.sources().stream()
                .filter(source -> !source.gridFollowing() && island.get(physics.getNodeIndex(source.node())))
                .mapToDouble(ModelDefinition.Source::maxPowerMw)
                .sum();
        Map<Boolean, Double> loadsMwByIsNew = definition.loads().stream()
                .filter(load -> island.get(physics.getNodeIndex(load.node())))
                .collect(Collectors.partitioningBy(
                        load -> !liveBefore.contains(load.id()),
                        Collectors.summingDouble(ModelDefinition.Load::activePowerMw)));
        double pickUpMw = loadsMwByIsNew.get(true);
        if (pickUpMw > 0) {
            assertThat(100 * pickUpMw / capacityMw).as(device).isLessThanOrEqualTo(sourceLimits.resolveStepPercent());
            assertThat(100 * (pickUpMw + loadsMwByIsNew.get(false)) / capacityMw)
                    .as(device)
                    .isLessThanOrEqualTo(sourceLimits.resolveIslandPercent());
        }
    }

    private Decision dispatchCommand(ScheduleStep step, boolean mayOverride) {
        reportPower();
        Decision decision = interlock.requestAndDispatch(step.device(), step.action(), step.synchronize());
        if (decision.reasons().stream().anyMatch(reason -> reason.code() == ReasonCode.UNPROVEN_ISLAND)) {
            // A plan may disconnect the load of a source that it cannot disconnect, and the operator then waits.
            interlock.advanceTime(RecentMovements.DURATION_MS + 200, silentStations.toArray(String[]::new));
            decision = interlock.requestAndDispatch(step.device(), step.action(), step.synchronize());
        }
        if (mayOverride && decision.outcome() == Outcome.REFUSED) {
            RuleOverride override = (RuleOverride) interlock.submitRequest(
                    "alice", new Request.RequestOverride(null, decision.decisionId(), "planned"));
            interlock.submitRequest("bob", new Request.ApproveOverride(null, override.id()));
            decision = (Decision) interlock.submitRequest(
                    "alice",
                    new Request.Command(
                            override.id(), step.device(), step.action(), step.synchronize(), override.id(), true));
        }
        assertThat(decision.reasons()).extracting(Reason::message).isEmpty();
        return decision;
    }

    private int getIndex(String device) {
        return getState().getModel().getPoints().requireIndex(device);
    }

    private void reportSensors(int node) {
        if (!silentStations.contains(definition.nodes().get(node).station())) {
            sensorsByNode
                    .getOrDefault(node, List.of())
                    .forEach(sensor -> interlock.changePoint(
                            sensor.id(), physics.isLive(node) ? PointValue.LIVE : PointValue.DEAD));
        }
    }
}
