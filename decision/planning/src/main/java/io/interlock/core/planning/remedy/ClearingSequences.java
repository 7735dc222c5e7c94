package io.interlock.core.planning.remedy;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlanMinimizer;
import io.interlock.core.planning.Restrictions;
import io.interlock.core.planning.Sequences;
import io.interlock.core.planning.outage.IsolationPlanner;
import io.interlock.core.planning.outage.OutageEquipment;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.RouteSearch;
import io.interlock.core.planning.study.Study;
import io.interlock.core.planning.supply.Blockers;
import io.interlock.core.planning.supply.Sectionalizer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The standard ways to make one refused command safe. Each is checked and minimized, and the cheapest is kept. */
final class ClearingSequences {
    /** A second connection closes at most a breaker and two disconnectors at each of two ends. */
    private static final int MAX_BYPASS_CLOSE_COUNT = 6;

    /** A side with more is a grid of its own, which no remedy shuts down. */
    private static final int MAX_ISLAND_SOURCE_COUNT = 6;

    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final Command command;
    private final int device;
    private final List<Reason> reasons;
    /** The nodes that have voltage now and would keep it after the command alone. */
    private final BitSet nodesToKeepEnergized;

    private IntPredicate isOwnSwitch;

    ClearingSequences(PlanBuilder plan, Command command, List<Reason> reasons) {
        this.plan = plan;
        this.command = command;
        this.reasons = reasons;
        graph = plan.getGraph();
        device = command.device();
        Study study = plan.getStudy();
        nodesToKeepEnergized = study.copyEnergizedNodes();
        int savepoint = study.createSavepoint();
        study.applyCommand(command).forEach(nodesToKeepEnergized::clear);
        study.rollBack(savepoint);
        isOwnSwitch = other -> graph.getTerminals(device)
                .filter(node -> !graph.isJunction(node))
                .flatMap(graph::getSwitches)
                .anyMatch(adjacent -> adjacent == other);
    }

    /** Returns whether {@code other} belongs to the commanded device's circuit. */
    boolean isOwnSwitch(int other) {
        return other == device || isOwnSwitch.test(other);
    }

    /** Adds steps that include the command. A refusal that can be overridden counts as cleared only without any override. */
    boolean clearRefusal() {
        if (graph.isEarthingSwitch(device)) {
            return command.isClose() && (isolateAndEarth(false) || isolateAndEarth(true));
        }
        if (reasons.stream().anyMatch(reason -> reason.code() == ReasonCode.TAGGED)) {
            // A remedy may separate a held section from the command, but never makes a command on that section pass.
            return command.isClose()
                    && PlanMinimizer.tryMinimized(
                            plan,
                            () -> separateHazards() && plan.moveDevice(device, Action.CLOSE),
                            other -> other == device);
        }
        List<BooleanSupplier> preparations = new ArrayList<>(List.of(() -> true, this::closeBypass));
        if (command.isClose()) {
            preparations.add(this::separateHazards);
            preparations.add(this::removeEarths);
            graph.getTerminals(device).forEach(terminal -> preparations.add(() -> openSynchroCheckBreakers(terminal)));
        }
        Set<ReasonCode> overrides =
                reasons.stream().allMatch(Reason::allowsOverride) ? Set.of() : PlanBuilder.OVERRIDABLE_RULES;
        return plan.tryWithOverrides(
                overrides,
                () -> plan.chooseCheapest(preparations.stream()
                                .<BooleanSupplier>map(preparation -> () -> moveAfter(preparation))
                                .toList())
                        || (isUnsynchronized() && moveAfter(this::disconnectIslandSources)));
    }

