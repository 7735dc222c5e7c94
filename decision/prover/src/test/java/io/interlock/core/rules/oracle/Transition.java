package io.interlock.core.rules.oracle;

import io.interlock.core.kernel.network.Reading;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.rules.oracle.OracleNetwork.Edge;
import io.interlock.core.rules.oracle.OracleNetwork.Scope;
import io.interlock.core.rules.oracle.OracleNetwork.World;
import java.util.Collection;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** One command in one fully known world. */
final class Transition {
    private enum Duty {
        NONE,
        CHARGING,
        LOAD
    }

    final World before;
    final World after;
    final List<String> terminals;
    private final OracleNetwork network;
    private final Scenario scenario;
    private final TestCommand command;
    private final SwitchKind kind;

    Transition(OracleNetwork network, Scenario scenario, TestCommand command, World world) {
        this.network = network;
        this.scenario = scenario;
        this.command = command;
        before = world;
        after = world.withPosition(command.device(), command.isClose());
        kind = network.switches.get(command.device()).kind();
        terminals = network.getTerminals(command.device());
    }

    boolean violatesRule(ReasonCode rule) {
        boolean isEarthing = command.isClose() && kind == SwitchKind.EARTHING_SWITCH;
        boolean isConnecting = command.isClose() && kind != SwitchKind.EARTHING_SWITCH;
        boolean isSupervised = command.synchronize()
                && kind == SwitchKind.BREAKER
                && network.switches.get(command.device()).synchroCheck();
        String node = terminals.getFirst();
        return switch (rule) {
            case ENERGIZE_EARTHED -> isConnecting && holdsForEitherSide(this::energizesEarth);
            case EARTH_ENERGIZED -> isEarthing && isEnergized(node, before);
            case EARTH_NOT_ISOLATED ->
                isEarthing
                        ? lacksIsolation(node)
                        : isConnecting && kind != SwitchKind.BREAKER && holdsForEitherSide(this::removesIsolation);
            case EARTH_BOUNDARY_LOAD -> isEarthing && reachesAny(node, World.ALL_OPEN, network.loadNodes);
            case VOLTAGE_PRESENT ->
                isEarthing && network.reachesNode(node, before, Scope.CONDUCTING, this::hasLiveSensor);
            case UNSYNCHRONIZED_PARALLEL -> isConnecting && !isSupervised && isBetweenIslands(before);
            case DISCONNECTOR_UNDER_LOAD ->
                kind == SwitchKind.DISCONNECTOR && getDuty(command.device(), before) == Duty.LOAD;
            case DISCONNECTOR_CHARGING ->
                kind == SwitchKind.DISCONNECTOR && getDuty(command.device(), before) == Duty.CHARGING;
            case DISCONNECTOR_IN_TRAVEL ->
                isConnecting
                        && (loadsDisconnector(Scope.WITHOUT_BREAKERS, Reading::isUnknown)
                                || loadsDisconnector(Scope.CONDUCTING, Reading.INTERMEDIATE::equals));
            case EARTH_SPREAD ->
                isConnecting
                        && reachesEarth(node, before, Scope.WITHOUT_TRANSFORMERS, false)
                                != reachesEarth(terminals.getLast(), before, Scope.WITHOUT_TRANSFORMERS, false);
            default -> throw new IllegalArgumentException(rule + " is not defined on one world");
        };
    }

    boolean reachesAny(String start, World world, Collection<String> targets) {
        return network.reachesNode(start, world, Scope.CONDUCTING, targets::contains);
    }

    boolean isEnergized(String start, World world) {
        return network.reachesNode(
                start,
                world,
                Scope.CONDUCTING,
                node -> network.sourceNodes.contains(node)
                        || (hasLiveSensor(node) && !reachesAny(node, before, network.sourceNodes)));
    }

    boolean isBetweenIslands(World world) {
        return terminals.stream().allMatch(node -> isEnergized(node, world))
                && !network.reachesNode(terminals.getFirst(), world, Scope.SYNCHRONOUS, terminals.getLast()::equals);
    }

