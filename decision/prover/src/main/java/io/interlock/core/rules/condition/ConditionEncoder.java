package io.interlock.core.rules.condition;

import io.interlock.core.rules.sat.Circuit;
import io.interlock.core.topology.Overlay;
import io.interlock.core.topology.search.ContractedGraph;
import io.interlock.core.topology.search.Subgraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Translates conditions into one circuit. Each view has its own subgraph, and all share the inputs for points. */
final class ConditionEncoder {
    private final Circuit circuit = new Circuit();
    private final Inputs inputs = new Inputs(circuit);
    private final List<Subgraph> subgraphs;
    private final Map<ContractedGraph, ReachabilityEncoder> encoders = new HashMap<>();
    private final Map<Reachability, Integer> atomLiterals = new HashMap<>();

    ConditionEncoder(List<Subgraph> subgraphs) {
        this.subgraphs = subgraphs;
        for (Subgraph subgraph : subgraphs) {
            encoders.put(subgraph.getGraph(), new ReachabilityEncoder(subgraph, circuit, inputs));
        }
    }

    Circuit getCircuit() {
        return circuit;
    }

    Inputs getInputs() {
        return inputs;
    }

    List<Subgraph> getSubgraphs() {
        return subgraphs;
    }

    /** The subgraphs must contain the {@link Terminals} of {@code condition}. */
    int encodeCondition(Condition condition) {
        return switch (condition) {
            case Negation negation -> Circuit.negate(encodeCondition(negation.operand()));
            case Junction junction -> encodeJunction(junction);
            case Reachability atom -> atomLiterals.computeIfAbsent(atom, this::encodeAtom);
        };
    }

    private int encodeJunction(Junction junction) {
        int deciding = junction.isConjunction() ? Circuit.FALSE : Circuit.TRUE;
        int literal = Circuit.negate(deciding);
        for (int index = 0; index < junction.operands().length && literal != deciding; index++) {
            int operand = encodeCondition(junction.operands()[index]);
            literal =
                    junction.isConjunction() ? circuit.createAnd(literal, operand) : circuit.createOr(literal, operand);
        }
        return literal;
    }

    private int encodeAtom(Reachability atom) {
        // An overlay that fixes most points usually decides the atom, which spares a search from each port.
        if (!atom.frame().overlay().getUnforcedBase().equals(Overlay.EMPTY)) {
            int bound = atom.computeBound();
            if (bound == Condition.SATISFIED || bound == Condition.REFUTED) {
                return bound == Condition.SATISFIED ? Circuit.TRUE : Circuit.FALSE;
            }
        }
        return Objects.requireNonNull(encoders.get(atom.frame().graph())).encodeAtom(atom);
    }
}
