package io.interlock.core.prover.search;

import static io.interlock.core.kernel.network.Feature.UNHELD_SOURCE;
import static java.util.Objects.requireNonNull;

import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Barrier;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Formula.Junction;
import io.interlock.core.kernel.logic.Formula.Literal;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.rules.RuleScope;
import io.interlock.core.kernel.rules.Rules;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether opening a switch endangers a permit by a hold, where both lie in one large silent area. The usual
 * cause is that the switch carries the last supply of the permit's surroundings. The general search routes that long path
 * again in each case. This one routes it once, and then evaluates that world, or splits on the node that prevents it.
 */
final class HoldConflictSearch {
    private static final int VIOLATION_SEARCH_STEPS = 3_000;

    /** A route costs more than the search of a region with fewer steps. */
    private static final int MIN_REGION_STEPS = 2_048;

    private static final int MAX_REGION_STEPS = 4_096;

    private final Claim claim;
    private final SwitchMovement command;
    private final OutstandingCommand permit;
    private final Workspace workspace;
    private final Bounds bounds;
    private final Budget budget;
    private int regionStepLimit;

    HoldConflictSearch(Claim claim, SwitchMovement command, Bounds bounds, Budget budget) {
        this.claim = claim;
        this.bounds = bounds;
        this.budget = budget;
        this.command = command;
        permit = requireNonNull(claim.permit());
        workspace = budget.getWorkspace();
    }

    /** After {@link #findSolution} has failed, returns the steps in which the region of the permit or command probably ends. */
    int getRegionStepLimit() {
        return regionStepLimit;
    }

    /** Returns null if the claim needs the general search. The permit violates the hold in {@code knownViolation}. */
    @Nullable
    Solution findSolution(Solution.@Nullable Witness knownViolation) {
        GridModel model = claim.facts().getModel();
        SwitchMovement permitted = SwitchMovement.of(model, permit.command());
        if (workspace.holdViolations.findWorld(permit) == null && isInSmallRegion(permitted)) {
            return null;
        }
        if (knownViolation != null && !knownViolation.activePoints().contains(command.device())) {
            return extendWitness(knownViolation);
        }
        Formula violation = Rules.getRule(claim.rule()).defineEndangerment(permitted, RuleScope.of(model));
        Bounds opened = new Bounds(new WorldSet(claim.facts().withStatus(command.device(), 0)), workspace);
        Solution solution = workspace.solveFormula(violation, opened, new Budget(workspace, VIOLATION_SEARCH_STEPS));
        return solution instanceof Solution.Witness witness ? extendWitness(witness) : null;
    }

    /** Returns whether a short search shows that {@code permitted} reaches the command only through a source. */
    private boolean isInSmallRegion(SwitchMovement permitted) {
        IntList nodes = new IntArrayList();
        long firstStep = budget.getUsedSteps();
        if (!workspace
                .traversal()
                .visitRegion(
                        bounds.getWorlds(),
                        command.getFrameAfter(),
                        permitted.getTerminals(),
                        new Barrier(UNHELD_SOURCE),
                        MIN_REGION_STEPS,
                        nodes::add)) {
            workspace.holdViolations.putWorld(permit, IntList.of());
            return false;
        }
        regionStepLimit = (int) (budget.getUsedSteps() - firstStep);
        return !nodes.contains(command.node1()) && !nodes.contains(command.node2());
    }

    /** {@code witness} violates the hold with the command's device open. */
    private @Nullable Solution extendWitness(Solution.Witness witness) {
        if (workspace.holdViolations.findWorld(permit) != null) {
            workspace.holdViolations.putWorld(permit, witness.activePoints());
        }
        List<Atom> absences = witness.literals().stream()
                .filter(literal -> !literal.isPositive() && !literal.atom().isConnection())
                .map(Literal::atom)
                .toList();
        if (absences.isEmpty()) {
            return null;
        }
        Frame frame = absences.getFirst().frame().withPosition(command.device(), false);
        DisjointPaths.Result result = routeSupply(witness, absences, frame);
        return switch (result) {
            case DisjointPaths.Routed(IntList points) -> {
                points.addAll(0, witness.activePoints());
                yield FormulaTree.evaluateWorld(claim.formula(), bounds, points, budget);
            }
            case DisjointPaths.CutVertex(int node) ->
                splitOnAtom(((Literal) frame.connects(node, command.node1())).atom());
            case null -> null;
        };
    }

    /** Routes a path through the command's device that makes one of {@code absences} true. All have the same frame. */
    private DisjointPaths.@Nullable Result routeSupply(Solution.Witness witness, List<Atom> absences, Frame frame) {
        GridModel model = claim.facts().getModel();
        ComponentGraph graph = new ComponentGraph(
                workspace, bounds.getWorlds().withValues(witness.activePoints(), true), frame, absences);
        IntSet targets = new IntArraySet();
        absences.forEach(atom -> targets.add(graph.findComponent(atom.start())));
        StationGraph stations = workspace.guide().getStationGraph();
        int permitStation = model.getNodeStation(absences.getFirst().start());
        char[] distances = workspace.getDistancesTo(permitStation);
        // A zone must also lack loads, which are always near.
        IntUnaryOperator supplyDistance = frame.view() == View.ISOLATION ? station -> 0 : stations::getSourceDistance;
        DisjointPaths.Result result = new DisjointPaths(graph, model, targets)
                .findPaths(command.getTerminals(), supplyDistance, station -> distances[station]);
        regionStepLimit = Math.min(MAX_REGION_STEPS, 4 * graph.getVisitedNodeCount());
        return result;
    }

    private @Nullable Solution splitOnAtom(Atom atom) {
        List<Step> steps = new ArrayList<>(List.of(new Step.AtomSplit(atom)));
        for (boolean isPositive : new boolean[] {false, true}) {
            Solution solution = workspace.solveFormula(
                    new Junction(true, List.of(claim.formula(), new Literal(atom, isPositive))), bounds, budget);
            if (!(solution instanceof Solution.Proof proof)) {
                return solution instanceof Solution.Witness ? solution : null;
            }
            steps.addAll(proof.steps());
        }
        return new Solution.Proof(steps);
    }
}
