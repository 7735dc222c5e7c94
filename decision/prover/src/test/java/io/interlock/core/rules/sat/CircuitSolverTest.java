package io.interlock.core.rules.sat;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CircuitSolverTest {
    private static final int INPUT_COUNT = 10;
    private static final BigInteger ALL_ROWS =
            BigInteger.ONE.shiftLeft(1 << INPUT_COUNT).subtract(BigInteger.ONE);

    private final Circuit circuit = new Circuit();
    private final SplittableRandom random = new SplittableRandom(1);

    /** A literal with one bit for each assignment of the inputs. */
    private record Signal(int literal, BigInteger truthTable) {
        Signal negate() {
            return new Signal(Circuit.negate(literal), truthTable.xor(ALL_ROWS));
        }
    }

    @Test
    void agreesWithTruthTablesWhileRequirementsAreAdded() {
        List<Signal> inputs =
                IntStream.range(0, INPUT_COUNT).mapToObj(this::createInput).toList();
        for (int round = 0; round < 500; round++) {
            CircuitSolver solver = new CircuitSolver(circuit, work -> {});
            List<Signal> signals = new ArrayList<>(inputs);
            Signal required = new Signal(Circuit.TRUE, ALL_ROWS);
            while (solver.findSolution()) {
                assertJustified(solver, inputs, required);
                signals.add(createAnd(drawSignal(signals), drawSignal(signals)));
                Signal clause = createAnd(drawSignal(inputs), createAnd(drawSignal(inputs), drawSignal(signals)))
                        .negate();
                solver.requireLiteral(clause.literal());
                required = createAnd(required, clause);
                solver.requireLiteral(required.literal());
            }
            assertThat(required.truthTable()).isZero();
        }
    }

    @Test
    void decidesPigeonholeFormulasThatNeedRestarts() {
        assertThat(canAssignDistinctValues(7, 7)).isTrue();
        assertThat(canAssignDistinctValues(8, 7)).isFalse();
    }

    private boolean canAssignDistinctValues(int variableCount, int valueCount) {
        CircuitSolver solver = new CircuitSolver(circuit, work -> {});
        int[] usedValues = new int[valueCount];
        for (int variable = 0; variable < variableCount; variable++) {
            int[] choices =
                    IntStream.generate(circuit::createInput).limit(valueCount).toArray();
            solver.requireLiteral(circuit.createOr(choices));
            for (int value = 0; value < valueCount; value++) {
                solver.requireLiteral(Circuit.negate(circuit.createAnd(choices[value], usedValues[value])));
                usedValues[value] = circuit.createOr(usedValues[value], choices[value]);
            }
        }
        return solver.findSolution();
    }

    private static void assertJustified(CircuitSolver solver, List<Signal> inputs, Signal required) {
        BigInteger rows = ALL_ROWS;
        for (int literal : solver.justifyLiteral(required.literal()).toIntArray()) {
            Signal input = inputs.get(literal / 2 - 1);
            rows = rows.and((Circuit.isNegated(literal) ? input.negate() : input).truthTable());
        }
        assertThat(rows).isNotZero();
        assertThat(rows.andNot(required.truthTable())).isZero();
    }

    private Signal createInput(int index) {
        BigInteger truthTable = BigInteger.ZERO;
        for (int row = 0; row < 1 << INPUT_COUNT; row++) {
            truthTable = (row & (1 << index)) == 0 ? truthTable : truthTable.setBit(row);
        }
        return new Signal(circuit.createInput(), truthTable);
    }

    private Signal createAnd(Signal first, Signal second) {
        return new Signal(
                circuit.createAnd(first.literal(), second.literal()),
                first.truthTable().and(second.truthTable()));
    }

    private Signal drawSignal(List<Signal> signals) {
        Signal signal = signals.get(random.nextInt(signals.size()));
        return random.nextBoolean() ? signal : signal.negate();
    }
}
