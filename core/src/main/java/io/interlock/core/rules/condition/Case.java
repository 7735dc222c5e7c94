package io.interlock.core.rules.condition;

import io.interlock.core.rules.condition.Formula.Fact;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A conjunction of facts, and what follows from it: connected terminals form a class that shares its features, and two
 * classes are separate if a fact says so or if one needs a feature that the other must not reach.
 */
final class Case {
    private final FactTable table;
    private final List<Fact> facts;
    private final int terminalCount;
    // Each is indexed by frame and terminal. Sets of terminals are bit masks.
    private final int[] connectedTerminals;
    private final int[] separateTerminals;
    private final int[] forbiddenFeatures;

    Case(FactTable table, List<Fact> facts) {
        this.table = table;
        this.facts = facts;
        terminalCount = table.getTerminalCount();
        connectedTerminals = new int[table.getFrameCount() * terminalCount];
        separateTerminals = new int[connectedTerminals.length];
        forbiddenFeatures = new int[connectedTerminals.length];
        for (int slot = 0; slot < connectedTerminals.length; slot++) {
            connectedTerminals[slot] = 1 << (slot % terminalCount);
        }
        for (Fact fact : facts) {
            if (fact.holds() && fact.isConnection()) {
                int members = getMembers(fact, fact.terminal()) | getMembers(fact, fact.otherTerminal());
                addBits(connectedTerminals, fact, members, members);
            }
        }
        for (Fact fact : facts) {
            if (!fact.holds() && fact.isConnection()) {
                separateClasses(fact, fact.otherTerminal());
            } else if (!fact.holds()) {
                addBits(forbiddenFeatures, fact, getMembers(fact, fact.terminal()), fact.features());
            }
        }
        for (Fact fact : facts) {
            for (int other = 0; other < terminalCount && fact.holds() && !fact.isConnection(); other++) {
                if ((fact.features() & ~(forbiddenFeatures[getSlot(fact, other)] | getForbiddenFeatures(fact))) == 0) {
                    separateClasses(fact, other);
                }
            }
        }
    }

    Case withFact(Fact fact) {
        List<Fact> extended = new ArrayList<>(facts);
        extended.add(fact);
        return new Case(table, extended);
    }

    /** Returns false if the facts contradict each other, or if one has no path that respects the others. */
    boolean isFeasible() {
        for (Fact fact : facts) {
            if (impliesFact(fact.negate())
                    || (fact.holds()
                            && table.getBound(narrowFact(fact), getForbiddenFeatures(fact), getSeparateTerminals(fact))
                                    == Condition.REFUTED)) {
                return false;
            }
        }
        return true;
    }

    boolean impliesFact(Fact fact) {
        if (fact.isConnection()) {
            int terminals = fact.holds() ? getMembers(fact, fact.terminal()) : getSeparateTerminals(fact);
            return (terminals & (1 << fact.otherTerminal())) != 0;
        }
        if (!fact.holds()) {
            return (fact.features() & ~getForbiddenFeatures(fact)) == 0;
        }
        for (Fact known : facts) {
            if (known.holds()
                    && !known.isConnection()
                    && known.frame() == fact.frame()
                    && getMembers(known, known.terminal()) == getMembers(fact, fact.terminal())
                    && (known.features() & ~getForbiddenFeatures(fact) & ~fact.features()) == 0) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the conjunction as a condition in which each path avoids what the other facts exclude. Connections come
     * first, because they may supply the features too.
     */
    Condition toCondition() {
        return Condition.allOf(facts.stream()
                .sorted(Comparator.comparing(Fact::holds).thenComparing(fact -> !fact.isConnection()))
                .map(fact -> fact.holds()
                        ? table.createAtom(narrowFact(fact), getForbiddenFeatures(fact), getSeparateTerminals(fact))
                        : Condition.not(table.createAtom(fact, 0, 0)))
                .toArray(Condition[]::new));
    }

    private Fact narrowFact(Fact fact) {
        return new Fact(
                fact.frame(),
                fact.terminal(),
                fact.otherTerminal(),
                fact.features() & ~getForbiddenFeatures(fact),
                true);
    }

    private void separateClasses(Fact fact, int otherTerminal) {
        addBits(separateTerminals, fact, getMembers(fact, fact.terminal()), getMembers(fact, otherTerminal));
        addBits(separateTerminals, fact, getMembers(fact, otherTerminal), getMembers(fact, fact.terminal()));
    }

    private void addBits(int[] masks, Fact fact, int terminals, int bits) {
        for (int remaining = terminals; remaining != 0; remaining &= remaining - 1) {
            masks[getSlot(fact, Integer.numberOfTrailingZeros(remaining))] |= bits;
        }
    }

    private int getMembers(Fact fact, int terminal) {
        return connectedTerminals[getSlot(fact, terminal)];
    }

    private int getForbiddenFeatures(Fact fact) {
        return forbiddenFeatures[getSlot(fact, fact.terminal())];
    }

    private int getSeparateTerminals(Fact fact) {
        return separateTerminals[getSlot(fact, fact.terminal())];
    }

    private int getSlot(Fact fact, int terminal) {
        return fact.frame() * terminalCount + terminal;
    }
}
