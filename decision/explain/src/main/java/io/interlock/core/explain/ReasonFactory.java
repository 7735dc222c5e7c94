package io.interlock.core.explain;

import static io.interlock.core.kernel.logic.Formula.not;
import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Reference;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.EvidencePath.Evidence;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.contraction.Contraction;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Graph;
import io.interlock.core.kernel.logic.SingleNodeGraph;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.kernel.rules.UnprovenIslandRule;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.prover.search.PathFinder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.Solution;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns the claims that have no proof into {@link Reason}s. */
final class ReasonFactory {
    /** An island with this many loads is searched on the contracted graph. */
    private static final int MIN_CONTRACTED_LOAD_COUNT = 64;

    private static final int MAX_HOLD_REASON_COUNT = 8;

    private final TopologyState state;
    private final GridModel model;
    private final SwitchMovement movement;
    private final ReasonTexts texts;
    private final ReasonWriter writer;
    private final ProofSearch search;

    ReasonFactory(TopologyState state, SwitchMovement movement, ReasonTexts texts, ProofSearch search) {
        this.state = state;
        this.movement = movement;
        this.texts = texts;
        this.search = search;
        model = state.getModel();
        writer = new ReasonWriter(state, movement, texts);
    }

    /** Explains a refusal for the device's own state. {@code ignoredPermitId} does not reserve the device. */
    Reason explainDevice(ReasonCode code, @Nullable String ignoredPermitId) {
        return writer.createDeviceReason(code, ignoredPermitId);
    }

    List<Reason> explainViolations(List<Claim> violations, RuleModes modes) {
        List<Reason> reasons = new ArrayList<>();
        for (Claim claim : violations) {
            RuleMode mode = Rules.getMode(modes, claim.rule(), model, movement);
            if (claim.kind() == Claim.Kind.PASSES_AFTER_RECLOSE) {
                addRecloseReason(claim, mode, reasons);
                continue;
            }
            switch (claim.rule()) {
                case UNDEFINED_AREA -> reasons.add(explainUndefinedArea(claim, mode));
                case UNPROVEN_ISLAND -> reasons.add(explainUnprovenIsland(claim, mode));
                case TAGGED -> reasons.addAll(0, explainHolds(claim));
                case BYPASS_REMOVAL, DISCONNECTOR_IN_TRAVEL -> reasons.addAll(explainDisconnectors(claim, mode));
                default -> reasons.add(explainViolation(claim, mode));
            }
        }
        return reasons;
    }

    Reason explainConflict(Claim claim) {
        OutstandingCommand permit = requireNonNull(claim.permit());

        Dependency dependency =
                Dependency.analyzeViolation(claim.formula(), search.getSolution(claim), claim.facts(), search, false);
        return writer.createConflictReason(permit, claim.rule(), dependency);
    }

    private Reason explainViolation(Claim claim, RuleMode mode) {
        ReasonCode rule = claim.rule();
        Solution solution = search.getSolution(claim);
        if ((rule == ReasonCode.EARTH_ENERGIZED || rule == ReasonCode.EARTH_NOT_ISOLATED)
                && movement.isEarthing()
                && solution instanceof Solution.Witness witness
                && !witness.activePoints().isEmpty()
                && !witness.activePoints().intStream().allMatch(model::isSwitch)) {
            // An unknown switch on a path to a source says more than an unknown sensor.
            Frame frame = movement.getFrameBefore()
                    .withView(rule == ReasonCode.EARTH_ENERGIZED ? View.CONDUCTING : View.ISOLATION);
            solution = search.solveBriefly(frame.reaches(movement.node1(), Feature.SOURCE), claim.facts())
                            instanceof Solution.Witness supplied
                    ? supplied
                    : solution;
        }
        Dependency dependency = analyzeDependency(claim, solution);
        Solution selected = dependency.dependsOnUnknown() ? selectWitness(claim, solution, mode) : solution;
        if (!Objects.equals(selected, solution)) {
            dependency = analyzeDependency(claim, selected);
        }
        EvidencePath path = new EvidencePath(state, movement, dependency);
        return writer.createReason(
                rule,
                mode,
                dependency,
                Rules.getRule(rule).namesLoads()
                        ? describeLoads(claim, path)
                        : ViolationDetail.describeHazard(rule, state, movement, path, texts));
    }

