package io.interlock.core.rules;

import static io.interlock.core.rules.condition.Condition.allOf;
import static io.interlock.core.rules.condition.Condition.anyOf;
import static io.interlock.core.rules.condition.Condition.not;
import static io.interlock.core.topology.Features.BRANCH;
import static io.interlock.core.topology.Features.EARTH;
import static io.interlock.core.topology.Features.INFEED;
import static io.interlock.core.topology.Features.LIVE_SENSOR;
import static io.interlock.core.topology.Features.LOAD;
import static io.interlock.core.topology.Features.REPORTED_EARTH;
import static io.interlock.core.topology.Features.SOURCE;
import static io.interlock.core.topology.Features.VOLTAGE;

import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.model.GridModel;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Frame;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.NodeSearch;
import io.interlock.core.topology.search.PossibleFeatures;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules that are defined on one world, each as the condition under which a movement violates it. */
final class HazardRules {
    private final WhatIf whatIf;
    private final GridModel model;
    private final Movement movement;
    private final Frame before;
    private final Overlay possible;

    HazardRules(WhatIf whatIf, Movement movement) {
        this(whatIf, movement, Overlay.EMPTY, Overlay.ALL_ACTIVE);
    }

    /**
     * @param assumptions the positions that every world has
     * @param possible the possible graph, in which a source must reach a side for it to be evidently live
     */
    private HazardRules(WhatIf whatIf, Movement movement, Overlay assumptions, Overlay possible) {
        this.whatIf = whatIf;
        this.model = whatIf.getModel();
        this.movement = movement;
        this.before = new Frame(
                whatIf.getGraph(View.CONDUCTING), assumptions.withPosition(movement.device(), !movement.isClose()));
        this.possible = possible.withPosition(movement.device(), false);
    }

    /** Returns the rules of {@code permit} in the worlds where {@code other} has moved, or in those where it has not. */
    static HazardRules ofPermit(WhatIf whatIf, Movement permit, Movement other, boolean hasMoved, Overlay assumptions) {
        boolean isClosed = other.isClose() == hasMoved;
        // The possible graph follows the readings, so it keeps a device that is about to open.
        Overlay possible = Overlay.ALL_ACTIVE.withPosition(other.device(), isClosed || !other.isClose());
        return new HazardRules(whatIf, permit, assumptions.withPosition(other.device(), isClosed), possible);
    }

    /** Searches for a violation by {@code opening} at one of {@code targets}, for every value of the unknown readings. */
    static @Nullable Finding findOpeningViolation(
            WhatIf whatIf,
            Movement opening,
            ReasonCode rule,
            int[] targets,
            CommandSubsets subsets,
            WitnessSearch search) {
        if (targets.length == 0 || !subsets.canBeCertainlyClosed(opening.device())) {
            return null;
        }
        return subsets.findForAllUnknowns(
                rule,
                assumptions -> new HazardRules(whatIf, opening, assumptions, Overlay.ALL_ACTIVE)
                        .createAnyViolation(rule, targets),
                search);
    }

    Condition createAnyViolation(ReasonCode rule, int[] targets) {
        return anyOf(Arrays.stream(targets)
                .mapToObj(target -> createViolation(rule, target))
                .toArray(Condition[]::new));
    }

    /** Lists the independent ways to violate {@code rule}, which must apply to the movement. */
    List<Condition> listViolations(ReasonCode rule) {
        List<Condition> violations = new ArrayList<>();
        for (int target : listTargets(rule)) {
            violations.add(createViolation(rule, target));
        }
        return violations;
    }

    /** Lists where {@code rule} may be violated: at the moved device, at disconnectors, or at held sections. */
    int[] listTargets(ReasonCode rule) {
        if (!movement.isEarthingSwitch() && hasHarmlessSide(rule)) {
            return IntArrays.EMPTY_ARRAY;
        }
        return switch (rule) {
            case DISCONNECTOR_IN_TRAVEL -> Influence.findExposedDisconnectors(whatIf, movement);
            case BYPASS_REMOVAL -> BypassRemovalRule.listDisconnectors(whatIf, movement);
            case TAGGED ->
                whatIf.getState().hasHolds() ? HoldRule.listHeldSections(whatIf, movement) : IntArrays.EMPTY_ARRAY;
            default -> new int[] {movement.device()};
        };
    }

    /** Most commands switch a dead end that lacks what {@code rule} needs on each side, so no condition is built. */
    private boolean hasHarmlessSide(ReasonCode rule) {
        int neededFeatures = switch (rule) {
            case ENERGIZE_EARTHED, EARTH_NOT_ISOLATED -> INFEED | EARTH;
            case UNSYNCHRONIZED_PARALLEL -> VOLTAGE;
            case DISCONNECTOR_UNDER_LOAD, DISCONNECTOR_IN_TRAVEL -> INFEED;
            case DISCONNECTOR_CHARGING -> VOLTAGE | BRANCH;
            default -> Features.NONE;
        };
        View view = rule == ReasonCode.EARTH_NOT_ISOLATED ? View.ISOLATION : View.CONDUCTING;
        return neededFeatures != Features.NONE
                && (PossibleFeatures.findForDeadEnd(whatIf.getGraph(view), movement.device()) & neededFeatures) == 0;
    }

