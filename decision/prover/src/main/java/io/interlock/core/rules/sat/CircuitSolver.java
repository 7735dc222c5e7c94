package io.interlock.core.rules.sat;

import static io.interlock.core.rules.sat.Circuit.isNegated;
import static io.interlock.core.rules.sat.Circuit.negate;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** Finds inputs that make literals of a {@link Circuit} true. Only the gates that they depend on become clauses. */
public final class CircuitSolver {
    /** The cost of translating or justifying a gate, relative to the visit of a clause. */
    private static final int WORK_PER_GATE = 8;

    private final Circuit circuit;
    private final IntConsumer workCounter;
    private final ClauseSolver solver;
    /** Maps the positive literals of the circuit to those of {@link #solver}. */
    private final Int2IntOpenHashMap solverLiterals = new Int2IntOpenHashMap();

    /** {@code workCounter} receives the work done, in visits of a clause, and may throw to end the search. */
    public CircuitSolver(Circuit circuit, IntConsumer workCounter) {
        this.circuit = circuit;
        this.workCounter = workCounter;
        solver = new ClauseSolver(workCounter);
        solverLiterals.put(Circuit.FALSE, solver.addVariable(0));
        requireLiteral(Circuit.TRUE);
    }

    /** Adds {@code literal} to those that a solution must make true. */
    public void requireLiteral(int literal) {
        IntArrayList stack = IntArrayList.of(literal);
        while (!stack.isEmpty()) {
            int top = stack.topInt();
            if (isTranslated(top)) {
                stack.popInt();
            } else if (!circuit.isGate(top)) {
                // Deciding the inputs first, as false, gives solutions with few true inputs.
                solverLiterals.put(top & ~1, solver.addVariable(Double.MIN_NORMAL));
            } else if (isTranslated(circuit.getOperand(top, 0)) && isTranslated(circuit.getOperand(top, 1))) {
                translateGate(top & ~1);
            } else {
                stack.push(circuit.getOperand(top, 0));
                stack.push(circuit.getOperand(top, 1));
            }
        }
        solver.addClause(getSolverLiteral(literal));
    }

    public boolean findSolution() {
        return solver.findSolution();
    }

    /** Returns input literals of the last solution that make {@code literal} true whatever the other inputs are. */
    public IntSet justifyLiteral(int literal) {
        IntSet inputs = new IntLinkedOpenHashSet();
        BitSet justified = new BitSet();
        IntArrayList stack = IntArrayList.of(literal);
        while (!stack.isEmpty()) {
            int top = stack.popInt();
            if (top == Circuit.TRUE || justified.get(top)) {
                continue;
            }
            workCounter.accept(WORK_PER_GATE);
            justified.set(top);
            int first = circuit.getOperand(top, 0);
            int second = circuit.getOperand(top, 1);
            if (!circuit.isGate(top)) {
                inputs.add(top);
            } else if (isNegated(top)) {
                boolean usesSecond = justified.get(negate(second)) || solver.isTrue(getSolverLiteral(first));
                stack.push(negate(usesSecond ? second : first));
            } else {
                stack.push(second);
                stack.push(first);
            }
        }
        return inputs;
    }

    private void translateGate(int gate) {
        workCounter.accept(WORK_PER_GATE);
        int first = getSolverLiteral(circuit.getOperand(gate, 0));
        int second = getSolverLiteral(circuit.getOperand(gate, 1));
        int output = solver.addVariable(0);
        solverLiterals.put(gate, output);
        solver.addClause(negate(output), first);
        solver.addClause(negate(output), second);
        solver.addClause(output, negate(first), negate(second));
    }

    private boolean isTranslated(int literal) {
        return solverLiterals.containsKey(literal & ~1);
    }

    private int getSolverLiteral(int literal) {
        return solverLiterals.get(literal & ~1) | (literal & 1);
    }
}
