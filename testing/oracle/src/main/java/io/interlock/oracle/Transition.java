package io.interlock.oracle;

import io.interlock.core.model.SwitchKind;
import io.interlock.oracle.OracleNetwork.Edge;
import io.interlock.oracle.OracleNetwork.Scope;
import io.interlock.oracle.OracleNetwork.World;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
    private final OracleState state;
    private final TestCommand command;
    private final SwitchKind kind;

    Transition(OracleState state, TestCommand command, World world) {
        network = state.network;
        this.state = state;
        this.command = command;
        before = world;
        after = world.withPosition(command.device(), command.isClose());
        kind = network.getSwitch(command.device()).kind();
        terminals = network.getTerminals(command.device());
    }

    boolean violatesRule(OracleCode rule) {
        boolean isEarthing = command.isClose() && kind == SwitchKind.EARTHING_SWITCH;
        boolean isConnecting = command.isClose() && kind != SwitchKind.EARTHING_SWITCH;
        boolean isSupervised = command.synchronize()
                && kind == SwitchKind.BREAKER
                && network.getSwitch(command.device()).synchroCheck();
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
            case UNPROVEN_ISLAND -> isConnecting && !isSupervised && holdsForEitherSide(this::joinsUnprovenIsland);
            case DISCONNECTOR_UNDER_LOAD ->
                kind == SwitchKind.DISCONNECTOR && getDuty(command.device(), before) == Duty.LOAD;
            case DISCONNECTOR_CHARGING ->
                kind == SwitchKind.DISCONNECTOR && getDuty(command.device(), before) == Duty.CHARGING;
            case DISCONNECTOR_IN_TRAVEL -> isConnecting && loadsDisconnector(device -> true);
            case EARTH_SPREAD ->
                isConnecting
                        && reachesEarth(node, before, Scope.WITHOUT_TRANSFORMERS, false)
                                != reachesEarth(terminals.getLast(), before, Scope.WITHOUT_TRANSFORMERS, false);
            case TAGGED -> state.heldNodes.stream().anyMatch(this::violatesHold);
            default -> throw new IllegalArgumentException(rule + " is not defined on one world");
        };
    }

    boolean reachesAny(String start, World world, Collection<String> targets) {
        return network.reachesNode(start, world, Scope.CONDUCTING, targets::contains);
    }

    boolean isEnergized(String start, World world) {
        return network.reachesNode(start, world, Scope.CONDUCTING, this::isSource);
    }

    /** As {@link #isEnergized}, but grid-following sources neither energize a side nor explain a sensor. */
    boolean isSupplied(String start, World world) {
        return network.reachesNode(start, world, Scope.CONDUCTING, this::isSupply);
    }

    boolean isBetweenIslands(World world) {
        return terminals.stream().allMatch(node -> isSupplied(node, world))
                && !network.reachesNode(terminals.getFirst(), world, Scope.SYNCHRONOUS, terminals.getLast()::equals);
    }

    boolean newlyLoads(String disconnector) {
        return getDuty(disconnector, after) == Duty.LOAD && getDuty(disconnector, before) != Duty.LOAD;
    }

    /** Returns whether the command newly loads a selected disconnector that DISCONNECTOR_IN_TRAVEL covers. */
    boolean loadsDisconnector(Predicate<String> isSelected) {
        return loadsDisconnector(Scope.WITHOUT_BREAKERS, OracleReading::isUnknown, isSelected)
                || loadsDisconnector(Scope.CONDUCTING, OracleReading.IN_TRAVEL::equals, isSelected);
    }

    boolean hasBypass(String disconnector, World world) {
        List<String> ends = network.getTerminals(disconnector);
        return network.reachesNode(
                ends.getFirst(), world.withPosition(disconnector, false), Scope.SWITCHES_ONLY, ends.getLast()::equals);
    }

    /** Returns whether {@code node} has a grid-forming or running source, or a live sensor that no such source reaches. */
    boolean isSource(String node) {
        return network.sourceNodes.contains(node)
                || isRunning(node)
                || (isSupply(node) && !network.reachesNode(node, before, Scope.CONDUCTING, this::isRunning));
    }

    private boolean isRunning(String node) {
        return network.followingNodes.contains(node) && before.isActive(OracleNetwork.getRunPoint(node));
    }

    private boolean joinsUnprovenIsland(String near, String far) {
        if (!reachesAny(far, before, network.followingNodes) || reachesAny(far, before, network.sourceNodes)) {
            return false;
        }
        List<String> island = network.listNodes(far, before, Scope.CONDUCTING);
        return !island.contains(near)
                && island.stream().anyMatch(node -> network.followingNodes.contains(node) && !isObserved(node))
                && island.stream().anyMatch(node -> network.loadNodes.contains(node) || touchesRecentOpening(node))
                && isEnergized(near, before);
    }

    private boolean isObserved(String node) {
        World settled = device -> state.getReading(device) != OracleReading.INACTIVE
                && !state.recentlyMovedSwitches.contains(device)
                && before.isActive(device);
        return network.reachesNode(
                node,
                settled,
                Scope.CONDUCTING,
                other -> !network.getSensors(other).isEmpty());
    }

    private boolean touchesRecentOpening(String node) {
        return network.getEdges(node).stream()
                .map(Edge::device)
                .anyMatch(device -> device != null
                        && !before.isActive(device)
                        && (state.getReading(device) != OracleReading.INACTIVE
                                || state.recentlyMovedSwitches.contains(device)));
    }

    /** Returns whether {@code node} has a grid-forming source, or a live sensor that no grid-forming source reaches. */
    private boolean isSupply(String node) {
        return network.sourceNodes.contains(node)
                || (hasLiveSensor(node) && !reachesAny(node, before, network.sourceNodes));
    }

    boolean separatesFromEarth(String node) {
        return !listEarths(node, before).equals(listEarths(node, after));
    }

    boolean violatesHold(String node) {
        if (!command.isClose()) {
            return separatesFromEarth(node)
                    && (kind.isLoadBreaking() ? !reachesSupply(node, before) : isIsolated(node));
        }
        if (kind == SwitchKind.EARTHING_SWITCH) {
            return false;
        }
        // A live sensor does not count as supply here, so induced voltage cannot defeat a hold.
        return holdsForEitherSide((near, far) -> reachesAny(far, before, List.of(node))
                        && isEnergized(near, before)
                        && !reachesSupply(far, before)
                        && !reachesAny(far, before, List.of(near)))
                || (kind != SwitchKind.BREAKER
                        && reachesAny(node, network.closeBreakers(before), terminals)
                        && isIsolated(node));
    }

    /** For an opening's own check, a source that is inseparable from {@code node} counts while an inseparable sensor is live. */
    boolean isHoldSupplied(String node) {
        List<String> inseparable = network.listNodes(node, World.ALL_OPEN, Scope.CONDUCTING);
        Set<String> sources = new HashSet<>(network.sourceNodes);
        if (inseparable.stream().noneMatch(this::hasLiveSensor)) {
            inseparable.forEach(sources::remove);
        }
        return reachesAny(node, before, sources);
    }

    private boolean reachesSupply(String start, World world) {
        return reachesUnheld(start, world, network.sourceNodes);
    }

    /** Returns whether {@code start} reaches one of {@code sourceNodes} that a switch can separate from every held node. */
    private boolean reachesUnheld(String start, World world, Set<String> sourceNodes) {
        return network.reachesNode(
                start,
                world,
                Scope.CONDUCTING,
                node -> sourceNodes.contains(node) && !reachesAny(node, World.ALL_OPEN, state.heldNodes));
    }

    private boolean isIsolated(String node) {
        World world = network.closeBreakers(before);
        return !reachesSupply(node, world)
                && !reachesUnheld(node, world, network.followingNodes)
                && !reachesSeparableLoad(node, world);
    }

    private Set<String> listEarths(String start, World world) {
        Set<String> earths = new HashSet<>();
        for (String node : network.listNodes(start, world, Scope.CONDUCTING)) {
            network.getEarths(node).stream().filter(world::isActive).forEach(earths::add);
            if (state.portableEarthNodes.contains(node)) {
                earths.add("portable earth at " + node);
            }
        }
        return earths;
    }

    private boolean holdsForEitherSide(BiPredicate<String, String> predicate) {
        return predicate.test(terminals.getFirst(), terminals.getLast())
                || predicate.test(terminals.getLast(), terminals.getFirst());
    }

    private boolean hasLiveSensor(String node) {
        return network.getSensors(node).stream().anyMatch(before::isActive);
    }

    private boolean reachesInfeed(String start, World world) {
        return reachesAny(start, world, network.loadNodes)
                || reachesAny(start, world, network.followingNodes)
                || isEnergized(start, world);
    }

    private boolean reachesEarth(String start, World world, Scope scope, boolean mustReadClosed) {
        return network.reachesNode(
                start,
                world,
                scope,
                node -> state.portableEarthNodes.contains(node)
                        || network.getEarths(node).stream()
                                .anyMatch(earth -> (!mustReadClosed || state.getReading(earth) == OracleReading.ACTIVE)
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
        World possible = point -> (state.getReading(point).isUnknown()
                        && state.permits.stream()
                                .noneMatch(other -> other.command().device().equals(point)))
                || world.isActive(point);
        boolean isEvidentlyLive = isSupplied(far, world)
                && reachesAny(far, possible.withPosition(command.device(), false), network.sourceNodes)
                && (network.reachesNode(far, world, Scope.CONDUCTING, this::hasLiveSensor)
                        || !reachesEarth(far, world, Scope.CONDUCTING, true));
        return !isEvidentlyLive;
    }

    private boolean lacksIsolation(String node) {
        World world = network.closeBreakers(before);
        return isEnergized(node, world) || reachesSeparableLoad(node, world);
    }

    private boolean reachesSeparableLoad(String node, World world) {
        List<String> inseparable = network.listNodes(node, World.ALL_OPEN, Scope.CONDUCTING);
        return network.reachesNode(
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
        if (hasBypass(disconnector, world)) {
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

    private boolean loadsDisconnector(
            Scope scope, Predicate<OracleReading> isReadingSelected, Predicate<String> isSelected) {
        return state.readings.values().stream().anyMatch(isReadingSelected)
                && terminals.stream()
                        .flatMap(terminal -> network.listNodes(terminal, before, scope).stream())
                        .flatMap(node -> network.getEdges(node).stream())
                        .filter(edge -> edge.kind().equals("DISCONNECTOR"))
                        .map(Edge::device)
                        .filter(device ->
                                !device.equals(command.device()) && isReadingSelected.test(state.getReading(device)))
                        .distinct()
                        .anyMatch(device -> newlyLoads(device) && isSelected.test(device));
    }
}