    /** {@code target} is one of {@link #listTargets}. */
    Condition createViolation(ReasonCode rule, int target) {
        return switch (rule) {
            case DISCONNECTOR_IN_TRAVEL -> putsUnderLoad(target);
            case BYPASS_REMOVAL -> BypassRemovalRule.createViolation(before, movement, target);
            case TAGGED -> HoldRule.createViolation(before, movement, target);
            case ENERGIZE_EARTHED -> movement.matchEitherSide(this::energizesEarth);
            case EARTH_ENERGIZED -> reachesHazard(before.graph(), VOLTAGE);
            case EARTH_NOT_ISOLATED ->
                movement.isEarthing()
                        ? reachesHazard(createIsolationGraph(whatIf, movement.node1()), INFEED)
                        : movement.matchEitherSide(this::removesIsolation);
            case EARTH_BOUNDARY_LOAD ->
                Condition.of(!listBoundaryLoadNodes(whatIf, movement.node1()).isEmpty());
            case VOLTAGE_PRESENT -> before.reaches(movement.node1(), LIVE_SENSOR);
            case UNSYNCHRONIZED_PARALLEL -> joinsIslands();
            case DISCONNECTOR_UNDER_LOAD -> new DisconnectorDuty(model, movement.device(), before, null).switchesLoad();
            case DISCONNECTOR_CHARGING ->
                new DisconnectorDuty(model, movement.device(), before, null).switchesChargingCurrent();
            case EARTH_SPREAD -> movement.matchEitherSide(this::spreadsEarth);
            default -> throw new IllegalArgumentException(rule + " is not defined on one world");
        };
    }

    /** Lists the load nodes that no switch can separate from {@code start}. */
    static IntList listBoundaryLoadNodes(WhatIf whatIf, int start) {
        IntList nodes = NodeSearch.overBranches(whatIf.getState(), start).listNodes();
        nodes.removeIf(node -> (whatIf.getState().getNodeFeatures(node) & LOAD) == 0);
        return nodes;
    }

    /** Returns the isolation view without the boundary loads of {@code node}. */
    static ContractedGraph createIsolationGraph(WhatIf whatIf, int node) {
        return whatIf.getGraph(View.ISOLATION)
                .withoutFeature(LOAD, new IntOpenHashSet(listBoundaryLoadNodes(whatIf, node)));
    }

    private Condition putsUnderLoad(int disconnector) {
        Frame withoutBreakers = before.withView(View.WITHOUT_BREAKERS).withPosition(disconnector, true);
        return allOf(
                isInTravel(disconnector)
                        ? Condition.of(true)
                        : movement.matchEitherSide(
                                (near, far) -> withoutBreakers.connects(near, model.getNode1(disconnector))),
                not(new DisconnectorDuty(model, disconnector, before, null).switchesLoad()),
                new DisconnectorDuty(model, disconnector, before, movement).switchesLoad());
    }

    /** The second operand alone defines the rule. The first makes the reason name switches before unknown sensors. */
    private Condition reachesHazard(ContractedGraph graph, int hazards) {
        Overlay withoutUnknownSensors =
                point -> model.isSwitch(point) ? before.overlay().getState(point) : PointState.INACTIVE;
        return anyOf(
                new Frame(graph, withoutUnknownSensors).reaches(movement.node1(), hazards),
                new Frame(graph, before.overlay()).reaches(movement.node1(), hazards));
    }

    private boolean isInTravel(int device) {
        return whatIf.getState().getReading(device).isInTravel();
    }

    private Condition energizesEarth(int near, int far) {
        return anyOf(
                joinsEarthedSide(before, near, far, VOLTAGE),
                allOf(
                        before.withView(View.WITHOUT_BREAKERS).reaches(far, REPORTED_EARTH),
                        before.reaches(near, VOLTAGE)));
    }

    private Condition removesIsolation(int near, int far) {
        return joinsEarthedSide(before.withView(View.ISOLATION), near, far, INFEED);
    }

    /** {@code near} has one of {@code hazards}, and {@code far} is separate, earthed and not evidently live. */
    private Condition joinsEarthedSide(Frame frame, int near, int far, int hazards) {
        Condition isEarthed = anyOf(
                frame.reachesWithout(far, EARTH, VOLTAGE),
                frame.reachesWithout(far, REPORTED_EARTH, LIVE_SENSOR),
                allOf(not(new Frame(frame.graph(), possible).reaches(far, SOURCE)), frame.reaches(far, EARTH)));
        return allOf(not(frame.connects(near, far)), isEarthed, frame.reachesSeparately(near, hazards, far));
    }

    private Condition joinsIslands() {
        int node1 = movement.node1();
        int node2 = movement.node2();
        // The conducting graph, which other rules explore anyway, settles the common case.
        if (whatIf.areCertainlyConnected(View.CONDUCTING, node1, node2)) {
            return Condition.of(false);
        }
        Frame synchronous = before.withView(View.SYNCHRONOUS);
        return allOf(
                synchronous.reachesSeparately(node1, VOLTAGE, node2),
                synchronous.reachesSeparately(node2, VOLTAGE, node1));
    }

    private Condition spreadsEarth(int near, int far) {
        Frame frame = before.withView(View.WITHOUT_TRANSFORMERS);
        return allOf(frame.reachesSeparately(near, EARTH, far), not(frame.reaches(far, EARTH)));
    }
}