    /**
     * The rule's formula may open an uncertain switch itself. So the world is that of the narrowest variant that has one, and such a
     * switch is among the points that decide the violation.
     */
    private Reason explainUnprovenIsland(Claim claim, RuleMode mode) {
        RuleScope scope = RuleScope.of(model);
        Dependency dependency = analyzeDependency(claim, new Solution.Undecided());
        Evidence evidence = Evidence.NONE;
        for (Formula formula : List.of(
                UnprovenIslandRule.defineEvidentViolation(movement, scope),
                Rules.getRule(claim.rule()).defineKnownViolation(movement, scope),
                claim.formula())) {
            Solution solution = formula.equals(claim.formula())
                    ? search.getSolution(claim)
                    : search.solveFormula(formula, claim.facts());
            if (search.preferIndependentWitness(formula, claim.facts(), solution) instanceof Solution.Witness witness) {
                Dependency found = Dependency.analyzeViolation(formula, witness, claim.facts(), search, false)
                        .addOpenings(listOpenedSwitches(witness), claim.facts());
                if (dependency.isUndecided() || !found.dependsOnUnknown()) {
                    dependency = found;
                    evidence = new EvidencePath(state, movement, found).traceToUnobservedSource(witness);
                }
            }
            if (!dependency.dependsOnUnknown()) {
                break;
            }
        }
        return writer.createReason(
                claim.rule(), mode, dependency, new ViolationDetail(MessageTemplate.UNPROVEN_ISLAND, evidence));
    }

    /** Lists the switches besides the commanded one that the frames of {@code witness} fix. */
    private IntList listOpenedSwitches(Solution.Witness witness) {
        return IntArrayList.toList(witness.literals().stream()
                .mapToInt(literal ->
                        requireNonNull(literal.atom().frame().positions()).device())
                .filter(device -> device != movement.device())
                .distinct());
    }

    /** Waives the loads of one violating world after another, until the rule holds. */
    private ViolationDetail describeLoads(Claim claim, EvidencePath path) {
        ReasonCode rule = claim.rule();
        IntSet nodes = new IntLinkedOpenHashSet();
        for (Solution solution = search.getSolution(claim); solution instanceof Solution.Witness witness; ) {
            Atom atom = getLoadAtom(witness);
            WorldSet world = WorldSet.ofSelection(
                    claim.facts(), new Step.PermitPositions(new IntOpenHashSet(witness.activePoints())));
            collectLoadNodes(world, atom, nodes);
            solution = search.solveFormula(
                    Rules.getRule(rule)
                            .defineViolation(movement, new RuleScope(model, new IntOpenHashSet(nodes), IdIndex.ABSENT)),
                    claim.facts());
        }
        if (nodes.isEmpty()) {
            return ViolationDetail.describeLoads(rule, Evidence.NONE, List.of());
        }
        IntList indices = new IntArrayList();
        nodes.forEach(node -> indices.addAll(Rules.getLoads(model, rule, node)));
        int nearest = nodes.iterator().nextInt();
        Evidence evidence =
                path.endAtLoad(path.traceToNodes(View.CONDUCTING, IntList.of(nearest)), nearest, indices.getInt(0));
        indices.unstableSort(null);
        String[] ids = new String[indices.size()];
        Arrays.setAll(ids, index -> model.getLoads().getId(indices.getInt(index)));
        return ViolationDetail.describeLoads(rule, evidence, List.of(ids));
    }

    /** Adds the targets of {@code atom} in {@code world}. The first world gives the nearest first. Later ones mostly repeat it. */
    private void collectLoadNodes(WorldSet world, Atom atom, IntSet nodes) {
        Traversal traversal = state.getWorkspace().traversal();
        Graph graph = nodes.size() < MIN_CONTRACTED_LOAD_COUNT
                ? SingleNodeGraph.of(world.getFacts())
                : traversal.getGraphs().selectGraph(world.getFacts(), atom.frame(), Contraction.Level.GRID);
        // An earlier world had either all nodes of a vertex or none.
        IntSet listedVertices = IntOpenHashSet.toSet(nodes.intStream().map(graph::findVertex));
        traversal.visitRegion(
                graph, world, atom.frame(), IntList.of(atom.start()), Barrier.NONE, Long.MAX_VALUE, vertex -> {
                    if (!listedVertices.contains(vertex)
                            && graph.hasFeature(world, atom.frame(), vertex, atom.features(), Truth.TRUE)) {
                        graph.findNode(vertex, node -> {
                            if (world.isTarget(atom, node, Truth.TRUE)) {
                                nodes.add(node);
                            }
                            return false;
                        });
                    }
                    return true;
                });
    }