    /** For an opening of a device that cannot be operated: isolates it, or else opens the nearest operable breakers. */
    boolean openFurtherOut() {
        if (command.isClose() || graph.isEarthingSwitch(device) || !graph.isUnknown(device)) {
            return false;
        }
        return plan.chooseCheapest(graph.getTerminals(device)
                        .<BooleanSupplier>mapToObj(node ->
                                new IsolationPlanner(plan, new OutageEquipment(graph, node), true)::isolateEquipment)
                        .toList())
                || plan.tryWithOverrides(
                        PlanBuilder.OVERRIDABLE_RULES,
                        () -> Sequences.openBreakers(
                                        plan, Sequences.findOperableBreakers(plan, graph.getTerminals(device), device))
                                && !graph.searchRegion(graph.getTerminals(device), graph::mayConduct, graph::hasSource)
                                && noteMissingIsolation());
    }

    private boolean noteMissingIsolation() {
        plan.addUndone(new PlanNote(
                PlanNote.Kind.NOT_EARTHED,
                "The steps only de-energize the device. They do not isolate it, so it cannot be earthed.",
                graph.getTerminals(device)
                        .mapToObj(plan.getModel().getNodes()::getId)
                        .toList()));
        return true;
    }

    private boolean isolateAndEarth(boolean isFurtherOut) {
        IsolationPlanner isolation = new IsolationPlanner(
                plan, new OutageEquipment(graph, plan.getModel().getNode1(device)), isFurtherOut);
        isOwnSwitch = isolation::isOwnSwitch;
        return plan.tryWithOverrides(
                Set.of(ReasonCode.EARTH_BOUNDARY_LOAD),
                () -> isolation.isolateEquipment() && plan.getStepCount() > 0 && plan.moveDevice(device, Action.CLOSE));
    }

    private boolean moveAfter(BooleanSupplier preparation) {
        BooleanSupplier sequence = () -> preparation.getAsBoolean()
                && (graph.isDisconnector(device)
                        ? Sequences.moveUnloaded(plan, device, command.action())
                        : plan.moveDevice(device, command.action()));
        if (!PlanMinimizer.tryMinimized(plan, sequence, other -> other == device)) {
            return false;
        }
        // After an opening, the breaker in series stays open. A breaker that separates a hazard is refused here.
        Sequences.closeInAnyOrder(
                plan,
                Sequences.findOpenedBreakers(plan, 0).filter(breaker -> command.isClose() || !isOwnSwitch(breaker)));
        return checkVoltageKept();
    }

    /** Switching off healthy equipment would let almost any command pass, and without its purpose. */
    private boolean checkVoltageKept() {
        OptionalInt lostNode = nodesToKeepEnergized.stream()
                .filter(node -> !plan.getStudy().isEnergized(node))
                .filter(node -> graph.isJunction(node) || graph.isCircuitTerminal(node))
                .findFirst();
        GridModel model = plan.getModel();
        return lostNode.isEmpty()
                || plan.reportObstacle("It would leave "
                        + model.describeSection(model.getNodeSection(lostNode.getAsInt())) + " switched off.");
    }

    /** Closes another connection between the terminals: a coupler for a disconnector, or any circuit for a breaker. */
    private boolean closeBypass() {
        Restrictions restrictions = plan.getRestrictions();
        RouteSearch.EdgeCost costs = (other, fromNode, toNode) -> {
            if (other == IdIndex.ABSENT) {
                return graph.isDisconnector(device) ? RouteSearch.IMPASSABLE : 0;
            }
            boolean isUsable = graph.isClosed(other)
                    || (restrictions.isOperable(other)
                            && !restrictions.isTrippedOrWithdrawn(other)
                            && graph.getEarthingSwitches(toNode).allMatch(graph::isOpen)
                            && (graph.isLoadBreaking(other) || hasOpenBreakerInSeries(other)));
            return other == device || !isUsable ? RouteSearch.IMPASSABLE : (graph.isClosed(other) ? 0 : 1);
        };
        int target = plan.getModel().getNode2(device);
        IntList route = IntArrayList.toList(new RouteSearch(
                        plan.getModel(), IntStream.of(plan.getModel().getNode1(device)), costs, node -> node == target)
                .getSwitchesToTarget()
                .filter(other -> !graph.isClosed(other)));
        return route.size() <= MAX_BYPASS_CLOSE_COUNT
                && plan.moveDevices(route.intStream().filter(graph::isDisconnector), Action.CLOSE)
                && Sequences.closeBreakers(plan, route);
    }

