package io.interlock.oracle;

import static io.interlock.oracle.Worlds.existsWorld;
import static io.interlock.oracle.Worlds.withValue;

import io.interlock.core.model.SwitchKind;
import io.interlock.oracle.OracleCode.Mode;
import io.interlock.oracle.OracleState.Permit;
import io.interlock.oracle.OracleState.Phase;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The specification of verdicts, by exhaustive enumeration of worlds. Exponential: for small networks only. It follows
 * later changes of its state. In a map of values, an absent point is uncertain.
 */
public final class Oracle {
    private final OracleState state;
    private final OracleNetwork network;

    public Oracle(OracleState state) {
        this.state = state;
        network = state.network;
    }

    /** Returns the codes that refuse {@code command}. A permit for it voids {@link #findPreemptedPermits}. */
    public Set<OracleCode> checkCommand(TestCommand command) {
        OracleReading reading = state.getReading(command.device());
        if (state.permits.stream()
                .anyMatch(permit -> permit.command().device().equals(command.device())
                        && (permit.phase() == Phase.ISSUED || !network.isOpening(command)))) {
            return Set.of(OracleCode.DEVICE_RESERVED);
        }
        if (reading == OracleReading.of(command.isClose())) {
            return Set.of(OracleCode.ALREADY_IN_POSITION);
        }
        if (reading.isUnknown() && !network.isOpening(command)) {
            return Set.of(OracleCode.POSITION_UNKNOWN);
        }
        if (command.isClose() && network.getSwitch(command.device()).kindUnconfirmed()) {
            return Set.of(OracleCode.KIND_UNCONFIRMED);
        }
        Set<OracleCode> codes = findViolations(command);
        if (listOtherPermits(command).stream()
                .anyMatch(permit -> new Conflict(state, permit, command).blocksCommand())) {
            codes.add(OracleCode.PERMIT_CONFLICT);
        }
        return codes;
    }

    /** Returns the checked rules that {@code command} itself violates. */
    public Set<OracleCode> findViolations(TestCommand command) {
        Set<OracleCode> codes = EnumSet.copyOf(OracleCode.RULES);
        codes.removeIf(rule ->
                state.getMode(rule) == Mode.DO_NOT_CHECK || !violatesRule(command, rule, state.listOutstanding()));
        return codes;
    }

    /** Returns the permits for which {@code command} is refused with PERMIT_CONFLICT. */
    public List<TestCommand> findBlockingPermits(TestCommand command) {
        return selectCommands(
                listOtherPermits(command), permit -> new Conflict(state, permit, command).blocksCommand());
    }

    /** Returns the ISSUED permits that a permit for {@code command} voids. */
    public List<TestCommand> findPreemptedPermits(TestCommand command) {
        return selectCommands(
                listOtherPermits(command),
                permit -> network.isOpening(command)
                        && permit.phase() == Phase.ISSUED
                        && new Conflict(state, permit, command).existsOnRetainedReadings());
    }

    /** Returns the dispatched commands that could violate a hold on {@code node}, and so prevent it. */
    public List<TestCommand> findHoldViolators(String node) {
        OracleState held = new OracleState(state, network);
        held.heldNodes.add(node);
        return selectCommands(
                state.permits,
                permit -> permit.phase() != Phase.ISSUED
                        && existsWorld(
                                getInitialValues(permit.command(), OracleCode.TAGGED, state.listOutstanding()),
                                world -> new Transition(held, permit.command(), world).violatesHold(node)));
    }

    /** Returns the codes that would refuse closing an earthing switch at {@code node}. */
    public Set<OracleCode> checkPortableEarth(String node) {
        String device = "portable earth at " + node;
        OracleState extended = new OracleState(state, network.withEarthingSwitch(device, node));
        extended.readings.put(device, OracleReading.INACTIVE);
        return new Oracle(extended).checkCommand(TestCommand.closeDevice(device));
    }

    /** Returns the disconnectors in travel that the opening {@code command} newly puts under load in some world. */
    public List<String> findLoadedDisconnectors(TestCommand command) {
        return listTravelingDisconnectors().stream()
                .filter(device -> network.isOpening(command)
                        && !holdsInAllWorlds(
                                command,
                                network.runAllSources(
                                        getInitialValues(command, OracleCode.BYPASS_REMOVAL, state.listOutstanding())),
                                transition -> !transition.newlyLoads(device)))
                .toList();
    }

    /** Returns the held nodes that the opening {@code command} separates from an earth, without a source, in some world. */
    public List<String> findUnearthedHolds(TestCommand command) {
        Map<String, Boolean> values = getInitialValues(command, OracleCode.TAGGED, state.listOutstanding());
        return state.heldNodes.stream()
                .filter(node -> network.isOpening(command)
                        && !holdsInAllWorlds(command, values, transition -> !transition.violatesHold(node)))
                .toList();
    }

    /** Returns whether {@code command} violates {@code rule}, which is defined on one world, in every world. */
    public boolean isViolationCertain(TestCommand command, OracleCode rule) {
        return holdsInAllWorlds(
                command,
                getInitialValues(command, rule, state.listOutstanding()),
                transition -> transition.violatesRule(rule));
    }

    /** Returns whether, for some positions of the permitted and reclosing devices and the running sources, no value of the unknown readings avoids the rule. */
    public boolean isViolationIndependentOfUnknowns(TestCommand command, OracleCode rule) {
        List<String> devices = Stream.concat(
                        state.listMovableDevices(state.listOutstanding()).stream()
                                .filter(device -> !device.equals(command.device())
                                        && !state.getReading(device).isUnknown()),
                        network.followingNodes.stream().map(OracleNetwork::getRunPoint))
                .toList();
        for (int positions = 0; positions < 1 << devices.size(); positions++) {
            Map<String, Boolean> values = getInitialValues(command, rule, List.of());
            for (int index = 0; index < devices.size(); index++) {
                values.put(devices.get(index), (positions & (1 << index)) != 0);
            }
            if (holdsInAllWorlds(command, values, transition -> transition.violatesRule(rule))) {
                return true;
            }
        }
        return false;
    }

