package io.interlock.core.rules;

import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.rules.ReasonCode;
import io.interlock.core.kernel.rules.RuleMode;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.rules.ConflictFinder.PermitConflict;
import io.interlock.core.rules.EvidencePath.Evidence;
import io.interlock.core.rules.Reason.Conflict;
import io.interlock.core.rules.Reason.UnknownDevice;
import io.interlock.core.rules.condition.Condition;
import io.interlock.core.rules.condition.Movement;
import io.interlock.core.rules.condition.Witness;
import io.interlock.core.rules.condition.WitnessSearch;
import io.interlock.core.topology.Certainty;
import io.interlock.core.topology.Features;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.PointState;
import io.interlock.core.topology.TopologyState;
import io.interlock.core.topology.View;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.Region;
import io.interlock.core.topology.search.WhatIf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns findings into {@link Reason}s: their certainty, the points that they depend on, their path and their text. */
final class ReasonFactory {
    private static final int MAX_UNKNOWN_DEVICES = 16;
    private static final int MAX_CAUSES_IN_TEXT = 2;
    private static final long STEP_BUDGET = 30_000;

    private final WhatIf whatIf;
    private final TopologyState state;
    private final GridModel model;
    private final Movement movement;
    private final HazardRules hazards;
    private final ReasonTexts texts;
    private final WitnessSearch search;

    /** The uncertain points that decide a finding, and a world in which it holds. */
    private record Dependency(Certainty certainty, boolean dependsOnUnknown, IntList points, Overlay world) {}

    /** The parts of a reason that differ by rule. */
    private record Detail(
            String text,
            Evidence evidence,
            List<String> loads,
            @Nullable Conflict conflict) {}

    ReasonFactory(WhatIf whatIf, Movement movement, ReasonTexts texts) {
        this.whatIf = whatIf;
        this.state = whatIf.getState();
        this.model = whatIf.getModel();
        this.movement = movement;
        this.hazards = new HazardRules(whatIf, movement);
        this.texts = texts;
        this.search = new WitnessSearch(whatIf, STEP_BUDGET / 2, STEP_BUDGET);
    }

    Reason explainViolation(Finding finding, RuleMode mode) {
        ReasonCode rule = finding.rule();
        IntList loadNodes = switch (rule) {
            case LOAD_INTERRUPTION -> new SupplyRules(whatIf, movement, null).listInterruptedNodes(search);
            case EARTH_BOUNDARY_LOAD -> HazardRules.listBoundaryLoadNodes(whatIf, movement.node1());
            default -> IntList.of();
        };
        List<String> loads = listLoadIds(
                loadNodes, rule == ReasonCode.LOAD_INTERRUPTION ? model::getNodeCustomers : model::getNodeLoads);
        Evidence evidence = traceEvidence(finding, loadNodes);
        MessageTemplate template = rule == ReasonCode.EARTH_NOT_ISOLATED && movement.isConnecting()
                ? MessageTemplate.ISOLATION_REMOVED
                : MessageTemplate.valueOf(rule.name());
        String text =
                template.formatText(Map.of("target", ReasonTexts.appendCount(evidence.target(), loads.size() - 1)));
        return createReason(
                rule,
                mode,
                analyzeDependency(finding, movement.isLoadBreakingOpen()),
                new Detail(text, evidence, loads, null));
    }

    Reason explainHold(Finding finding, int section) {
        boolean removesIsolation = movement.isClose() && movement.kind() != SwitchKind.BREAKER;
        MessageTemplate closeTemplate =
                removesIsolation ? MessageTemplate.HOLD_ISOLATION_REMOVED : MessageTemplate.HOLD_ENERGIZED;
        String text = (movement.isClose() ? closeTemplate : MessageTemplate.HOLD_EARTH_REMOVED)
                .formatText(Map.of("target", texts.describeHeldSection(section)));
        Evidence evidence = startPath(finding, whatIf.getGraph(removesIsolation ? View.ISOLATION : View.CONDUCTING))
                .traceToSection(section);
        return createReason(
                ReasonCode.TAGGED,
                RuleMode.LOCKED,
                analyzeDependency(finding, movement.isLoadBreakingOpen()),
                new Detail(text, evidence, List.of(), null));
    }

