package io.interlock.core.schedule;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Plans the isolation and earthing of equipment: breakers first, then disconnectors, then earthing switches. */
final class IsolationPlanner {
    /** What isolation may override, in order of preference. It never includes a rule that is locked by default. */
    private static final List<Set<ReasonCode>> ISOLATION_OVERRIDES = List.of(
            Set.of(ReasonCode.LOAD_INTERRUPTION, ReasonCode.NETWORK_SPLIT),
            Set.of(ReasonCode.LOAD_INTERRUPTION, ReasonCode.NETWORK_SPLIT, ReasonCode.DISCONNECTOR_CHARGING));

    private static final List<Set<ReasonCode>> EARTHING_OVERRIDES = List.of(Set.of(ReasonCode.EARTH_BOUNDARY_LOAD));

    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final GridModel model;
    private final IntSet equipment;

    /** Creates a planner for {@code equipment}: nodes that no switch separates. */
    IsolationPlanner(PlanBuilder plan, IntSet equipment) {
        this.plan = plan;
        this.equipment = equipment;
        graph = plan.getGraph();
        model = plan.getModel();
    }

    boolean isolateAndEarth() {
        IntSet zone = graph.collectIsolationZone(equipment);
        for (int node : zone) {
            if (graph.hasSource(node)) {
                String source =
                        model.getSources().getName(model.getNodeSources(node).getInt(0));
                return plan.reportObstacle("The model has no disconnector between the equipment and source " + source
                        + ", and an open breaker is not isolation.");
            }
        }
        return plan.tryAlternatives(
                        () -> plan.tryWithOverrides(ISOLATION_OVERRIDES, () -> isolateZone(zone)),
                        () -> plan.tryWithOverrides(ISOLATION_OVERRIDES, () -> isolateSharedZone(zone)))
                && plan.tryWithOverrides(EARTHING_OVERRIDES, this::earthEquipment);
    }

    /** Prefers breakers. Disconnectors alone may suffice where a breaker is refused, as on an unloaded busbar section. */
    private boolean isolateZone(IntSet zone) {
        return plan.tryAlternatives(
                () -> unloadAndIsolate(zone, graph.findEnclosingBreakers(equipment.intStream())),
                () -> plan.moveDevices(graph.getBoundary(zone), Action.OPEN));
    }

    /** Unloads the whole zone, for equipment that only a breaker separates from a busbar. */
    private boolean isolateSharedZone(IntSet zone) {
        plan.addNote(
                "Only a breaker separates the equipment from other circuits, so the plan takes them out of service too.");
        return unloadAndIsolate(
                zone,
                IntStream.concat(
                        graph.findEnclosingBreakers(equipment.intStream()),
                        graph.findEnclosingBreakers(zone.intStream())));
    }

    private boolean unloadAndIsolate(IntSet zone, IntStream enclosingBreakers) {
        IntSet breakers = new IntLinkedOpenHashSet(enclosingBreakers
                .filter(device -> !graph.isInPosition(device, Action.OPEN))
                .toArray());
        if (!plan.moveDevices(breakers.intStream(), Action.OPEN)
                || !plan.moveDevices(graph.getBoundary(zone), Action.OPEN)) {
            return false;
        }
        for (int isolator : graph.getBoundary(zone).toArray()) {
            int outerNode =
                    zone.contains(model.getNode1(isolator)) ? model.getNode2(isolator) : model.getNode1(isolator);
            int[] sharedBreakers = graph.findEnclosingBreakers(IntStream.of(outerNode))
                    .filter(device -> breakers.contains(device)
                            && !zone.contains(model.getNode1(device))
                            && !zone.contains(model.getNode2(device)))
                    .toArray();
            if (sharedBreakers.length > 1) {
                // They belong to a ring or a diameter, which is completed again past the open disconnector.
                for (int breaker : sharedBreakers) {
                    plan.tryOptionalSequence(breaker, () -> plan.moveDevice(breaker, Action.CLOSE));
                }
            }
        }
        return true;
    }

    private boolean earthEquipment() {
        int[] earthingSwitches =
                equipment.intStream().flatMap(graph::getEarthingSwitches).toArray();
        if (earthingSwitches.length == 0) {
            plan.addNote(
                    "The model has no earthing switch on this equipment, so the plan only isolates it. Apply a portable earth before any work.");
        }
        return plan.moveDevices(IntStream.of(earthingSwitches), Action.CLOSE);
    }
}
