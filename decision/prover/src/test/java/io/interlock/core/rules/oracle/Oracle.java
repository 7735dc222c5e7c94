package io.interlock.core.rules.oracle;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.model.ModelDefinition.Node;
import io.interlock.core.model.ModelDefinition.VoltageSensor;
import io.interlock.core.rules.oracle.OracleNetwork.Scope;
import io.interlock.core.rules.oracle.OracleNetwork.World;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Color;
import io.interlock.core.topology.SectionColor;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The specification of verdicts, by exhaustive enumeration of worlds. Exponential: for small networks only. In a map of
 * values, an absent point is uncertain.
 */
public final class Oracle {
    private final Scenario scenario;
    private final OracleNetwork network;

    public Oracle(Scenario scenario) {
        this.scenario = scenario;
        network = new OracleNetwork(scenario.definition);
    }

    /** Returns the codes that refuse {@code command}. */
    public Set<ReasonCode> checkCommand(TestCommand command) {
        Boolean reading = getValues(List.of()).get(command.device());
        if (scenario.outstanding.stream().anyMatch(other -> other.device().equals(command.device()))) {
            return Set.of(ReasonCode.DEVICE_RESERVED);
        }
        if (reading != null && reading == command.isClose()) {
            return Set.of(ReasonCode.ALREADY_IN_POSITION);
        }
        if (reading == null && !isLoadBreakingOpen(command)) {
            return Set.of(ReasonCode.POSITION_UNKNOWN);
        }
        Set<ReasonCode> codes = EnumSet.noneOf(ReasonCode.class);
        for (ReasonCode rule : ReasonCode.RULES) {
            RuleMode mode = scenario.modes.getOrDefault(rule, rule.getDefaultMode());
            if (mode != RuleMode.DO_NOT_CHECK && violatesRule(command, rule, scenario.outstanding)) {
                codes.add(rule);
            }
            if ((mode == RuleMode.LOCKED || (mode == RuleMode.OVERRIDABLE && !rule.isSupplyRule()))
                    && scenario.outstanding.stream().anyMatch(permit -> gainsViolation(permit, command, rule))) {
                codes.add(ReasonCode.PERMIT_CONFLICT);
            }
        }
        return codes;
    }

    /** Returns whether {@code command} violates {@code rule}, which is defined on one world, in every world. */
    public boolean isViolationCertain(TestCommand command, ReasonCode rule) {
        return holdsInAllWorlds(
                command, getInitialValues(command, scenario.outstanding), transition -> transition.violatesRule(rule));
    }

    /** Returns whether, for some positions of the permitted devices, no value of the unknown readings avoids the rule. */
    public boolean isViolationIndependentOfUnknowns(TestCommand command, ReasonCode rule) {
        for (int positions = 0; positions < 1 << scenario.outstanding.size(); positions++) {
            Map<String, Boolean> values = getInitialValues(command, List.of());
            for (int index = 0; index < scenario.outstanding.size(); index++) {
                values.replace(scenario.outstanding.get(index).device(), (positions & (1 << index)) != 0);
            }
            if (holdsInAllWorlds(command, values, transition -> transition.violatesRule(rule))) {
                return true;
            }
        }
        return false;
    }

    public Set<String> findInterruptedNodes(TestCommand command) {
        Set<String> nodes = new TreeSet<>(network.loadNodes);
        nodes.removeIf(node ->
                listSubsets(scenario.outstanding).stream().noneMatch(values -> interruptsLoad(command, values, node)));
        return nodes;
    }

    public SectionColor getColor(String node) {
        return getColor(node, getValues(scenario.outstanding));
    }

    public SectionColor getColorBefore(TestCommand command, String node) {
        return getColor(node, getInitialValues(command, scenario.outstanding));
    }