    Reason explainBypassRemoval(Finding finding, int disconnector, RuleMode mode) {
        Evidence evidence =
                startPath(finding, whatIf.getGraph(View.SWITCHES_ONLY)).traceToDevice(disconnector);
        String text = MessageTemplate.BYPASS_REMOVAL.formatText(Map.of("target", evidence.target()));
        return createReason(
                finding.rule(), mode, analyzeDependency(finding, true), new Detail(text, evidence, List.of(), null));
    }

    Reason explainConflict(PermitConflict conflict, boolean holdsForAllUnknowns) {
        String text = texts.formatPermit(
                MessageTemplate.PERMIT_CONFLICT,
                conflict.permit(),
                conflict.finding().rule());
        Detail detail = new Detail(text, Evidence.NONE, List.of(), texts.createConflict(conflict.permit()));
        return createReason(
                ReasonCode.PERMIT_CONFLICT,
                RuleMode.LOCKED,
                analyzeDependency(conflict.finding(), holdsForAllUnknowns),
                detail);
    }

    Reason explainUndefinedArea(UndefinedAreaRule.Violation violation, RuleMode mode) {
        IntList points = new IntArrayList();
        if (violation.certainty() == Certainty.POSSIBLE) {
            points.addAll(Region.explore(
                            whatIf.getGraph(View.CONDUCTING),
                            IntList.of(violation.terminal()),
                            region -> region.hasAnchorFeature(Features.VOLTAGE))
                    .getPoints());
        }
        Dependency dependency = new Dependency(
                violation.certainty(), points.intStream().anyMatch(this::isUnknown), points, Overlay.ALL_ACTIVE);
        String text = MessageTemplate.UNDEFINED_AREA.formatText(
                Map.of("target", model.describeSection(model.getNodeSection(violation.terminal()))));
        return createReason(
                ReasonCode.UNDEFINED_AREA, mode, dependency, new Detail(text, Evidence.NONE, List.of(), null));
    }

    /**
     * A finding is certain if no world avoids it. It depends on an unknown reading if, with the outstanding commands
     * as in its witness, some value of the unknown readings avoids it.
     */
    private Dependency analyzeDependency(Finding finding, boolean holdsForAllUnknowns) {
        Witness witness = finding.witness();
        if (!witness.isProven()) {
            return new Dependency(Certainty.POSSIBLE, !holdsForAllUnknowns, witness.activePoints(), witness);
        }
        Condition absence = Condition.not(finding.condition());
        Witness safeWorld = search.findWitnessAssuming(absence, Overlay.EMPTY);
        if (safeWorld == null) {
            return new Dependency(Certainty.CERTAIN, false, IntList.of(), witness);
        }
        Overlay permitPositions = point -> isUnknown(point) ? PointState.UNCERTAIN : witness.getState(point);
        Witness safeReadings = holdsForAllUnknowns ? null : search.findWitnessAssuming(absence, permitPositions);
        IntList points = new IntArrayList(witness.activePoints());
        points.addAll((safeReadings == null ? safeWorld : safeReadings).activePoints());
        return new Dependency(Certainty.POSSIBLE, safeReadings != null, points, witness);
    }