    public Set<String> findInterruptedNodes(TestCommand command) {
        List<Map<String, Boolean>> subsets = state.listSubsets(state.listOutstanding());
        Set<String> nodes = new TreeSet<>(network.customerNodes);
        nodes.removeIf(node -> subsets.stream().noneMatch(values -> interruptsLoad(command, values, node)));
        return nodes;
    }

    boolean violatesRule(TestCommand command, OracleCode rule, List<TestCommand> outstanding) {
        if (rule.isOpeningRule() || (rule == OracleCode.TAGGED && network.isOpening(command))) {
            return network.isOpening(command)
                    && state.listSubsets(outstanding).stream()
                            .anyMatch(values -> violatesOpeningRule(command, rule, values));
        }
        Map<String, Boolean> values = getInitialValues(command, rule, outstanding);
        if (rule == OracleCode.UNDEFINED_AREA) {
            return command.isClose()
                    && network.getTerminals(command.device()).stream()
                            .map(node -> new OracleColoring(state).getColor(node, values, false))
                            .anyMatch(color -> color.name().equals("UNDEFINED") || !color.isCertain());
        }
        return existsWorld(values, world -> new Transition(state, command, world).violatesRule(rule))
                || (rule == OracleCode.DISCONNECTOR_IN_TRAVEL
                        && network.isConnecting(command)
                        && state.permits.stream().anyMatch(permit -> loadsAfterReclose(command, permit, outstanding)));
    }

    /** Returns whether {@code close} newly loads the disconnector of {@code permit} in a world in which later trips may have reclosed. */
    private boolean loadsAfterReclose(TestCommand close, Permit permit, List<TestCommand> outstanding) {
        return existsWorld(
                withValue(state.forgetTrippedBreakers(permit).getValues(outstanding), close.device(), false),
                world -> new Transition(state, close, world)
                        .loadsDisconnector(permit.command().device()::equals));
    }

    private boolean violatesOpeningRule(TestCommand command, OracleCode rule, Map<String, Boolean> values) {
        return switch (rule) {
            case LOAD_INTERRUPTION ->
                network.customerNodes.stream().anyMatch(node -> interruptsLoad(command, values, node));
            case NETWORK_SPLIT ->
                holdsInAllWorlds(
                        command,
                        values,
                        transition -> transition.before.isActive(command.device())
                                && transition.isBetweenIslands(transition.after));
            case BYPASS_REMOVAL ->
                listTravelingDisconnectors().stream()
                        .anyMatch(device -> holdsInAllWorlds(
                                command, network.runAllSources(values), transition -> transition.newlyLoads(device)));
            default -> removesEarthOfHold(command, values);
        };
    }

    /** A silent remote end does not unlock an earth: only a source that certainly reaches the section does. */
    private boolean removesEarthOfHold(TestCommand opening, Map<String, Boolean> values) {
        Transition certain = new Transition(state, opening, point -> values.getOrDefault(point, false));
        List<String> nodes = state.heldNodes.stream()
                .filter(node -> !certain.isHoldSupplied(node))
                .toList();
        return holdsInAllWorlds(opening, values, transition -> nodes.stream().anyMatch(transition::separatesFromEarth));
    }

    private boolean interruptsLoad(TestCommand command, Map<String, Boolean> values, String node) {
        if (!holdsInAllWorlds(command, values, transition -> transition.isSupplied(node, transition.before))) {
            return false;
        }
        Transition possible = new Transition(state, command, point -> values.getOrDefault(point, true));
        return holdsInAllWorlds(command, values, transition -> !transition.isSupplied(node, transition.after))
                || (values.getOrDefault(command.device(), false)
                        && possible.reachesAny(node, possible.before, network.sourceNodes)
                        && !possible.reachesAny(node, possible.after, network.sourceNodes)
                        && holdsInAllWorlds(
                                command,
                                values,
                                transition -> transition.reachesAny(node, transition.before, transition.terminals)));
    }

    private boolean holdsInAllWorlds(
            TestCommand command, Map<String, Boolean> values, Predicate<Transition> predicate) {
        return !existsWorld(values, world -> !predicate.test(new Transition(state, command, world)));
    }

    private List<String> listTravelingDisconnectors() {
        return state.readings.keySet().stream()
                .filter(point -> state.getReading(point) == OracleReading.IN_TRAVEL
                        && network.getSwitch(point).kind() == SwitchKind.DISCONNECTOR)
                .toList();
    }

    private List<Permit> listOtherPermits(TestCommand command) {
        return state.permits.stream()
                .filter(permit -> !permit.command().device().equals(command.device()))
                .toList();
    }

    private Map<String, Boolean> getInitialValues(TestCommand command, OracleCode rule, List<TestCommand> outstanding) {
        // The synchronizer may wait until the voltage that a sensor shows has gone, and then close.
        OracleState source =
                rule == OracleCode.DISCONNECTOR_IN_TRAVEL && command.synchronize() ? state.forgetLiveSensors() : state;
        return withValue(source.getValues(outstanding), command.device(), !command.isClose());
    }

    private static List<TestCommand> selectCommands(List<Permit> permits, Predicate<Permit> isSelected) {
        return permits.stream().filter(isSelected).map(Permit::command).toList();
    }
}