    private static Atom getLoadAtom(Solution.Witness witness) {
        for (Formula.Literal literal : witness.literals()) {
            if (literal.atom().ignoredNodes() != null) {
                return literal.atom();
            }
        }
        throw new IllegalArgumentException("witness " + witness + " has no path to a load");
    }

    /** Gives a reason for each of the nearest holds that are violated in one world; for one only, unless that is certain. */
    private List<Reason> explainHolds(Claim claim) {
        Solution solution = search.getSolution(claim);
        Dependency dependency = analyzeDependency(claim, solution);
        boolean removesIsolation = movement.isClose() && movement.kind() != SwitchKind.BREAKER;
        MessageTemplate template = !movement.isClose()
                ? MessageTemplate.HOLD_EARTH_REMOVED
                : removesIsolation ? MessageTemplate.HOLD_ISOLATION_REMOVED : MessageTemplate.HOLD_ENERGIZED;
        if (!(solution instanceof Solution.Witness witness)) {
            return List.of(writer.createReason(
                    ReasonCode.TAGGED, RuleMode.LOCKED, dependency, new ViolationDetail(template, Evidence.NONE)));
        }
        EvidencePath path = new EvidencePath(state, movement, dependency);
        return listViolatedHolds(
                        witness, claim.facts(), dependency.certainty() == Certainty.CERTAIN ? MAX_HOLD_REASON_COUNT : 1)
                .intStream()
                .mapToObj(node -> {
                    ReasonClause held = texts.describeHeldSection(model.getNodeSection(node));
                    ReasonClause finding = held.withClause(template.formatText(Map.of("target", held.clause())));
                    Evidence evidence =
                            path.traceToNodes(removesIsolation ? View.ISOLATION : View.CONDUCTING, IntList.of(node));
                    return writer.createReason(
                            ReasonCode.TAGGED,
                            RuleMode.LOCKED,
                            dependency,
                            new ViolationDetail(finding, evidence, List.of()));
                })
                .toList();
    }

    /** All holds on the side of the violation are violated, unless it rests on the boundary load or source of particular ones. */
    private IntSet listViolatedHolds(Solution.Witness witness, Facts facts, int maxCount) {
        WorldSet world = new WorldSet(facts).withValues(witness.activePoints(), true);
        PathFinder finder = state.getWorkspace().pathFinder();
        Atom hold = findPath(witness, Feature.HOLD).orElseThrow();
        Optional<Integer> boundaryNode = witness.elements().isEmpty()
                ? findPath(witness, Feature.HELD_LOAD)
                        .map(atom -> finder.findPath(world, atom, Truth.TRUE, Long.MAX_VALUE)
                                .endNode())
                : Optional.of(witness.elements().getInt(0));
        Frame frame = boundaryNode.isPresent() ? Frame.CONDUCTING.withView(View.WITHOUT_SWITCHES) : hold.frame();
        int start = boundaryNode.orElse(hold.start());
        IntSet nodes = new IntLinkedOpenHashSet();
        for (boolean isFound = true; isFound && nodes.size() < maxCount; ) {
            PathFinder.Result path = finder.findPath(
                    world, new Atom(frame, start, Feature.HOLD, IdIndex.ABSENT, nodes), Truth.TRUE, Long.MAX_VALUE);
            isFound = path.isFound() && nodes.add(path.endNode());
        }
        return nodes;
    }

    /** Returns the atom of a path to {@code feature} that {@code witness} relies on. */
    private static Optional<Atom> findPath(Solution.Witness witness, int feature) {
        return witness.literals().stream()
                .filter(literal -> literal.isPositive() && literal.atom().features() == feature)
                .map(Formula.Literal::atom)
                .findFirst();
    }

    /** An override covers only the disconnectors that its reasons name, so an OVERRIDABLE rule gets a reason for each. */
    private List<Reason> explainDisconnectors(Claim claim, RuleMode mode) {
        Solution solution = selectWitness(claim, search.getSolution(claim), mode);
        List<Reason> reasons = new ArrayList<>(
                List.of(explainDisconnector(claim, solution, analyzeDependency(claim, solution), mode)));
        IntSet devices = new IntOpenHashSet();
        while (reasons.getLast().allowsOverride() && solution instanceof Solution.Witness witness) {
            devices.add(witness.elements().getInt(0));
            Formula remainder = Rules.getRule(claim.rule())
                    .defineViolation(movement, new RuleScope(model, new IntOpenHashSet(devices), IdIndex.ABSENT));
            solution = search.solveFormula(remainder, claim.facts());
            if (solution instanceof Solution.Witness) {
                // The rule as a whole is independent of the unknown readings, in whatever order its disconnectors are
                // found.
                Dependency dependency = Dependency.analyzeViolation(remainder, solution, claim.facts(), search, true);
                reasons.add(explainDisconnector(claim, solution, dependency, mode));
            }
        }
        return reasons;
    }