    private Reason createReason(ReasonCode code, RuleMode mode, Dependency dependency, Detail detail) {
        List<UnknownDevice> unknownDevices = new ArrayList<>();
        List<String> causes = new ArrayList<>();
        Conflict conflict = detail.conflict();
        boolean isUndecided = dependency.world() instanceof Witness witness && !witness.isProven();
        if (isUndecided) {
            causes.add(MessageTemplate.SEARCH_INCOMPLETE.formatText(Map.of()));
        }
        int[] points = dependency.points().isEmpty()
                ? new int[0]
                : dependency
                        .points()
                        .intStream()
                        .filter(point -> point != movement.device())
                        .distinct()
                        .toArray();
        int causeCount = causes.size() + points.length;
        for (int point : points) {
            List<OutstandingCommand> permits = state.getOutstanding(point);
            if (conflict == null && !permits.isEmpty()) {
                conflict = texts.createConflict(permits.getFirst());
            }
            if (isUnknown(point) && unknownDevices.size() < MAX_UNKNOWN_DEVICES) {
                unknownDevices.add(texts.createUnknownDevice(point));
            }
            if (causes.size() < MAX_CAUSES_IN_TEXT) {
                causes.add(
                        isUnknown(point)
                                ? texts.describeUnknownPoint(
                                        point, dependency.world().getState(point) == PointState.ACTIVE)
                                : texts.formatPermit(MessageTemplate.OUTSTANDING_PERMIT, permits.getFirst(), code));
            }
        }
        String causeText = ReasonTexts.appendCount(
                String.join(causeCount > causes.size() ? ", " : " and ", causes), causeCount - causes.size());
        return new Reason(
                code,
                mode,
                dependency.certainty(),
                texts.formatRefusal(movement, code, causeText, detail.text()),
                detail.evidence().path(),
                List.copyOf(unknownDevices),
                conflict,
                detail.loads(),
                dependency.dependsOnUnknown(),
                isUndecided,
                null);
    }

    private Evidence traceEvidence(Finding finding, IntList loadNodes) {
        ContractedGraph graph = switch (finding.rule()) {
            case EARTH_NOT_ISOLATED ->
                movement.isEarthing()
                        ? HazardRules.createIsolationGraph(whatIf, movement.node1())
                        : whatIf.getGraph(View.ISOLATION);
            case EARTH_SPREAD -> whatIf.getGraph(View.WITHOUT_TRANSFORMERS);
            default -> whatIf.getGraph(View.CONDUCTING);
        };
        EvidencePath path = startPath(finding, graph);
        return switch (finding.rule()) {
            case ENERGIZE_EARTHED, EARTH_SPREAD -> path.traceToFeature(Features.EARTH);
            case EARTH_ENERGIZED -> path.traceToFeatureOrSensor(Features.SOURCE);
            case EARTH_NOT_ISOLATED ->
                movement.isEarthing()
                        ? path.traceToFeatureOrSensor(Features.SOURCE | Features.LOAD)
                        : path.traceToFeature(Features.EARTH);
            case VOLTAGE_PRESENT -> path.traceToFeature(Features.LIVE_SENSOR);
            case LOAD_INTERRUPTION, EARTH_BOUNDARY_LOAD -> path.traceToLoad(loadNodes);
            case DISCONNECTOR_UNDER_LOAD -> path.traceToFeature(Features.INFEED);
            case DISCONNECTOR_IN_TRAVEL -> traceLoadedDisconnector(path, finding.witness());
            default -> path.traceToFeature(Features.VOLTAGE);
        };
    }

    private EvidencePath startPath(Finding finding, ContractedGraph graph) {
        Overlay world = finding.witness().isProven() ? finding.witness() : Overlay.ALL_ACTIVE;
        return new EvidencePath(graph, world.withPosition(movement.device(), false), movement.getTerminals());
    }

    private Evidence traceLoadedDisconnector(EvidencePath path, Witness witness) {
        for (int disconnector : hazards.listTargets(ReasonCode.DISCONNECTOR_IN_TRAVEL)) {
            if (search.findWitnessAssuming(
                            hazards.createViolation(ReasonCode.DISCONNECTOR_IN_TRAVEL, disconnector),
                            witness.isProven() ? witness : Overlay.EMPTY)
                    != null) {
                return path.traceToDevice(disconnector);
            }
        }
        return Evidence.NONE;
    }

    private List<String> listLoadIds(IntList nodes, IntFunction<IntList> getLoads) {
        if (nodes.isEmpty()) {
            return List.of();
        }
        IntList loads = new IntArrayList();
        nodes.forEach(node -> loads.addAll(getLoads.apply(node)));
        return loads.intStream()
                .sorted()
                .distinct()
                .mapToObj(model.getLoads()::getId)
                .toList();
    }

    private boolean isUnknown(int point) {
        return state.getReading(point).isUnknown();
    }
}