    public SectionColor getColorAfter(TestCommand command, String node) {
        Map<String, Boolean> initial = getInitialValues(command, scenario.outstanding);
        Map<String, Boolean> values = new HashMap<>(initial);
        values.put(command.device(), command.isClose());
        for (VoltageSensor sensor : scenario.definition.voltageSensors()) {
            if (network.reachesNode(
                    sensor.node(),
                    point -> initial.getOrDefault(point, false),
                    Scope.CONDUCTING,
                    network.sourceNodes::contains)) {
                values.replace(sensor.id(), false);
            }
        }
        return getColor(node, values);
    }

    public Set<String> findAffectedNodes(TestCommand command) {
        Set<String> nodes =
                new TreeSet<>(scenario.definition.nodes().stream().map(Node::id).toList());
        nodes.removeIf(node -> getColorBefore(command, node).equals(getColorAfter(command, node)));
        List<String> terminals = network.getTerminals(command.device());
        terminals.forEach(
                terminal -> nodes.addAll(network.listNodes(terminal, World.ALL_OPEN, Scope.WITHOUT_TRANSFORMERS)));
        if (command.isClose() && terminals.size() == 1) {
            Map<String, Boolean> values = getValues(scenario.outstanding);
            nodes.addAll(network.listNodes(
                    terminals.getFirst(),
                    network.closeBreakers(point -> values.getOrDefault(point, true)),
                    Scope.CONDUCTING));
        }
        return nodes;
    }

    private boolean violatesRule(TestCommand command, ReasonCode rule, List<TestCommand> outstanding) {
        Map<String, Boolean> values = getInitialValues(command, outstanding);
        return switch (rule) {
            case LOAD_INTERRUPTION ->
                isLoadBreakingOpen(command)
                        && listSubsets(outstanding).stream()
                                .anyMatch(subset -> network.loadNodes.stream()
                                        .anyMatch(node -> interruptsLoad(command, subset, node)));
            case NETWORK_SPLIT ->
                isLoadBreakingOpen(command)
                        && listSubsets(outstanding).stream()
                                .anyMatch(subset -> holdsInAllWorlds(
                                        command,
                                        subset,
                                        transition -> transition.before.isActive(command.device())
                                                && transition.isBetweenIslands(transition.after)));
            case UNDEFINED_AREA ->
                command.isClose()
                        && network.getTerminals(command.device()).stream()
                                .map(node -> getColor(node, values))
                                .anyMatch(color ->
                                        color.color() == Color.UNDEFINED || color.certainty() == Certainty.POSSIBLE);
            default ->
                existsWorld(values, world -> createTransition(command, world).violatesRule(rule));
        };
    }

    private boolean gainsViolation(TestCommand permit, TestCommand command, ReasonCode rule) {
        if (rule.isSupplyRule() || rule == ReasonCode.UNDEFINED_AREA) {
            List<TestCommand> others = new ArrayList<>(scenario.outstanding);
            others.remove(permit);
            boolean wasViolated = violatesRule(permit, rule, others);
            others.add(command);
            return !wasViolated && violatesRule(permit, rule, others);
        }
        return existsWorld(
                getInitialValues(permit, scenario.outstanding),
                world -> createTransition(permit, world.withPosition(command.device(), command.isClose()))
                                .violatesRule(rule)
                        && !createTransition(permit, world.withPosition(command.device(), !command.isClose()))
                                .violatesRule(rule));
    }

    private boolean interruptsLoad(TestCommand command, Map<String, Boolean> values, String node) {
        if (!holdsInAllWorlds(command, values, transition -> transition.isEnergized(node, transition.before))) {
            return false;
        }
        Transition possible = createTransition(command, point -> values.getOrDefault(point, true));
        return holdsInAllWorlds(command, values, transition -> !transition.isEnergized(node, transition.after))
                || (values.getOrDefault(command.device(), false)
                        && possible.reachesAny(node, possible.before, network.sourceNodes)
                        && !possible.reachesAny(node, possible.after, network.sourceNodes)
                        && holdsInAllWorlds(
                                command,
                                values,
                                transition -> transition.reachesAny(node, transition.before, transition.terminals)));
    }

