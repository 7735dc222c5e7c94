package io.interlock.core.explain;

import static io.interlock.core.kernel.logic.Formula.not;

import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.Prover;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.Truth;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.prover.search.PathFinder;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.Solution;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** An adversarial prover. For a false claim it offers a proof that is valid except for one kind of step. */
final class ProofForger implements Prover {
    private final TopologyState state;
    private final SplittableRandom random;
    private final ProofSearch search;
    private int forgeryCount;

    ProofForger(TopologyState state, ProofSearch search, SplittableRandom random) {
        this.state = state;
        this.search = search;
        this.random = random;
    }

    int getForgeryCount() {
        return forgeryCount;
    }

    @Override
    public boolean endsSearch(Claim conflict) {
        return false;
    }

    @Override
    public List<Step> findProof(Claim claim) {
        List<Step> proof = search.findProof(claim);
        if (!(search.getSolution(claim) instanceof Solution.Witness witness)
                || witness.literals().isEmpty()) {
            return proof;
        }
        forgeryCount++;
        List<Step> steps = new ArrayList<>();
        boolean selectsPermits =
                claim.kind() == Claim.Kind.INDEPENDENT_OF_UNKNOWNS || claim.kind() == Claim.Kind.ALREADY_VIOLATED;
        switch (random.nextInt(6)) {
            case 0 -> {
                // A valid proof for only some worlds.
                if (!selectsPermits
                        && search.proveForPositions(not(claim.formula()), claim.facts(), IntList.of())
                                instanceof Solution.Proof partial) {
                    steps.addAll(partial.steps()
                            .subList(random.nextInt(2), partial.steps().size()));
                }
            }
            case 1 -> {
                // A valid proof for another value of one point, offered for both cases of a split on it.
                int point = selectPoint(witness);
                if (search.solveBriefly(claim.formula(), claim.facts().withStatus(point, random.nextInt(2)))
                        instanceof Solution.Proof partial) {
                    steps.add(random.nextBoolean() ? new Step.PointSplit(point) : new Step.UnknownValues(IntSet.of()));
                    steps.addAll(partial.steps());
                    steps.addAll(partial.steps());
                }
            }
            default -> {
                addValidSteps(claim.formula(), new WorldSet(claim.facts()), steps);
                addCase(witness, claim, steps, random.nextInt(3));
            }
        }
        return steps;
    }

    /** Adds all enumerations, and all paths and cuts that hold, so that little is missing for a contradiction. */
    private void addValidSteps(Formula formula, WorldSet worlds, List<Step> steps) {
        switch (formula) {
            case Formula.Literal(Atom atom, boolean isPositive) -> {
                PathFinder.Result path = state.getWorkspace()
                        .pathFinder()
                        .findPath(worlds, atom, isPositive ? Truth.UNCERTAIN : Truth.TRUE, Long.MAX_VALUE);
                if (path.isFound() != isPositive) {
                    steps.add(isPositive ? new Step.Cut(atom, false) : new Step.Path(atom, path.edges()));
                }
            }
            case Formula.Junction junction ->
                junction.operands().forEach(operand -> addValidSteps(operand, worlds, steps));
            case Formula.Deferred deferred -> addValidSteps(deferred.getFormula(), worlds, steps);
            case Formula.Quantifier quantifier -> {
                if (random.nextBoolean()) {
                    int nodeCount = state.getModel().getNodes().size();
                    steps.add(new Step.Instances(
                            quantifier.domain(),
                            IntArrayList.toList(random.ints(random.nextInt(nodeCount), 0, nodeCount))));
                }
                if (random.nextInt(4) > 0) {
                    steps.add(new Step.Enumeration(quantifier.domain(), random.nextBoolean()));
                }
            }
        }
    }

    private void addCase(Solution.Witness witness, Claim claim, List<Step> steps, int splitDepth) {
        if (splitDepth > 0) {
            steps.add(
                    switch (random.nextInt(3)) {
                        case 0 -> new Step.PointSplit(selectPoint(witness));
                        case 1 ->
                            new Step.AtomSplit(witness.literals()
                                    .get(random.nextInt(witness.literals().size()))
                                    .atom());
                        default -> new Step.DisjunctionSplit(IntArrayList.toList(random.ints(random.nextInt(3), 0, 2)));
                    });
            for (int index = 0; index < 2; index++) {
                addCase(witness, claim, steps, splitDepth - 1);
            }
            return;
        }
        // Every literal of the witness is true in one world, so no step against it is valid in all cases.
        Formula.Literal literal =
                witness.literals().get(random.nextInt(witness.literals().size()));
        Atom atom = literal.atom();
        Step.Cut cut = new Step.Cut(atom, random.nextBoolean());
        switch (random.nextInt(8)) {
            case 0 -> steps.add(new Step.Contradiction());
            case 1, 2 -> steps.add(new Step.BlockedPath(cut));
            case 3 ->
                steps.add(new Step.BlockedPath(new Step.Cut(
                        atom.withStart(
                                atom.frame().withView(View.values()[random.nextInt(View.values().length)]),
                                random.nextBoolean() ? atom.start() : random.nextInt(-1, 15)),
                        false)));
            default ->
                steps.addAll(List.of(
                        literal.isPositive() ? cut : forgePath(atom, new WorldSet(claim.facts())),
                        new Step.Contradiction()));
        }
    }

    /** Returns a path that is only possible, starts elsewhere, or ends early. */
    private Step forgePath(Atom atom, WorldSet worlds) {
        Atom searched = random.nextBoolean()
                ? atom
                : new Atom(
                        atom.frame(),
                        random.nextInt(state.getModel().getNodes().size()),
                        atom.features(),
                        atom.target(),
                        atom.ignoredNodes());
        IntList edges = state.getWorkspace()
                .pathFinder()
                .findPath(worlds, searched, Truth.UNCERTAIN, Long.MAX_VALUE)
                .edges();
        return new Step.Path(atom, random.nextInt(4) == 0 ? edges.subList(0, edges.size() / 2) : edges);
    }

    private int selectPoint(Solution.Witness witness) {
        return witness.activePoints().isEmpty() || random.nextBoolean()
                ? random.nextInt(state.getModel().getPoints().size())
                : witness.activePoints().getInt(0);
    }
}