    /** Adds nothing if one of {@code reasons} already forbids loading that disconnector, or locks the rule. */
    private void addRecloseReason(Claim claim, RuleMode mode, List<Reason> reasons) {
        int device = requireNonNull(claim.permit()).command().device();
        String id = model.getPoints().getId(device);
        if (reasons.stream()
                .anyMatch(reason -> reason.code() == claim.rule()
                        && (!reason.allowsOverride()
                                || reason.path().getLast().id().equals(id)))) {
            return;
        }
        Dependency world = analyzeDependency(claim, search.getSolution(claim));
        IntList points = new IntArrayList(world.points());
        points.add(device);
        Dependency dependency =
                new Dependency(Certainty.POSSIBLE, true, points, world.activePoints(), world.isUndecided());
        Evidence evidence = new EvidencePath(state, movement, dependency).traceToDevice(View.CONDUCTING, device);
        reasons.add(writer.createReason(
                claim.rule(), mode, dependency, new ViolationDetail(MessageTemplate.DISCONNECTOR_IN_TRAVEL, evidence)));
    }

    private Reason explainDisconnector(Claim claim, Solution solution, Dependency dependency, RuleMode mode) {
        Evidence evidence = solution instanceof Solution.Witness witness
                ? new EvidencePath(state, movement, dependency)
                        .traceToDevice(
                                movement.isClose() ? View.CONDUCTING : View.SWITCHES_ONLY,
                                witness.elements().getInt(0))
                : Evidence.NONE;
        return writer.createReason(
                claim.rule(),
                mode,
                dependency,
                new ViolationDetail(MessageTemplate.valueOf(claim.rule().name()), evidence));
    }

    /** The rule is defined on colors, so it depends on the uncertain points around the terminal, and has no world. */
    private Reason explainUndefinedArea(Claim claim, RuleMode mode) {
        int terminal = search.getSolution(claim) instanceof Solution.Witness witness
                ? witness.literals().getFirst().atom().start()
                : movement.node1();
        Support.Recorder recorder = new Support.Recorder();
        WorldSet worlds = new WorldSet(claim.facts().withRecorder(recorder));
        Frame frame = movement.getFrameBefore();
        // A switch in parallel with a transformer decides only the EARTHED color, so the first view omits it.
        for (View view : List.of(View.CONDUCTING, View.WITHOUT_TRANSFORMERS)) {
            state.getWorkspace()
                    .traversal()
                    .visitRegion(
                            worlds,
                            frame.withView(view),
                            IntList.of(terminal),
                            new Barrier(Feature.VOLTAGE),
                            Long.MAX_VALUE,
                            node -> {
                                model.getShuntPoints(node).forEach(point -> worlds.getPointValue(frame, point));
                                return true;
                            });
        }
        boolean isEnergized = search.solveFormula(not(frame.reaches(terminal, Feature.VOLTAGE)), claim.facts())
                instanceof Solution.Proof;
        IntList points = new IntArrayList(recorder.getKeys());
        points.removeIf(point -> isEnergized || worlds.getPointValue(frame, point) != Truth.UNCERTAIN);
        Dependency dependency = new Dependency(
                isEnergized ? Certainty.CERTAIN : Certainty.POSSIBLE,
                !state.getKernel().isIndependentOfUnknowns(claim, movement, search),
                points,
                points,
                false);
        ReasonClause finding = ViolationDetail.describeTargets(
                MessageTemplate.UNDEFINED_AREA, List.of(Reference.ofSection(model, model.getNodeSection(terminal))));
        return writer.createReason(
                claim.rule(), mode, dependency, new ViolationDetail(finding, Evidence.NONE, List.of()));
    }

    /** Whether a violation can be overridden must not depend on the world that a search happens to find first. */
    private Solution selectWitness(Claim claim, Solution solution, RuleMode mode) {
        return mode == RuleMode.OVERRIDABLE && !movement.isOpening()
                ? search.preferIndependentWitness(claim.formula(), claim.facts(), solution)
                : solution;
    }

    private Dependency analyzeDependency(Claim claim, Solution solution) {
        return Dependency.analyzeViolation(claim.formula(), solution, claim.facts(), search, movement.isOpening());
    }
}
