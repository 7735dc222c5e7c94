package io.interlock.core.planning;

import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The short standard sequences that several planners use. */
public final class Sequences {
    private Sequences() {}

    /** Moves as many of {@code devices} as possible, and uses an override only when no other one is permitted. */
    public static boolean moveInAnyOrder(PlanBuilder plan, IntStream devices, Action action) {
        IntList pending = IntArrayList.toList(devices);
        while (!pending.isEmpty()) {
            if (!moveFirst(pending, device -> plan.tryWithOverrides(Set.of(), () -> plan.moveDevice(device, action)))
                    && !moveFirst(pending, device -> plan.moveDevice(device, action))) {
                // Repeats the first refusal, to record it as the obstacle.
                return plan.moveDevice(pending.getInt(0), action);
            }
        }
        return true;
    }

    /** Closes all of {@code breakers} or none, from the sources outward. If that fails, those that can synchronize go last. */
    public static boolean closeBreakers(PlanBuilder plan, IntCollection breakers) {
        IntList sorted = IntArrayList.toList(sortForClosing(plan.getGraph(), breakers.intStream()));
        return plan.trySequence(() -> plan.moveDevices(sorted.intStream(), Action.CLOSE))
                || plan.trySequence(() -> plan.moveDevices(
                        sortDevices(
                                sorted.intStream(), device -> plan.getGraph().hasSynchroCheck(device) ? 1 : 0),
                        Action.CLOSE));
    }

    /** Closes as many of {@code breakers} as possible, from the sources outward. */
    public static boolean closeInAnyOrder(PlanBuilder plan, IntStream breakers) {
        return moveInAnyOrder(plan, sortForClosing(plan.getGraph(), breakers), Action.CLOSE);
    }

    private static IntStream sortForClosing(NodeGraph graph, IntStream breakers) {
        return SourceDistance.sortOutward(graph, breakers.filter(breaker -> !graph.isClosed(breaker)));
    }

    /**
     * Moves {@code disconnector} by the cheapest of: directly, or after opening the breakers around one of its sides.
     * The caller closes those breakers again.
     */
    public static boolean moveUnloaded(PlanBuilder plan, int disconnector, Action action) {
        if (plan.tryWithOverrides(Set.of(), () -> plan.moveDevice(disconnector, action))) {
            return true;
        }
        List<BooleanSupplier> candidates = new ArrayList<>();
        candidates.add(() -> plan.moveDevice(disconnector, action));
        plan.getGraph()
                .getTerminals(disconnector)
                .forEach(terminal -> candidates.add(() -> PlanMinimizer.tryMinimized(
                        plan,
                        () -> openBreakers(plan, findOperableBreakers(plan, IntStream.of(terminal), disconnector))
                                && plan.moveDevice(disconnector, action),
                        device -> device == disconnector)));
        return plan.chooseCheapest(candidates);
    }

    /** Returns the nearest closed breakers around {@code nodes} that can be opened, without passing {@code excludedDevice}. */
    public static IntStream findOperableBreakers(PlanBuilder plan, IntStream nodes, int excludedDevice) {
        NodeGraph graph = plan.getGraph();
        IntPredicate conducts = device -> device != excludedDevice && graph.mayConduct(device);
        IntSet region = graph.collectRegion(
                nodes,
                conducts.and(device ->
                        !(graph.isLoadBreaking(device) && plan.getRestrictions().isOperable(device))));
        return graph.getBoundary(region).filter(conducts);
    }

