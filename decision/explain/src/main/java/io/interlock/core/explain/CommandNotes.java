package io.interlock.core.explain;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.rules.BypassRemovalRule;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.EdgeKind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.search.PathFinder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.Solution;
import io.interlock.core.prover.topology.LocalColoring;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the facts that an operator should know about a command, and that do not refuse it. */
record CommandNotes(TopologyState state, SwitchMovement movement, ReasonTexts texts, ProofSearch search) {
    private static final int MAX_OVERDUE_NOTE_COUNT = 8;
    private static final int MAX_FURTHER_OVERDUE_COUNT = 64;

    List<String> listNotes(RuleModes modes, List<Reason> reasons, Map<ReasonCode, Truth> unprovenRules) {
        List<String> notes = new ArrayList<>(listIgnoredSensors(reasons));
        unprovenRules.forEach((rule, violation) -> {
            if (violation == Truth.UNCERTAIN) {
                notes.add(MessageTemplate.UNDECIDED_RULE_WARNING.formatText(
                        Map.of("rule", rule.name(), "hazard", Hazards.getHazard(rule))));
            }
        });
        if (movement.isOpening()) {
            LocalColoring after = state.colorLocally(movement.device(), false);
            // A bypass and its disconnector form a loop of switches.
            if (after.mayBeBypassed(movement.node1(), movement.node2())
                    && hasTravelingSwitch(after.listSwitchyard(movement.getTerminals()))
                    && Rules.getMode(modes, ReasonCode.BYPASS_REMOVAL, state.getModel(), movement)
                            != RuleMode.DO_NOT_CHECK) {
                addBypassWarnings(reasons, notes);
            }
            if (mayUnearthHold(after) && reasons.stream().noneMatch(reason -> reason.code() == ReasonCode.TAGGED)) {
                addHoldWarning(notes);
            }
            if (state.hasOverdueCommands()) {
                addOverdueCommands(notes);
            }
        }
        return List.copyOf(notes);
    }

