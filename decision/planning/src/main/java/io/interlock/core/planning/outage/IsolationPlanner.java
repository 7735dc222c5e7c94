package io.interlock.core.planning.outage;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.planning.PlanBuilder;
import io.interlock.core.planning.PlanMinimizer;
import io.interlock.core.planning.Sequences;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Plans the isolation of equipment: transfers, then breakers, then disconnectors. It tries several sets of breakers,
 * minimizes each sequence, and keeps the cheapest. An isolation counts only if the checker accepts a portable earth on it.
 */
public final class IsolationPlanner {
    /** A larger zone, as when many stations are silent, is no outage that anyone would plan. */
    private static final int MAX_ZONE_NODE_COUNT = 500;

    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final GridModel model;
    private final OutageEquipment equipment;
    private final boolean isFurtherOut;
    private final IntSet zone;
    /** The switches that the plan keeps even if the rules would do without them. */
    private final IntSet ownSwitches = new IntOpenHashSet();

    /** With {@code isFurtherOut}, the isolated zone extends past the switches that are tagged or have an unknown position. */
    public IsolationPlanner(PlanBuilder plan, OutageEquipment equipment, boolean isFurtherOut) {
        this.plan = plan;
        this.equipment = equipment;
        this.isFurtherOut = isFurtherOut;
        graph = plan.getGraph();
        model = plan.getModel();
        zone = graph.collectRegion(
                equipment.getNodes().intStream(),
                device -> graph.isBreaker(device)
                        || (isFurtherOut
                                && graph.mayConduct(device)
                                && !plan.getRestrictions().isOperable(device)),
                MAX_ZONE_NODE_COUNT);
        IntSet ownBays = graph.collectRegion(
                equipment.getNodes().intStream(),
                device -> graph.isBreaker(device)
                        && graph.getTerminals(device)
                                .allMatch(node -> equipment.getNodes().contains(node)
                                        || !(graph.isJunction(node) || graph.isCircuitTerminal(node))));
        graph.getBoundary(ownBays).filter(device -> !graph.isBreaker(device)).forEach(ownSwitches::add);
        ownSwitches.addAll(equipment.findOwnBreakers());
    }

    public boolean isOwnSwitch(int device) {
        return ownSwitches.contains(device);
    }

    boolean isolateAndEarth() {
        return plan.trySequence(() -> isolateEquipment()
                && plan.tryWithOverrides(Set.of(ReasonCode.EARTH_BOUNDARY_LOAD), this::earthEquipment));
    }

    public boolean isolateEquipment() {
        return checkZone()
                && checkIsolatedState()
                && plan.tryWithOverrides(
                        PlanBuilder.OVERRIDABLE_RULES,
                        () -> plan.chooseCheapest(List.of(
                                () -> isolateZone(
                                        () -> Sequences.openBreakers(plan, findNearestBreakers(equipment.getNodes()))),
                                () -> isolateZone(() -> openOptionalBreakers(IntStream.empty())),
                                () -> isolateZone(() -> openOptionalBreakers(findInnerBreakers())),
                                () -> isolateZone(() -> openOptionalBreakers(
                                        IntStream.concat(findInnerBreakers(), findNearestBreakers(zone)))))));
    }

    private boolean checkZone() {
        for (int node : zone) {
            if (!model.getNodeSources(node).isEmpty()) {
                String source =
                        model.getSources().getName(model.getNodeSources(node).getInt(0));
                return plan.reportObstacle(describeMissingIsolator("source " + source));
            }
        }
        return zone.size() <= MAX_ZONE_NODE_COUNT
                || plan.reportObstacle(
                        "The smallest zone that can be isolated has more than %d nodes, which is the limit of a plan."
                                .formatted(MAX_ZONE_NODE_COUNT));
    }

    /** Fails early if no sequence could help, as when only a breaker separates a load that can back-feed. */
    private boolean checkIsolatedState() {
        Study study = plan.getStudy();
        int savepoint = study.createSavepoint();
        graph.getBoundary(zone).forEach(isolator -> study.applyCommand(new Command(isolator, Action.OPEN, false)));
        // An uncertain isolator is better explained by the refusal of its own step.
        boolean isPossible = graph.getBoundary(zone).anyMatch(graph::mayConduct) || checkPortableEarth();
        study.rollBack(savepoint);
        return isPossible;
    }

    private boolean isolateZone(BooleanSupplier unloadZone) {
        int firstStep = plan.getStepCount();
        BooleanSupplier sequence = () -> {
            clearBusbars();
            return unloadZone.getAsBoolean() && Sequences.moveInAnyOrder(plan, graph.getBoundary(zone), Action.OPEN);
        };
        if (!PlanMinimizer.tryMinimized(plan, sequence, ownSwitches::contains, this::checkPortableEarth)) {
            return false;
        }
        IntStream openedBreakers = Sequences.findOpenedBreakers(plan, firstStep)
                .filter(breaker -> !ownSwitches.contains(breaker)
                        && graph.getTerminals(breaker).noneMatch(zone::contains))
                .filter(equipment::connectsCircuits);
        Sequences.closeOptionalBreakers(
                plan,
                IntStream.concat(openedBreakers, findOpenRingBreakers().intStream())
                        .distinct());
        return checkPortableEarth();
    }

