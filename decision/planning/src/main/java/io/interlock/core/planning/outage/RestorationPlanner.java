package io.interlock.core.planning.outage;

import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.model.Action;
import io.interlock.core.planning.NoteList;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlanMinimizer;
import io.interlock.core.planning.PlannedStep;
import io.interlock.core.planning.Restrictions;
import io.interlock.core.planning.Sequences;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Plans the return of equipment to its normal connections: earths off, then disconnectors, then breakers, then transfers.
 * The equipment's own bays must close. A bay of another circuit, on a busbar, may stay open with a note.
 */
final class RestorationPlanner {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final OutageEquipment equipment;
    private final boolean closesNormallyOpen;
    private final IntSet zone;
    private final List<SwitchingBay> ownBays = new ArrayList<>();
    private final List<SwitchingBay> otherBays = new ArrayList<>();
    private final List<SwitchingBay> transferredBays = new ArrayList<>();

    RestorationPlanner(PlanBuilder plan, OutageEquipment equipment, boolean closesNormallyOpen) {
        this.plan = plan;
        this.equipment = equipment;
        this.closesNormallyOpen = closesNormallyOpen;
        graph = plan.getGraph();
        zone = graph.collectIsolationZone(equipment.getNodes());
        collectNormalBays();
    }

    boolean isOwnSwitch(int device) {
        return ownBays.stream().anyMatch(bay -> bay.switches().contains(device))
                || graph.getTerminals(device).anyMatch(equipment.getNodes()::contains)
                || equipment.findOwnBreakers().contains(device);
    }

    boolean restoreEquipment() {
        boolean isStandby = !isEnergized()
                && transferredBays.isEmpty()
                && Stream.concat(ownBays.stream(), otherBays.stream()).allMatch(this::isClosed);
        List<SwitchingBay> normallyOpenBays = findNormallyOpenBays();
        if (closesNormallyOpen || isStandby) {
            ownBays.addAll(normallyOpenBays);
        } else {
            normallyOpenBays.stream()
                    .flatMapToInt(bay -> bay.switches()
                            .intStream()
                            .filter(device -> !graph.isNormallyClosed(device) && !graph.isClosed(device))
                            .limit(1))
                    .forEach(device -> Sequences.leaveOpen(
                            plan, device, "It is normally open; a plan with closeNormallyOpen connects that end."));
        }
        IntSet keptOpen = findSwitchedOffBreakers();
        if (!connectBays(keptOpen)) {
            return false;
        }
        if (!isEnergized()) {
            new NoteList(plan.getModel())
                    .addNodes(
                            PlanNote.Kind.STAYS_DEAD,
                            "The equipment ends without a certain supply",
                            equipment.getNodes().intStream())
                    .getNotes()
                    .forEach(plan::addUndone);
        }
        return true;
    }

    private boolean isEnergized() {
        return equipment.getNodes().intStream().anyMatch(plan.getStudy()::isEnergized);
    }

    private boolean isClosed(SwitchingBay bay) {
        return bay.switches().intStream().allMatch(graph::isClosed);
    }

    /** Includes the bays of other equipment that only a breaker separates from this one, if it was isolated with it. */
    private void collectNormalBays() {
        boolean isZoneIsolated =
                graph.getBoundary(zone).anyMatch(device -> graph.isOpen(device) && graph.isNormallyClosed(device))
                        && !graph.searchRegion(
                                zone.intStream(),
                                device -> graph.isBreaker(device) || graph.mayConduct(device),
                                graph::hasSource);
        IntSet visited = new IntOpenHashSet();
        for (int node : isZoneIsolated ? zone : equipment.getNodes()) {
            for (int first :
                    graph.getSwitches(node).filter(graph::isNormallyClosed).toArray()) {
                if (visited.contains(first)) {
                    continue;
                }
                SwitchingBay bay = SwitchingBay.followNormalSwitches(graph, node, first);
                visited.addAll(bay.switches());
                if (!equipment.isBusbar(node)) {
                    (equipment.getNodes().contains(node) ? ownBays : otherBays).add(bay.selectBusbar(plan.getStudy()));
                } else if (new BusbarTransfer(plan, node)
                        .findTransferSelectors(first)
                        .findAny()
                        .isPresent()) {
                    transferredBays.add(bay);
                } else if (isCircuitIsolated(bay)) {
                    Sequences.leaveOpen(plan, bay.getLastSwitch(), "It isolates another circuit.");
                } else {
                    otherBays.add(bay);
                }
            }
        }
    }

