package io.interlock.core.planning;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.schedule.PlanNote;
import io.interlock.core.api.schedule.PlanNote.Kind;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.planning.study.NodeGraph;
import io.interlock.core.planning.study.Study;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the side effects of a plan from its steps and the states before and after them, so that no planner can omit one. */
public final class SideEffects {
    private final PlanBuilder plan;
    private final NodeGraph graph;
    private final GridModel model;
    private final BitSet energizedBefore;
    private final BitSet possiblySuppliedBefore;
    private final UncertainSupply uncertainSupply;

    /** Records the state of {@code plan} before its first step. */
    public SideEffects(PlanBuilder plan) {
        this.plan = plan;
        graph = plan.getGraph();
        model = plan.getModel();
        energizedBefore = plan.getStudy().copyEnergizedNodes();
        possiblySuppliedBefore = graph.markPossiblySupplied();
        uncertainSupply = new UncertainSupply(plan, energizedBefore, possiblySuppliedBefore);
    }

    /** Lists all side effects. A change of {@code ownNodes} or of the switches that {@code isOwnSwitch} is the goal. */
    List<PlanNote> listAll(IntSet ownNodes, IntPredicate isOwnSwitch) {
        BitSet energized = markNewlyEnergized();
        NoteList notes = new NoteList(model)
                .addLoads(
                        Kind.LOAD_RESTORED,
                        "Loads that regain supply",
                        energized.stream().flatMap(graph::getCustomerLoads));
        addEquipment(notes, Kind.EQUIPMENT_ENERGIZED, "Also energized", energized, ownNodes);
        notes.addPoints(
                Kind.CIRCUIT_CLOSED,
                "Switches of other circuits that end closed",
                findChangedSwitches()
                        .filter(graph::isClosed)
                        .filter(graph::isNormallyClosed)
                        .filter(isOwnSwitch.negate()));
        return Stream.concat(listAdverse(ownNodes, isOwnSwitch).stream(), notes.getNotes().stream())
                .toList();
    }

    /** Lists the side effects of a plan whose goal is to energize the loads at the nodes that {@code isRequested}. */
    public List<PlanNote> listForSupply(IntPredicate isRequested) {
        NoteList notes = new NoteList(model)
                .addLoads(
                        Kind.LOAD_RESTORED,
                        "Other loads that regain supply",
                        markNewlyEnergized().stream()
                                .filter(isRequested.negate())
                                .flatMap(graph::getCustomerLoads));
        return Stream.concat(listAdverse(IntSet.of(), device -> false).stream(), notes.getNotes().stream())
                .toList();
    }

    public BitSet markNewlyEnergized() {
        BitSet energized = plan.getStudy().copyEnergizedNodes();
        energized.andNot(energizedBefore);
        return energized;
    }