    /** Transfers the circuits of each busbar in the zone, then opens the isolators that need no breaker while they have a bypass. */
    private void clearBusbars() {
        zone.intStream()
                .filter(equipment::isBusbar)
                .forEach(busbar -> new BusbarTransfer(plan, busbar).transferCircuits(zone));
        for (int isolator :
                graph.getBoundary(zone).filter(graph::isDisconnector).toArray()) {
            boolean hasOwnBreaker = graph.getTerminals(isolator)
                    .flatMap(graph::getSwitches)
                    .anyMatch(device -> graph.isLoadBreaking(device) && ownSwitches.contains(device));
            if (!hasOwnBreaker) {
                plan.tryWithOverrides(Set.of(), () -> plan.moveDevice(isolator, Action.OPEN));
            }
        }
    }

    /** Opens the equipment's own breakers and {@code others} as far as possible; the isolators may not need them all. */
    private boolean openOptionalBreakers(IntStream others) {
        Sequences.openBreakers(
                plan, IntStream.concat(equipment.findOwnBreakers().intStream(), others));
        return true;
    }

    private IntStream findNearestBreakers(IntSet nodes) {
        return isFurtherOut
                ? Sequences.findOperableBreakers(plan, nodes.intStream(), IdIndex.ABSENT)
                : graph.findEnclosingBreakers(nodes.intStream());
    }

    private IntStream findInnerBreakers() {
        return IntStream.concat(
                findNearestBreakers(equipment.getNodes()),
                zone.intStream().flatMap(graph::getSwitches).filter(graph::isLoadBreaking));
    }

    /** Returns the breakers that complete each ring or diameter past its open disconnector, also if they opened before this plan. */
    private IntList findOpenRingBreakers() {
        return Sequences.selectRecentlyOpened(
                plan,
                graph.getBoundary(zone)
                        .filter(graph::isOpen)
                        .flatMap(isolator -> equipment
                                .findRingBreakers(graph.getOuterTerminal(isolator, zone))
                                .intStream())
                        .filter(breaker -> graph.getTerminals(breaker).noneMatch(zone::contains)));
    }

    private boolean checkPortableEarth() {
        for (int node : equipment.getNodes()) {
            List<Reason> reasons = plan.getStudy().checkPortableEarth(node);
            if (!reasons.isEmpty()
                    && isCertainPathToLoad(reasons.getFirst())
                    && graph.getBoundary(zone).noneMatch(graph::mayConduct)) {
                String loadId = reasons.getFirst().path().getLast().id();
                String message = describeMissingIsolator(
                        "load " + model.getLoads().getName(model.getLoads().requireIndex(loadId)));
                return plan.reportObstacle(
                        new PlanBuilder.Obstacle(message, List.of(Reason.of(ReasonCode.EARTH_NOT_ISOLATED, message))));
            } else if (!reasons.isEmpty()) {
                return plan.reportObstacle(new PlanBuilder.Obstacle(
                        "Even with all its disconnectors open, the equipment would not be isolated. "
                                + reasons.getFirst().message(),
                        reasons));
            }
        }
        return true;
    }

    private static boolean isCertainPathToLoad(Reason reason) {
        return reason.code() == ReasonCode.EARTH_NOT_ISOLATED
                && reason.certainty() == Certainty.CERTAIN
                && !reason.path().isEmpty()
                && reason.path().getLast().type() == Reason.ElementType.LOAD;
    }

    private String describeMissingIsolator(String infeed) {
        return "The model has no " + (isFurtherOut ? "operable " : "") + "disconnector between the equipment and "
                + infeed
                + ", and an open breaker is not isolation; if the station has one, have the import overlay keep it."
                + " The overlay row 'keep,,closed_link,yes' keeps all switches that the export marks as fictitious.";
    }

    private boolean earthEquipment() {
        int[] earthingSwitches = equipment
                .getNodes()
                .intStream()
                .flatMap(graph::getEarthingSwitches)
                .toArray();
        if (earthingSwitches.length == 0) {
            plan.addUndone(new PlanNote(
                    PlanNote.Kind.NOT_EARTHED,
                    "The model has no earthing switch on this equipment, so the plan only isolates it. Apply a portable earth before any work.",
                    equipment
                            .getNodes()
                            .intStream()
                            .mapToObj(model.getNodes()::getId)
                            .toList()));
        }
        return plan.moveDevices(IntStream.of(earthingSwitches), Action.CLOSE);
    }
}