    private boolean holdsForEitherSide(BiPredicate<String, String> predicate) {
        return predicate.test(terminals.getFirst(), terminals.getLast())
                || predicate.test(terminals.getLast(), terminals.getFirst());
    }

    private boolean hasLiveSensor(String node) {
        return network.getSensors(node).stream().anyMatch(before::isActive);
    }

    private boolean reachesInfeed(String start, World world) {
        return reachesAny(start, world, network.loadNodes) || isEnergized(start, world);
    }

    private boolean reachesEarth(String start, World world, Scope scope, boolean mustReadClosed) {
        return network.reachesNode(
                start,
                world,
                scope,
                node -> network.getEarths(node).stream()
                        .anyMatch(earth -> (!mustReadClosed || scenario.readings.get(earth) == Reading.CLOSED)
                                && world.isActive(earth)));
    }

    private boolean energizesEarth(String near, String far) {
        return isEnergized(near, before)
                && ((!isEnergized(far, before) && reachesEarth(far, before, Scope.CONDUCTING, false))
                        || reachesEarth(far, before, Scope.WITHOUT_BREAKERS, true)
                        || joinsEarthedSide(near, far, before));
    }

    private boolean joinsEarthedSide(String near, String far, World world) {
        if (reachesAny(far, world, List.of(near)) || !reachesEarth(far, world, Scope.CONDUCTING, false)) {
            return false;
        }
        World possible = point -> scenario.readings.get(point) != Reading.OPEN
                || scenario.outstanding.stream()
                        .anyMatch(other -> other.device().equals(point))
                || world.isActive(point);
        boolean isEvidentlyLive = reachesAny(far, possible.withPosition(command.device(), false), network.sourceNodes)
                && (network.reachesNode(far, world, Scope.CONDUCTING, this::hasLiveSensor)
                        || !reachesEarth(far, world, Scope.CONDUCTING, true));
        return !isEvidentlyLive;
    }

    private boolean lacksIsolation(String node) {
        World world = network.closeBreakers(before);
        List<String> inseparable = network.listNodes(node, World.ALL_OPEN, Scope.CONDUCTING);
        return isEnergized(node, world)
                || network.reachesNode(
                        node,
                        world,
                        Scope.CONDUCTING,
                        other -> network.loadNodes.contains(other) && !inseparable.contains(other));
    }

    private boolean removesIsolation(String near, String far) {
        World world = network.closeBreakers(before);
        return List.<BiPredicate<String, World>>of(this::isEnergized, this::reachesInfeed).stream()
                .anyMatch(isExposed -> isExposed.test(near, world)
                        && ((!isExposed.test(far, world) && reachesEarth(far, world, Scope.CONDUCTING, false))
                                || joinsEarthedSide(near, far, world)));
    }

    private Duty getDuty(String disconnector, World original) {
        World world = original.withPosition(disconnector, false);
        List<String> ends = network.getTerminals(disconnector);
        if (network.reachesNode(ends.getFirst(), world, Scope.SWITCHES_ONLY, ends.getLast()::equals)) {
            return Duty.NONE;
        }
        for (List<String> sides : List.of(ends, ends.reversed())) {
            if (isEnergized(sides.getFirst(), world)) {
                if (reachesInfeed(sides.getLast(), world)) {
                    return Duty.LOAD;
                }
                return reachesAny(sides.getLast(), world, network.branchNodes) ? Duty.CHARGING : Duty.NONE;
            }
        }
        return Duty.NONE;
    }

    private boolean loadsDisconnector(Scope scope, Predicate<Reading> isReadingSelected) {
        return scenario.readings.values().stream().anyMatch(isReadingSelected)
                && terminals.stream()
                        .flatMap(terminal -> network.listNodes(terminal, before, scope).stream())
                        .flatMap(node -> network.getEdges(node).stream())
                        .filter(edge -> edge.kind().equals("DISCONNECTOR"))
                        .map(Edge::device)
                        .filter(device -> !device.equals(command.device())
                                && isReadingSelected.test(scenario.readings.get(device)))
                        .distinct()
                        .anyMatch(
                                device -> getDuty(device, after) == Duty.LOAD && getDuty(device, before) != Duty.LOAD);
    }
}