    /**
     * Opens as many of {@code breakers} as possible. The infeeds go first, so that one override covers all loads, and the
     * strongest of them last, so that no weaker one carries the load meanwhile.
     */
    public static boolean openBreakers(PlanBuilder plan, IntStream breakers) {
        NodeGraph graph = plan.getGraph();
        Study study = plan.getStudy();
        Int2IntMap lostLoadCounts = new Int2IntLinkedOpenHashMap();
        for (int breaker : breakers.filter(graph::mayConduct).toArray()) {
            int savepoint = study.createSavepoint();
            IntList lostNodes = study.applyCommand(new Command(breaker, Action.OPEN, false));
            lostLoadCounts.put(breaker, (int)
                    lostNodes.intStream().flatMap(graph::getCustomerLoads).count());
            study.rollBack(savepoint);
        }
        IntStream redundant = lostLoadCounts.keySet().intStream().filter(breaker -> lostLoadCounts.get(breaker) == 0);
        IntStream radial = lostLoadCounts.keySet().intStream().filter(breaker -> lostLoadCounts.get(breaker) > 0);
        return moveInAnyOrder(
                plan,
                IntStream.concat(
                        SourceDistance.sortInward(graph, redundant),
                        sortDevices(
                                SourceDistance.sortOutward(graph, radial), breaker -> -lostLoadCounts.get(breaker))),
                Action.OPEN);
    }

    /** Returns the load-breaking devices that were closed before the step with the index {@code firstStep}, and are open. */
    public static IntStream findOpenedBreakers(PlanBuilder plan, int firstStep) {
        NodeGraph graph = plan.getGraph();
        return PlannedStep.findChangedDevices(plan.getStepsFrom(firstStep))
                .intStream()
                .filter(graph::isLoadBreaking)
                .filter(graph::isOpen);
    }

    /** Returns those of {@code breakers} that are open against their normal position, but notes each long outage instead. */
    public static IntList selectRecentlyOpened(PlanBuilder plan, IntStream breakers) {
        NodeGraph graph = plan.getGraph();
        IntList selected = new IntArrayList();
        for (int breaker : breakers.distinct()
                .filter(graph::isOpen)
                .filter(graph::isNormallyClosed)
                .toArray()) {
            if (plan.getRestrictions().isLongSwitchedOff(breaker)) {
                leaveOpen(plan, breaker, "It was switched off before this work; a plan closes it after its release.");
            } else {
                selected.add(breaker);
            }
        }
        return selected;
    }

    /** Closes as many of {@code breakers} as possible, and records why each other one stays open. */
    public static void closeOptionalBreakers(PlanBuilder plan, IntStream breakers) {
        IntList pending = IntArrayList.toList(breakers);
        if (!closeBreakers(plan, pending) && !closeInAnyOrder(plan, pending.intStream())) {
            pending.forEach(breaker -> tryOptionalClose(plan, breaker, () -> plan.moveDevice(breaker, Action.CLOSE)));
        }
    }

    /** Runs a sequence that the goal does not require, and records the obstacle if {@code device} must stay open. */
    public static void tryOptionalClose(PlanBuilder plan, int device, BooleanSupplier sequence) {
        if (!plan.trySequence(sequence)) {
            leaveOpen(plan, device, plan.getObstacle().message());
        }
    }

    public static void leaveOpen(PlanBuilder plan, int device, String cause) {
        GridModel model = plan.getModel();
        plan.addUndone(new PlanNote(
                PlanNote.Kind.STAYS_OPEN,
                "The " + model.describePoint(device) + " stays open. " + cause,
                List.of(model.getPoints().getId(device))));
    }

    /** Sorts stably by {@code rank}, which is called once for each device. */
    public static IntStream sortDevices(IntStream devices, IntUnaryOperator rank) {
        Map<Integer, Integer> ranks = new LinkedHashMap<>();
        IntStream.of(devices.toArray()).forEach(device -> ranks.computeIfAbsent(device, rank::applyAsInt));
        return ranks.entrySet().stream().sorted(Map.Entry.comparingByValue()).mapToInt(Map.Entry::getKey);
    }

    private static boolean moveFirst(IntList pending, IntPredicate tryMove) {
        for (int index = 0; index < pending.size(); index++) {
            if (tryMove.test(pending.getInt(index))) {
                pending.removeInt(index);
                return true;
            }
        }
        return false;
    }
}
