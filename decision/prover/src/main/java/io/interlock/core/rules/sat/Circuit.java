package io.interlock.core.rules.sat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * An and-inverter graph with constant folding, in which equal gates are shared. A <em>literal</em> is twice the index of
 * an input or gate, plus one if it is negated.
 */
public final class Circuit {
    public static final int FALSE = 0;
    public static final int TRUE = 1;

    /** The two operands of each gate. Both are {@link #FALSE} for an input and for the constant at index 0. */
    private final IntArrayList operands = IntArrayList.of(FALSE, FALSE);

    private final Long2IntOpenHashMap gatesByOperands = new Long2IntOpenHashMap();

    public static int negate(int literal) {
        return literal ^ 1;
    }

    public static boolean isNegated(int literal) {
        return (literal & 1) != 0;
    }

    public int createInput() {
        return appendGate(FALSE, FALSE);
    }

    public int createAnd(int first, int second) {
        int lower = Math.min(first, second);
        int higher = Math.max(first, second);
        if (lower == FALSE || lower == negate(higher)) {
            return FALSE;
        }
        if (lower == TRUE || lower == higher) {
            return higher;
        }
        int existing = gatesByOperands.putIfAbsent(((long) lower << Integer.SIZE) | higher, operands.size());
        return existing == FALSE ? appendGate(lower, higher) : existing;
    }

    public int createOr(int first, int second) {
        return negate(createAnd(negate(first), negate(second)));
    }

    /** Builds a balanced tree, so that disjunctions that differ in few of {@code literals} share most gates. */
    public int createOr(int[] literals) {
        return literals.length == 0 ? FALSE : createOrOfRange(literals, 0, literals.length);
    }

    boolean isGate(int literal) {
        return getOperand(literal, 0) != FALSE;
    }

    /** Returns operand 0 or 1 of the gate of {@code literal}. */
    int getOperand(int literal, int index) {
        return operands.getInt((literal & ~1) + index);
    }

    private int createOrOfRange(int[] literals, int fromIndex, int toIndex) {
        int middle = (fromIndex + toIndex) >>> 1;
        return middle == fromIndex
                ? literals[fromIndex]
                : createOr(createOrOfRange(literals, fromIndex, middle), createOrOfRange(literals, middle, toIndex));
    }

    private int appendGate(int first, int second) {
        operands.add(first);
        operands.add(second);
        return operands.size() - 2;
    }
}
