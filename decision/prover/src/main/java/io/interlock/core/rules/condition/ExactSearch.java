package io.interlock.core.rules.condition;

import io.interlock.core.rules.sat.Circuit;
import io.interlock.core.rules.sat.CircuitSolver;
import io.interlock.core.topology.search.Subgraph;
import io.interlock.core.topology.search.WhatIf;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides a condition by abstraction refinement. The surroundings of its terminals become a circuit, in which any path
 * through the rest of the grid is a free input. Every world is a solution, so a circuit without one refutes the
 * condition at a cost that does not depend on the size of the grid. A solution counts only once the {@link Router} has
 * made it a world that satisfies the condition. If that fails, the circuit is extended where it failed.
 */
final class ExactSearch {

    /** Limits the recursion depth of the {@link ReachabilityEncoder}. */
    private static final int MAX_VERTEX_COUNT = 1_500;

    private static final int MAX_PART_SIZE = 4 * MAX_VERTEX_COUNT;
    private static final int CLAUSE_VISITS_PER_STEP = 4;

    private final WhatIf whatIf;
    private final int initialPartSize;
    private final BiPredicate<Condition, Witness> isSatisfied;
    /** Kept for the next condition, because those of one rule usually have the same surroundings. */
    private @Nullable Abstraction abstraction;

    private int uncountedVisits;

    private static final class Abstraction {
        final ConditionEncoder encoder;
        final Router router;
        /** What failed routes have shown about the inputs. */
        int lemmas = Circuit.TRUE;

        Abstraction(WhatIf whatIf, List<Subgraph> subgraphs) {
            encoder = new ConditionEncoder(subgraphs);
            router = new Router(whatIf, encoder);
        }
    }

    /** {@code initialPartSize} is the size up to which a {@link Subgraph} includes a part before any refinement. */
    ExactSearch(WhatIf whatIf, int initialPartSize, BiPredicate<Condition, Witness> isSatisfied) {
        this.initialPartSize = initialPartSize;
        this.whatIf = whatIf;
        this.isSatisfied = isSatisfied;
    }

    /** As {@link WitnessSearch#findWitness(Condition, List)}. The caller limits the steps. */
    @Nullable
    Witness findWitness(Condition condition, List<Condition> sideConditions) {
        Condition required = condition;
        Terminals terminals = new Terminals();
        terminals.addCondition(condition);
        int maxPartSize = initialPartSize;
        CircuitSolver solver = null;
        while (true) {
            if (abstraction == null || !terminals.areContainedIn(abstraction.encoder.getSubgraphs())) {
                List<Subgraph> subgraphs = terminals.createSubgraphs(maxPartSize);
                if (maxPartSize > MAX_PART_SIZE
                        || subgraphs.stream().anyMatch(subgraph -> subgraph.getVertexCount() > MAX_VERTEX_COUNT)) {
                    return Witness.UNPROVEN;
                }
                abstraction = new Abstraction(whatIf, subgraphs);
                solver = null;
            }
            Circuit circuit = abstraction.encoder.getCircuit();
            solver = solver == null ? new CircuitSolver(circuit, this::countClauseVisits) : solver;
            int output = abstraction.encoder.encodeCondition(required);
            solver.requireLiteral(circuit.createAnd(output, abstraction.lemmas));
            Witness world = findRoutableWorld(abstraction, solver, output);
            if (world == null) {
                return null;
            }
            if (!isSatisfied.test(required, world)) {
                if (!abstraction.router.refineTerminals(terminals)) {
                    maxPartSize = 2 * maxPartSize;
                }
                abstraction = null;
                continue;
            }
            Condition violated = sideConditions.stream()
                    .filter(sideCondition -> !isSatisfied.test(sideCondition, world))
                    .findFirst()
                    .orElse(null);
            if (violated == null) {
                return world;
            }
            required = Condition.allOf(required, violated);
            terminals.addCondition(violated);
        }
    }

    private static @Nullable Witness findRoutableWorld(Abstraction abstraction, CircuitSolver solver, int output) {
        while (solver.findSolution()) {
            int lemma = abstraction.router.routeSeparately(solver.justifyLiteral(output));
            if (lemma == Circuit.TRUE) {
                return abstraction.router.combineRoutes();
            }
            abstraction.lemmas = abstraction.encoder.getCircuit().createAnd(abstraction.lemmas, lemma);
            solver.requireLiteral(lemma);
        }
        return null;
    }

    private void countClauseVisits(int visitCount) {
        int total = uncountedVisits + visitCount;
        uncountedVisits = total % CLAUSE_VISITS_PER_STEP;
        whatIf.getPathSearch().countSteps(total / CLAUSE_VISITS_PER_STEP);
    }
}