    private boolean isCircuitIsolated(SwitchingBay bay) {
        int last = bay.getLastSwitch();
        return graph.isDisconnector(last)
                && !graph.isClosed(last)
                && graph.getTerminals(last).noneMatch(zone::contains);
    }

    /** Returns a bay for each end that neither the normal nor the present positions connect to another circuit. */
    private List<SwitchingBay> findNormallyOpenBays() {
        IntSet nodes = equipment.getNodes();
        return nodes.intStream()
                .filter(end -> graph.collectSwitchgear(
                                end, device -> graph.isNormallyClosed(device) || graph.isClosed(device))
                        .intStream()
                        .noneMatch(node -> !nodes.contains(node) && graph.isCircuitTerminal(node)))
                .boxed()
                .flatMap(end -> Stream.ofNullable(SwitchingBay.findNearestBay(graph, end, nodes)))
                .toList();
    }

    /**
     * Returns the open breakers of other circuits that are not open because of this outage, and notes each one. The outage
     * explains a breaker only if the isolation of the fully restored equipment would open it.
     */
    private IntSet findSwitchedOffBreakers() {
        Restrictions restrictions = plan.getRestrictions();
        IntSet breakers = new IntLinkedOpenHashSet(SwitchingBay.getSwitches(otherBays)
                .filter(device ->
                        graph.isLoadBreaking(device) && graph.isOpen(device) && !restrictions.isReleased(device))
                .toArray());
        if (breakers.isEmpty()) {
            return breakers;
        }
        IntSet outageSwitches = plan.runTrial(() -> {
            connectBays(IntSet.of());
            int firstStep = plan.getStepCount();
            new IsolationPlanner(plan, equipment, false).isolateEquipment();
            IntSet switches = PlannedStep.findChangedDevices(plan.getStepsFrom(firstStep));
            plan.truncateSteps(firstStep);
            switches.addAll(equipment.findOwnBreakers());
            return switches;
        });
        IntList isolators = IntArrayList.toList(graph.getBoundary(zone));
        breakers.removeIf(
                breaker -> outageSwitches.contains(breaker) && restrictions.wasOpenedForIsolation(breaker, isolators));
        breakers.forEach(breaker -> Sequences.leaveOpen(
                plan,
                breaker,
                (restrictions.isTripped(breaker) ? "It has tripped" : "It was not opened for this outage")
                        + "; a plan closes it after its release."));
        return breakers;
    }

    private boolean connectBays(IntSet keptOpen) {
        List<BooleanSupplier> candidates = new ArrayList<>();
        for (boolean closesBreakersEarly : new boolean[] {false, true}) {
            candidates.add(() -> PlanMinimizer.tryMinimized(
                    plan,
                    () -> plan.moveDevices(zone.intStream().flatMap(graph::getEarthingSwitches), Action.OPEN)
                            && new BayCloser(plan, equipment, keptOpen)
                                    .closeBays(ownBays, otherBays, closesBreakersEarly),
                    device -> !graph.isEarthingSwitch(device)
                            || equipment.getNodes().contains(plan.getModel().getNode1(device))));
        }
        if (!plan.tryWithOverrides(PlanBuilder.OVERRIDABLE_RULES, () -> plan.chooseCheapest(candidates))) {
            return false;
        }
        int firstTransferStep = plan.getStepCount();
        for (SwitchingBay bay : transferredBays) {
            Sequences.tryOptionalClose(
                    plan,
                    bay.getFirstSwitch(),
                    () -> new BusbarTransfer(plan, bay.start()).transferBack(bay.getFirstSwitch()));
        }
        for (int device : PlannedStep.findChangedDevices(plan.getStepsFrom(firstTransferStep))) {
            // A normally open coupler stays closed, as a side effect, only if a circuit now depends on it.
            if (graph.isLoadBreaking(device) && !graph.isNormallyClosed(device)) {
                plan.tryWithOverrides(Set.of(), () -> plan.moveDevice(device, Action.OPEN));
            }
        }
        return true;
    }
}