    private boolean hasOpenBreakerInSeries(int disconnector) {
        return graph.getTerminals(disconnector)
                .flatMap(graph::getSwitches)
                .anyMatch(other -> graph.isLoadBreaking(other) && graph.isOpen(other));
    }

    /** Opens the switches between the device and each earth, hold, silent station and unknown reading of the refusal. */
    private boolean separateHazards() {
        Blockers blockers = new Blockers(plan);
        for (Reason reason : reasons) {
            reason.unknownDevices()
                    .forEach(unknown -> blockers.blockNodes(
                            graph.getTerminals(plan.getModel().getPoints().requireIndex(unknown.device()))
                                    .filter(node -> !graph.isJunction(node)),
                            reason.message()));
        }
        IntSet terminals = new IntOpenHashSet(graph.getTerminals(device).toArray());
        Sectionalizer sectionalizer = new Sectionalizer(plan, blockers, terminals::contains);
        // Opening the device's own bay would permit a close that connects nothing.
        return graph.getTerminals(device).allMatch(sectionalizer::separateArea)
                && plan.getStepsFrom(0).stream().noneMatch(step -> isOwnSwitch(step.getDevice()));
    }

    private boolean removeEarths() {
        IntSet zone = graph.collectRegion(
                graph.getTerminals(device).filter(node -> !plan.getStudy().isEnergized(node)),
                other -> (graph.isBreaker(other) || graph.mayConduct(other))
                        && graph.getTerminals(other).noneMatch(plan.getStudy()::isEnergized));
        Sequences.moveInAnyOrder(
                plan, zone.intStream().flatMap(graph::getEarthingSwitches).filter(graph::isClosed), Action.OPEN);
        return true;
    }

    /** De-energizes the side at {@code terminal}, so that a breaker with a synchro-check relay joins the islands instead. */
    private boolean openSynchroCheckBreakers(int terminal) {
        int[] breakers = Sequences.findOperableBreakers(plan, IntStream.of(terminal), device)
                .toArray();
        return isUnsynchronized()
                && IntStream.of(breakers).allMatch(graph::hasSynchroCheck)
                && Sequences.openBreakers(plan, IntStream.of(breakers));
    }

    /**
     * The last resort without a synchro-check relay: the smaller side that has only its own generators loses them, and is
     * then energized from the other. A close that depends on unknown readings is no reason for that.
     */
    private boolean disconnectIslandSources() {
        GridModel model = plan.getModel();
        IntSet externalNodes = new IntOpenHashSet(model.getDefinition().sources().stream()
                .filter(source -> source.externalNetwork() != null)
                .mapToInt(source -> model.getNodes().requireIndex(source.node()))
                .toArray());
        return reasons.stream().noneMatch(Reason::dependsOnUnknown)
                && graph.getTerminals(device)
                        .mapToObj(terminal -> graph.collectRegion(IntStream.of(terminal), graph::mayConduct))
                        .filter(side -> side.intStream().noneMatch(externalNodes::contains))
                        .min(Comparator.comparingInt(IntSet::size))
                        .map(side -> IntArrayList.toList(side.intStream().filter(graph::hasSource)))
                        .filter(sourceNodes -> sourceNodes.size() <= MAX_ISLAND_SOURCE_COUNT)
                        .filter(sourceNodes -> Sequences.openBreakers(
                                plan, Sequences.findOperableBreakers(plan, sourceNodes.intStream(), device)))
                        .isPresent();
    }

    private boolean isUnsynchronized() {
        return reasons.stream().anyMatch(reason -> reason.code() == ReasonCode.UNSYNCHRONIZED_PARALLEL);
    }
}
