package io.interlock.oracle;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.SwitchKind;
import io.interlock.oracle.OracleNetwork.Scope;
import io.interlock.oracle.OracleNetwork.World;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The true positions of a grid, and the harm that a movement does. Immutable. It knows no readings, permits or rules, so
 * it can judge the specification itself.
 */
public final class OraclePhysics {
    /** A harm to equipment or to a crew. */
    public enum Accident {
        SHORT_CIRCUIT,
        /** Only breakers separate a closed earthing switch from a source or a load. */
        EARTH_WITHOUT_ISOLATION,
        OUT_OF_PHASE_CLOSE,
        DISCONNECTOR_MOVED_UNDER_LOAD,
        STUCK_DISCONNECTOR_LOADED,
        HELD_SECTION_ENERGIZED,
        HELD_SECTION_LOST_ISOLATION,
        HELD_SECTION_LOST_EARTH
    }

    private final OracleNetwork network;
    private final Set<String> closedSwitches;

    /** The nodes of the grid-forming sources, and of the grid-following ones that run. */
    private final Set<String> liveSourceNodes;

    private final @Nullable String stuckDisconnector;
    private final World world;

    /** Creates a grid with every switch open, and no grid-following source running. {@code stuckDisconnector} has stopped in mid-travel. */
    public OraclePhysics(ModelDefinition model, @Nullable String stuckDisconnector) {
        this(new OracleNetwork(model), Set.of(), Set.of(), stuckDisconnector);
    }

    private OraclePhysics(
            OracleNetwork network,
            Set<String> closedSwitches,
            Set<String> runningNodes,
            @Nullable String stuckDisconnector) {
        this.network = network;
        this.closedSwitches = closedSwitches;
        this.stuckDisconnector = stuckDisconnector;
        world = closedSwitches::contains;
        liveSourceNodes = new HashSet<>(runningNodes);
        liveSourceNodes.addAll(network.sourceNodes);
    }

    public boolean isClosed(String device) {
        return closedSwitches.contains(device);
    }

    public boolean isLive(String node) {
        return reachesAny(node, world, liveSourceNodes);
    }

    public boolean reachesFormingSource(String node) {
        return reachesAny(node, world, network.sourceNodes);
    }

    public boolean reachesLoad(String node) {
        return reachesAny(node, world, network.loadNodes);
    }

    /** Returns this grid with just the grid-following sources at {@code runningNodes} running. */
    public OraclePhysics withRunningSources(Set<String> runningNodes) {
        return new OraclePhysics(network, closedSwitches, runningNodes, stuckDisconnector);
    }

    public OraclePhysics applyCommand(TestCommand command) {
        Set<String> closed = new HashSet<>(closedSwitches);
        if (command.isClose()) {
            closed.add(command.device());
        } else {
            closed.remove(command.device());
        }
        return new OraclePhysics(network, closed, liveSourceNodes, stuckDisconnector);
    }

    /** Returns the accidents that last as long as these positions do. */
    public Set<Accident> findHazards() {
        Set<Accident> hazards = EnumSet.noneOf(Accident.class);
        for (String device : closedSwitches) {
            Switch earth = network.getSwitch(device);
            if (earth.kind() == SwitchKind.EARTHING_SWITCH && !isIsolated(earth.node1())) {
                hazards.add(isLive(earth.node1()) ? Accident.SHORT_CIRCUIT : Accident.EARTH_WITHOUT_ISOLATION);
            }
        }
        if (stuckDisconnector != null && carriesLoad(stuckDisconnector)) {
            hazards.add(Accident.STUCK_DISCONNECTOR_LOADED);
        }
        return hazards;
    }

    /** Returns the accidents of executing {@code command} now, with crews at {@code heldNodes}. */
    public Set<Accident> findAccidents(TestCommand command, Collection<String> heldNodes) {
        OraclePhysics after = applyCommand(command);
        Set<Accident> accidents = after.findHazards();
        if (isClosed(command.device()) == command.isClose()) {
            return accidents;
        }
        Switch device = network.getSwitch(command.device());
        List<String> ends = network.getTerminals(device.id());
        if (network.isConnecting(command)
                && !(command.synchronize() && device.synchroCheck())
                && ends.stream().allMatch(this::isLive)
                && !network.reachesNode(ends.getFirst(), world, Scope.SYNCHRONOUS, ends.getLast()::equals)) {
            accidents.add(Accident.OUT_OF_PHASE_CLOSE);
        }
        if (device.kind() == SwitchKind.DISCONNECTOR && carriesLoad(device.id())) {
            accidents.add(Accident.DISCONNECTOR_MOVED_UNDER_LOAD);
        }
        for (String node : heldNodes) {
            if (!isLive(node) && after.isLive(node)) {
                accidents.add(Accident.HELD_SECTION_ENERGIZED);
            }
            if (isIsolated(node) && !after.isIsolated(node)) {
                accidents.add(Accident.HELD_SECTION_LOST_ISOLATION);
            }
            if (isIsolated(node) && isEarthed(node) && !after.isEarthed(node)) {
                accidents.add(Accident.HELD_SECTION_LOST_EARTH);
            }
        }
        return accidents;
    }

    private boolean isEarthed(String start) {
        return network.reachesNode(
                start,
                world,
                Scope.CONDUCTING,
                node -> network.getEarths(node).stream().anyMatch(this::isClosed));
    }

    private boolean isIsolated(String start) {
        Set<String> infeeds = new HashSet<>(network.loadNodes);
        network.listNodes(start, World.ALL_OPEN, Scope.CONDUCTING).forEach(infeeds::remove);
        infeeds.addAll(network.sourceNodes);
        infeeds.addAll(network.followingNodes);
        return !reachesAny(start, network.closeBreakers(world), infeeds);
    }

    private boolean carriesLoad(String disconnector) {
        World parted = world.withPosition(disconnector, false);
        List<String> ends = network.getTerminals(disconnector);
        Predicate<String> hasSource = end -> reachesAny(end, parted, liveSourceNodes);
        return !network.reachesNode(ends.getFirst(), parted, Scope.SWITCHES_ONLY, ends.getLast()::equals)
                && ends.stream().anyMatch(hasSource)
                && ends.stream()
                        .allMatch(hasSource.or(end -> reachesAny(end, parted, network.loadNodes)
                                || reachesAny(end, parted, network.followingNodes)));
    }

    private boolean reachesAny(String start, World positions, Set<String> targets) {
        return network.reachesNode(start, positions, Scope.CONDUCTING, targets::contains);
    }
}