    private List<PlanNote> listAdverse(IntSet ownNodes, IntPredicate isOwnSwitch) {
        List<PlannedStep> steps = plan.getStepsFrom(0);
        IntSet changed = PlannedStep.findChangedDevices(steps);
        Study study = plan.getStudy();
        BitSet lost = (BitSet) energizedBefore.clone();
        lost.andNot(study.copyEnergizedNodes());
        BitSet possiblyLost = (BitSet) possiblySuppliedBefore.clone();
        possiblyLost.andNot(energizedBefore);
        if (!possiblyLost.isEmpty()) {
            possiblyLost.and(markSeparatedNodes(changed));
        }
        UncertainSupply.Losses losses = uncertainSupply.findLosses();
        PlannedStep.findInterruptedNodes(steps).forEach(losses.temporary()::clear);
        IntPredicate isLost = lost::get;
        IntPredicate mayBeLost = possiblyLost::get;
        NoteList notes = new NoteList(model)
                .addLoads(
                        Kind.LOAD_LOST, "Loads that lose supply", lost.stream().flatMap(graph::getCustomerLoads))
                .addLoads(
                        Kind.LOAD_LOST,
                        "Loads that lose supply if they have it now",
                        possiblyLost.stream().flatMap(graph::getCustomerLoads))
                .addLoads(
                        Kind.LOAD_LOST,
                        "Loads that may lose supply, because the plan opens one of their uncertain paths",
                        losses.permanent().stream()
                                .filter(isLost.or(mayBeLost).negate())
                                .flatMap(graph::getCustomerLoads))
                .addLoads(
                        Kind.LOAD_INTERRUPTED,
                        "Loads that may lose supply temporarily, because the plan opens one of their uncertain paths",
                        losses.temporary().stream().filter(mayBeLost.negate()).flatMap(graph::getCustomerLoads))
                .addLoads(
                        Kind.LOAD_INTERRUPTED,
                        "Loads that lose supply temporarily",
                        PlannedStep.findInterruptedNodes(steps)
                                .filter(study::isEnergized)
                                .flatMap(graph::getCustomerLoads));
        BitSet deenergized = (BitSet) lost.clone();
        deenergized.or(possiblyLost);
        addEquipment(notes, Kind.EQUIPMENT_DEENERGIZED, "Taken out of service too", deenergized, ownNodes);
        return notes.addPoints(
                        Kind.CIRCUIT_OPENED,
                        "Switches of other circuits that end open",
                        findChangedSwitches().filter(graph::isOpen).filter(isOwnSwitch.negate()))
                .addPoints(
                        Kind.TEMPORARY_SWITCHING,
                        "Switches that move and return",
                        findDevices(steps, step -> !changed.contains(step.getDevice())))
                .addPoints(
                        Kind.NORMALLY_OPEN_CLOSED,
                        "Normally open switches that end closed",
                        findChangedSwitches()
                                .filter(device -> graph.isClosed(device) && !graph.isNormallyClosed(device)))
                .addPoints(
                        Kind.EARTH_REMOVED,
                        "Earths that are removed, so no work may rely on them",
                        changed.intStream().filter(graph::isEarthingSwitch).filter(graph::isOpen))
                .addPoints(
                        Kind.NETWORK_SPLIT,
                        "Openings that split the network",
                        findDevices(
                                steps,
                                step -> step.overrides().stream()
                                        .anyMatch(reason -> reason.code() == ReasonCode.NETWORK_SPLIT)))
                .getNotes();
    }

    /** Returns the nodes beside the open ones of {@code changedDevices} that can no longer reach a source. */
    private BitSet markSeparatedNodes(IntSet changedDevices) {
        BitSet separated = new BitSet();
        changedDevices
                .intStream()
                .filter(graph::isOpen)
                .flatMap(graph::getTerminals)
                .forEach(terminal -> {
                    if (possiblySuppliedBefore.get(terminal)
                            && !separated.get(terminal)
                            && !graph.searchRegion(IntStream.of(terminal), graph::mayConduct, graph::hasSource)) {
                        graph.collectRegion(IntStream.of(terminal), graph::mayConduct)
                                .forEach(separated::set);
                    }
                });
        return separated;
    }

    private IntStream findChangedSwitches() {
        return PlannedStep.findChangedDevices(plan.getStepsFrom(0))
                .intStream()
                .filter(device -> !graph.isEarthingSwitch(device));
    }

    private static IntStream findDevices(List<PlannedStep> steps, Predicate<PlannedStep> filter) {
        return steps.stream().filter(filter).mapToInt(PlannedStep::getDevice).distinct();
    }

    private void addEquipment(NoteList notes, Kind kind, String subject, BitSet nodes, IntSet ownNodes) {
        IntPredicate isAffected = node -> nodes.get(node) && !ownNodes.contains(node);
        ModelDefinition definition = model.getDefinition();
        Stream<NoteList.Element> branches = nodes.stream().filter(isAffected).noneMatch(graph::isCircuitTerminal)
                ? Stream.empty()
                : Stream.concat(
                        findBranches("line ", definition.lines(), isAffected),
                        findBranches("transformer ", definition.transformers(), isAffected));
        notes.addElements(
                kind,
                subject,
                Stream.concat(
                        branches,
                        nodes.stream()
                                .filter(isAffected)
                                .filter(graph::isJunction)
                                .mapToObj(notes::describeNode)));
    }

    private Stream<NoteList.Element> findBranches(
            String prefix, List<ModelDefinition.Branch> branches, IntPredicate isAffected) {
        return branches.stream()
                .filter(branch -> isAffected.test(
                        model.getNodes().requireIndex(branch.nodes().getFirst())))
                .map(branch -> new NoteList.Element(
                        branch.id(), prefix + Objects.requireNonNullElse(branch.name(), branch.id())));
    }
}
