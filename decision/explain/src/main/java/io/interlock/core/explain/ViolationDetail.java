package io.interlock.core.explain;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Reference;
import io.interlock.core.explain.EvidencePath.Evidence;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** The parts of a reason that differ by rule. */
record ViolationDetail(ReasonClause finding, Evidence evidence, List<String> loads) {
    private static final int MAX_NAMED_SWITCHES = 3;

    ViolationDetail(MessageTemplate template, Evidence evidence) {
        this(template, evidence.target() == null ? List.of() : List.of(evidence.target()), evidence);
    }

    private ViolationDetail(MessageTemplate template, List<Reference> targets, Evidence evidence) {
        this(describeTargets(template, targets), evidence, List.of());
    }

    /** Fills {@code template}, which may name no target. */
    static ReasonClause describeTargets(MessageTemplate template, List<Reference> targets) {
        List<String> names = new ArrayList<>(targets.size());
        targets.forEach(target -> names.add(target.text()));
        String text = targets.isEmpty() ? "equipment beyond the uncertain devices" : ReasonTexts.joinItems(names);
        return ReasonClause.of(
                template.formatText(Map.of("target", text)), template.hasParameters() ? targets : List.of());
    }

    /** Names the load at the end of {@code evidence}, and counts all {@code loads}. */
    static ViolationDetail describeLoads(ReasonCode rule, Evidence evidence, List<String> loads) {
        MessageTemplate template = MessageTemplate.valueOf(rule.name());
        Reference load = evidence.target();
        if (load == null || loads.size() < 2) {
            return new ViolationDetail(new ViolationDetail(template, evidence).finding(), evidence, loads);
        }
        String names = MessageTemplate.SEVERAL_LOADS.formatText(
                Map.of("count", Integer.toString(loads.size()), "target", load.text()));
        return new ViolationDetail(
                ReasonClause.of(template.formatText(Map.of("target", names)), load), evidence, loads);
    }

    /** Describes the violation of a rule that concerns neither loads nor one hold or disconnector among several. */
    static ViolationDetail describeHazard(
            ReasonCode rule, TopologyState state, SwitchMovement movement, EvidencePath path, ReasonTexts texts) {
        GridModel model = state.getModel();
        int following = RuleScope.of(model).selectFollowingFeatures(Feature.FOLLOWING_SOURCE);
        if (rule == ReasonCode.EARTH_NOT_ISOLATED && movement.isConnecting()) {
            return new ViolationDetail(
                    MessageTemplate.ISOLATION_REMOVED, path.traceToFeature(View.ISOLATION, Feature.EARTH));
        }
        MessageTemplate template = MessageTemplate.valueOf(rule.name());
        // A live sensor is usually on the section itself, so a path to a source or load shows more of the switches.
        return switch (rule) {
            case EARTH_ENERGIZED ->
                describeConnections(
                        template,
                        MessageTemplate.STILL_ENERGIZED,
                        path.getFrame(View.CONDUCTING),
                        frame -> path.traceToFeature(frame, IntSet.of(), Feature.SOURCE, Feature.VOLTAGE | following),
                        device -> model.getSwitchKind(device).isLoadBreaking(),
                        texts);
            case EARTH_NOT_ISOLATED ->
                describeConnections(
                        template,
                        MessageTemplate.NOT_ISOLATED,
                        path.getFrame(View.ISOLATION),
                        frame -> path.traceToFeature(
                                frame,
                                RuleScope.of(model).findBoundaryLoadNodes(movement.node1()),
                                Feature.SOURCE | Feature.LOAD | following,
                                Feature.VOLTAGE | following),
                        device -> model.getSwitchKind(device) != SwitchKind.BREAKER,
                        texts);
            case DISCONNECTOR_UNDER_LOAD ->
                new ViolationDetail(template, path.traceToFeature(View.CONDUCTING, Feature.INFEED | following))
                        .withSeriesBreaker(model, movement, texts);
            case DISCONNECTOR_CHARGING ->
                new ViolationDetail(template, path.traceToFeature(View.CONDUCTING, Feature.VOLTAGE | following))
                        .withSeriesBreaker(model, movement, texts);
            case ENERGIZE_EARTHED -> new ViolationDetail(template, path.traceToFeature(View.CONDUCTING, Feature.EARTH));
            case EARTH_SPREAD ->
                new ViolationDetail(template, path.traceToFeature(View.WITHOUT_TRANSFORMERS, Feature.EARTH));
            case VOLTAGE_PRESENT ->
                new ViolationDetail(template, path.traceToFeature(View.CONDUCTING, Feature.LIVE_SENSOR));
            default -> new ViolationDetail(template, path.traceToFeature(View.CONDUCTING, Feature.VOLTAGE));
        };
    }

    /** Names, on each closed path, the nearest switch that {@code canSeparate}: the one that the operator must open. */
    private static ViolationDetail describeConnections(
            MessageTemplate withTarget,
            MessageTemplate withSwitches,
            Frame firstFrame,
            Function<Frame, Evidence> tracePath,
            IntPredicate canSeparate,
            ReasonTexts texts) {
        Evidence first = tracePath.apply(firstFrame);
        IntList devices = new IntArrayList();
        Frame frame = firstFrame;
        for (Evidence evidence = first; ; evidence = tracePath.apply(frame)) {
            int device = findSeparator(evidence.switches(), canSeparate, texts);
            if (device == IdIndex.ABSENT || (devices.add(device) && devices.size() == MAX_NAMED_SWITCHES)) {
                break;
            }
            frame = frame.withPosition(device, false);
        }
        return devices.isEmpty()
                ? new ViolationDetail(withTarget, first)
                : new ViolationDetail(withSwitches, texts.listReferences(devices), first);
    }

    /** Returns the first of {@code switches} that {@code canSeparate}, or {@link IdIndex#ABSENT} unless all those read CLOSED. */
    private static int findSeparator(IntList switches, IntPredicate canSeparate, ReasonTexts texts) {
        int separator = IdIndex.ABSENT;
        for (int index = switches.size() - 1; index >= 0; index--) {
            if (canSeparate.test(switches.getInt(index))) {
                separator = switches.getInt(index);
                if (!texts.readsClosed(separator)) {
                    return IdIndex.ABSENT;
                }
            }
        }
        return separator;
    }

    /** Names the closed breaker at a terminal of a disconnector, if it is the only one there. */
    private ViolationDetail withSeriesBreaker(GridModel model, SwitchMovement movement, ReasonTexts texts) {
        Adjacency adjacency = model.getAdjacency();
        IntList breakers = new IntArrayList();
        movement.getTerminals().forEach(node -> {
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (adjacency.getKind(edge) == EdgeKind.BREAKER && texts.readsClosed(adjacency.getElement(edge))) {
                    breakers.add(adjacency.getElement(edge));
                }
            }
        });
        if (breakers.size() != 1) {
            return this;
        }
        Reference breaker = Reference.ofPoint(model, breakers.getInt(0));
        String clause = MessageTemplate.SERIES_BREAKER.formatText(
                Map.of("finding", finding.clause(), "target", breaker.text()));
        return new ViolationDetail(ReasonClause.of(clause, breaker), evidence, loads);
    }
}