    private boolean hasTravelingSwitch(IntList nodes) {
        Adjacency adjacency = state.getModel().getAdjacency();
        for (int index = 0; index < nodes.size(); index++) {
            int node = nodes.getInt(index);
            for (int edge = adjacency.getFirstEdge(node); edge < adjacency.getFirstEdge(node + 1); edge++) {
                if (adjacency.getKind(edge) == EdgeKind.ISOLATOR
                        && (state.getStatus(adjacency.getElement(edge)) & Status.IN_TRAVEL) != 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A necessary condition, which costs far less than the search for a world. */
    private boolean mayUnearthHold(LocalColoring after) {
        return new Facts(state).listCarrierNodes(Feature.HOLD) == null
                && (state.hasHeldSources()
                        || (!after.isSupplied(movement.node1()) && !after.isSupplied(movement.node2())));
    }

    /**
     * As a source, a sensor matters only if a terminal may reach it without reaching a modeled one. Against earthing, and
     * as the evidence of voltage that would lift one of {@code reasons}, it matters unless another sensor is live.
     */
    List<String> listIgnoredSensors(List<Reason> reasons) {
        int[] sensors = state.getOutOfServiceSensors();
        if (sensors.length == 0) {
            return List.of();
        }
        IntSet nodes = new IntOpenHashSet();
        for (View view : movement.kind() == SwitchKind.BREAKER
                ? List.of(View.CONDUCTING)
                : List.of(View.CONDUCTING, View.ISOLATION)) {
            Frame frame = Frame.CONDUCTING.withView(view).withPosition(movement.device(), false);
            movement.getTerminals()
                    .forEach(terminal -> nodes.addAll(state.listRegion(frame, terminal, Feature.SOURCE)));
        }
        if (movement.isEarthing() || reasons.stream().anyMatch(this::mayBeLiftedByLiveSensor)) {
            Frame frame = Frame.CONDUCTING
                    .withView(
                            movement.isConnecting() && movement.kind() != SwitchKind.BREAKER
                                    ? View.ISOLATION
                                    : View.CONDUCTING)
                    .withPosition(movement.device(), false);
            movement.getTerminals()
                    .forEach(terminal -> nodes.addAll(state.listRegion(frame, terminal, Feature.LIVE_SENSOR)));
        }
        return Arrays.stream(sensors)
                .filter(sensor -> nodes.contains(state.getModel().getNode1(sensor)))
                .mapToObj(sensor -> formatNote(MessageTemplate.SENSOR_IGNORED, sensor))
                .toList();
    }

    private boolean mayBeLiftedByLiveSensor(Reason reason) {
        return reason.code() == ReasonCode.ENERGIZE_EARTHED
                || reason.code() == ReasonCode.EARTH_NOT_ISOLATED
                || (reason.code() == ReasonCode.TAGGED && movement.isOpening());
    }

    /** Names each disconnector that the opening puts under load in only some worlds. */
    private void addBypassWarnings(List<Reason> reasons, List<String> notes) {
        Facts facts = new Facts(state).withCommandedDevice(movement.device());
        requireNonNull(BypassRemovalRule.getDomain(movement)
                        .listElements(facts, state.getWorkspace().traversal(), Long.MAX_VALUE))
                .intStream()
                .sorted()
                .forEach(device -> {
                    String id = state.getModel().getPoints().getId(device);
                    Formula violation =
                            BypassRemovalRule.newlyLoads(movement, RuleScope.of(state.getModel()), device, Mode.WORLD);
                    if (reasons.stream()
                                    .noneMatch(reason -> reason.code() == ReasonCode.BYPASS_REMOVAL
                                            && reason.path().stream()
                                                    .anyMatch(element ->
                                                            element.id().equals(id)))
                            && !(search.solveBriefly(violation, facts) instanceof Solution.Proof)) {
                        notes.add(formatNote(MessageTemplate.BYPASS_WARNING, device));
                    }
                });
    }

    /** Names a hold that the opening separates from an earth in some world, or the nearest one if that is undecided. */
    private void addHoldWarning(List<String> notes) {
        Facts facts = new Facts(state).withCommandedDevice(movement.device());
        Solution solution = search.solveBriefly(
                Rules.getRule(ReasonCode.TAGGED).defineEndangerment(movement, RuleScope.of(state.getModel())), facts);
        if (solution instanceof Solution.Proof) {
            return;
        }
        Atom atom = new Atom(
                Frame.CONDUCTING.withPosition(movement.device(), true),
                movement.node1(),
                Feature.HOLD,
                IdIndex.ABSENT,
                null);
        WorldSet worlds = new WorldSet(facts);
        Truth bound = Truth.UNCERTAIN;
        if (solution instanceof Solution.Witness witness) {
            atom = witness.literals().stream()
                    .map(Formula.Literal::atom)
                    .filter(candidate -> candidate.features() == Feature.HOLD)
                    .findFirst()
                    .orElseThrow();
            worlds = worlds.withValues(witness.activePoints(), true);
            bound = Truth.TRUE;
        }
        PathFinder.Result path = state.getWorkspace().pathFinder().findPath(worlds, atom, bound, Long.MAX_VALUE);
        if (path.isFound()) {
            ReasonClause held = texts.describeHeldSection(state.getModel().getNodeSection(path.endNode()));
            notes.add(MessageTemplate.HOLD_WARNING.formatText(
                    Map.of("target", held.clause(), "details", held.details())));
        }
    }

    /** Names the overdue commands in the opening's station, and then those at the far ends of all its lines. */
    private void addOverdueCommands(List<String> notes) {
        GridModel model = state.getModel();
        int ownStation = model.getPointStation(movement.device());
        IntSet stations = IntArraySet.of(ownStation);
        model.getStationNodes(ownStation)
                .forEach(node -> model.getSectionNodes(model.getNodeSection(node))
                        .forEach(end -> stations.add(model.getNodeStation(end))));
        List<OutstandingCommand> permits = new ArrayList<>();
        stations.forEach(station ->
                state.getOverdueDevices(station).forEach(device -> permits.addAll(state.getOutstanding(device))));
        permits.removeIf(permit -> permit.phase() != OutstandingCommand.Phase.OVERDUE);
        permits.stream()
                .limit(MAX_OVERDUE_NOTE_COUNT)
                .forEach(permit ->
                        notes.add(texts.describePermit(MessageTemplate.OVERDUE_NOTE, permit, ReasonCode.PERMIT_CONFLICT)
                                .clause()));
        if (permits.size() > MAX_OVERDUE_NOTE_COUNT) {
            notes.add(formatFurtherOverdueNote(permits.subList(MAX_OVERDUE_NOTE_COUNT, permits.size())));
        }
    }

    private static String formatFurtherOverdueNote(List<OutstandingCommand> permits) {
        String ids = permits.stream()
                .limit(MAX_FURTHER_OVERDUE_COUNT)
                .map(OutstandingCommand::permitId)
                .collect(Collectors.joining(", "));
        int omittedCount = permits.size() - MAX_FURTHER_OVERDUE_COUNT;
        String omission = omittedCount > 0
                ? MessageTemplate.FURTHER_ITEMS.formatText(Map.of("count", Integer.toString(omittedCount)))
                : "";
        return MessageTemplate.FURTHER_OVERDUE_NOTE.formatText(Map.of("permits", ids + omission));
    }

    private String formatNote(MessageTemplate template, int point) {
        return template.formatText(Map.of("device", state.getModel().describePoint(point)));
    }
}