    private SectionColor getColor(String node, Map<String, Boolean> values) {
        World certain = point -> values.getOrDefault(point, false);
        World possible = point -> values.getOrDefault(point, true);
        if (reachesVoltage(node, certain, certain)) {
            return new SectionColor(reachesEarth(node, certain) ? Color.UNDEFINED : Color.ENERGIZED, Certainty.CERTAIN);
        }
        if (reachesVoltage(node, possible, certain)) {
            return new SectionColor(
                    reachesEarth(node, possible) ? Color.UNDEFINED : Color.ENERGIZED, Certainty.POSSIBLE);
        }
        if (reachesEarth(node, certain)) {
            return new SectionColor(Color.EARTHED, Certainty.CERTAIN);
        }
        if (reachesEarth(node, possible)) {
            return new SectionColor(Color.EARTHED, Certainty.POSSIBLE);
        }
        return new SectionColor(
                Color.DEAD, reachesVoltage(node, possible, possible) ? Certainty.POSSIBLE : Certainty.CERTAIN);
    }

    private boolean reachesVoltage(String start, World switches, World sensors) {
        return network.reachesNode(
                start,
                switches,
                Scope.CONDUCTING,
                node -> network.sourceNodes.contains(node)
                        || network.getSensors(node).stream().anyMatch(sensors::isActive));
    }

    private boolean reachesEarth(String start, World world) {
        return network.reachesNode(
                start,
                world,
                Scope.WITHOUT_TRANSFORMERS,
                node -> network.getEarths(node).stream().anyMatch(world::isActive));
    }

    /** Returns the values after each subset of {@code commands}. */
    private List<Map<String, Boolean>> listSubsets(List<TestCommand> commands) {
        List<Map<String, Boolean>> subsets = new ArrayList<>(List.of(getValues(List.of())));
        for (TestCommand command : commands) {
            for (Map<String, Boolean> values : List.copyOf(subsets)) {
                subsets.add(withValue(values, command.device(), command.isClose()));
            }
        }
        return subsets;
    }

    private boolean holdsInAllWorlds(
            TestCommand command, Map<String, Boolean> values, Predicate<Transition> predicate) {
        return !existsWorld(values, world -> !predicate.test(createTransition(command, world)));
    }

    /** Enumerates all worlds, except those that differ only in points that {@code predicate} does not read. */
    private static boolean existsWorld(Map<String, Boolean> values, Predicate<World> predicate) {
        List<String> defaultedPoints = new ArrayList<>();
        World world = point -> {
            if (!values.containsKey(point) && !defaultedPoints.contains(point)) {
                defaultedPoints.add(point);
            }
            return values.getOrDefault(point, false);
        };
        if (predicate.test(world)) {
            return true;
        }
        Map<String, Boolean> prefix = values;
        for (String point : defaultedPoints) {
            if (existsWorld(withValue(prefix, point, true), predicate)) {
                return true;
            }
            prefix = withValue(prefix, point, false);
        }
        return false;
    }

    private Transition createTransition(TestCommand command, World world) {
        return new Transition(network, scenario, command, world);
    }

    private boolean isLoadBreakingOpen(TestCommand command) {
        return !command.isClose()
                && network.switches.get(command.device()).kind().isLoadBreaking();
    }

    private Map<String, Boolean> getInitialValues(TestCommand command, List<TestCommand> outstanding) {
        return withValue(getValues(outstanding), command.device(), !command.isClose());
    }

    private Map<String, Boolean> getValues(List<TestCommand> outstanding) {
        Map<String, Boolean> values = new HashMap<>();
        scenario.readings.forEach((point, reading) -> {
            if (!reading.isUnknown()) {
                values.put(point, reading.isActive());
            }
        });
        outstanding.forEach(command -> values.remove(command.device()));
        return values;
    }

    private static Map<String, Boolean> withValue(Map<String, Boolean> values, String point, boolean value) {
        Map<String, Boolean> copy = new HashMap<>(values);
        copy.put(point, value);
        return copy;
    }
}
