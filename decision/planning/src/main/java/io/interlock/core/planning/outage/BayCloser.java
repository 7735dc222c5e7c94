package io.interlock.core.planning.outage;

import io.interlock.core.model.Action;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.Sequences;
import io.interlock.core.planning.study.NodeGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Orders the switches of several bays so that each disconnector closes without load. */
final class BayCloser {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final OutageEquipment equipment;
    private final IntSet keptOpen;
    private final int firstStep;

    /** Creates a closer that leaves the breakers {@code keptOpen} alone. */
    BayCloser(PlanBuilder plan, OutageEquipment equipment, IntSet keptOpen) {
        this.plan = plan;
        this.equipment = equipment;
        this.keptOpen = keptOpen;
        graph = plan.getGraph();
        firstStep = plan.getStepCount();
    }

    /**
     * Returns false if one of {@code requiredBays} cannot close. Each other switch that stays open gets a note.
     *
     * @param closesBreakersEarly closes the breakers before any disconnector that needs unloading, which may give it a bypass
     */
    boolean closeBays(List<SwitchingBay> requiredBays, List<SwitchingBay> optionalBays, boolean closesBreakersEarly) {
        List<SwitchingBay> bays =
                Stream.concat(requiredBays.stream(), optionalBays.stream()).toList();
        // Dead disconnectors go first, before another one energizes their busbar.
        IntList disconnectors = IntArrayList.toList(Sequences.sortDevices(
                SwitchingBay.getSwitches(bays).filter(graph::isDisconnector),
                device -> graph.getTerminals(device).anyMatch(plan.getStudy()::isEnergized) ? 1 : 0));
        disconnectors.forEach(device -> plan.tryWithOverrides(Set.of(), () -> plan.moveDevice(device, Action.CLOSE)));
        if (closesBreakersEarly) {
            Sequences.closeInAnyOrder(plan, findClosableBreakers(bays));
        }
        for (int device : disconnectors) {
            if (!Sequences.moveUnloaded(plan, device, Action.CLOSE)) {
                if (SwitchingBay.getSwitches(requiredBays).anyMatch(required -> required == device)) {
                    return false;
                }
                Sequences.leaveOpen(plan, device, plan.getObstacle().message());
            }
        }
        IntSet requiredBreakers = new IntLinkedOpenHashSet(
                IntStream.concat(Sequences.findOpenedBreakers(plan, firstStep), findClosableBreakers(requiredBays))
                        .toArray());
        if (!Sequences.closeBreakers(plan, requiredBreakers)) {
            return false;
        }
        IntStream ringBreakers = requiredBays.stream()
                .filter(bay -> bay.switches().intStream().allMatch(graph::isDisconnector))
                .flatMapToInt(bay -> findRingBreakersToClose(bay).intStream());
        Sequences.closeOptionalBreakers(
                plan,
                IntStream.concat(ringBreakers, findClosableBreakers(optionalBays))
                        .distinct());
        return true;
    }

    /** One closed ring breaker connects the end, so the other one stays open if it has long been switched off. */
    private IntList findRingBreakersToClose(SwitchingBay bay) {
        IntList ring = equipment.findRingBreakers(bay.end());
        return ring.intStream().noneMatch(graph::isClosed)
                ? IntArrayList.toList(ring.intStream().filter(graph::isNormallyClosed))
                : Sequences.selectRecentlyOpened(plan, ring.intStream());
    }

    private IntStream findClosableBreakers(List<SwitchingBay> bays) {
        return SwitchingBay.getSwitches(bays.stream()
                        .filter(bay -> bay.switches()
                                .intStream()
                                .filter(graph::isDisconnector)
                                .allMatch(graph::isClosed))
                        .toList())
                .filter(device -> graph.isLoadBreaking(device) && !keptOpen.contains(device));
    }
}
