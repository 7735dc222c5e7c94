package io.interlock.core.rules.sat;

import static io.interlock.core.rules.sat.Circuit.negate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Conflict-driven clause learning, after Eén and Sörensson, "An Extensible SAT-solver" (2003). It departs from the paper
 * by never deleting a learned clause, because the caller limits the work, and by using no random decisions, because
 * all replicas must get the same result. A literal is twice its variable, plus one if it is negated.
 */
final class ClauseSolver {
    private static final int NO_CLAUSE = 0;
    // The words of a clause: its length, the next clause in the watch list of each watched literal, and its literals.
    private static final int NEXT = 1;
    private static final int LITERALS = 3;
    private static final int CONFLICTS_PER_RESTART = 100;

    private final IntConsumer workCounter;
    private final VariableOrder order = new VariableOrder();
    private final IntArrayList levelStarts = new IntArrayList();
    private final IntArrayList newClause = new IntArrayList();
    private int[] words = new int[1024];
    private int wordCount = 1;
    // Indexed by literal.
    private boolean[] trueLiterals = new boolean[0];
    private int[] watchLists = new int[0];
    // Indexed by variable.
    private int[] levels = new int[0];
    private int[] reasons = new int[0];
    private int[] lastConflicts = new int[0];

    private int[] trail = new int[0];
    private int trailLength;
    private int propagatedCount;
    private int variableCount;
    private int conflictCount;
    private boolean isUnsatisfiable;

    /** {@code workCounter} receives the number of visited clauses, and may throw to end the search. */
    ClauseSolver(IntConsumer workCounter) {
        this.workCounter = workCounter;
    }

    /** Returns the positive literal of a new variable. Until a conflict, the highest {@code priority} is decided first. */
    int addVariable(double priority) {
        if (variableCount == levels.length) {
            int capacity = Math.max(64, 4 * variableCount);
            trueLiterals = Arrays.copyOf(trueLiterals, 2 * capacity);
            watchLists = Arrays.copyOf(watchLists, 2 * capacity);
            levels = Arrays.copyOf(levels, capacity);
            reasons = Arrays.copyOf(reasons, capacity);
            lastConflicts = Arrays.copyOf(lastConflicts, capacity);
            trail = Arrays.copyOf(trail, capacity);
        }
        order.addVariable(variableCount, priority);
        return 2 * variableCount++;
    }

    /** Requires one of {@code literals}, and discards the last solution. */
    void addClause(int... literals) {
        backtrackTo(0);
        newClause.clear();
        for (int literal : literals) {
            if (isTrue(literal)) {
                return;
            }
            if (!isTrue(negate(literal)) && !newClause.contains(literal)) {
                newClause.add(literal);
            }
        }
        if (newClause.isEmpty()) {
            isUnsatisfiable = true;
        } else if (newClause.size() == 1) {
            assignLiteral(newClause.getInt(0), NO_CLAUSE);
        } else {
            storeNewClause();
        }
    }

    boolean isTrue(int literal) {
        return trueLiterals[literal];
    }

    /** Returns whether the clauses have a solution, which {@link #isTrue} then reports. Decisions try false first. */
    boolean findSolution() {
        while (!isUnsatisfiable) {
            int conflict = NO_CLAUSE;
            while (conflict == NO_CLAUSE && propagatedCount < trailLength) {
                conflict = propagateFalseLiteral(negate(trail[propagatedCount++]));
            }
            if (conflict == NO_CLAUSE) {
                if (trailLength == variableCount) {
                    return true;
                }
                decideVariable();
            } else if (levelStarts.isEmpty()) {
                isUnsatisfiable = true;
            } else {
                learnClause(conflict);
            }
        }
        return false;
    }

    private void decideVariable() {
        int literal;
        do {
            literal = 2 * order.removeMostActive();
        } while (isTrue(literal) || isTrue(negate(literal)));
        levelStarts.add(trailLength);
        assignLiteral(negate(literal), NO_CLAUSE);
    }

    /** Visits the clauses that watch {@code literal}, and returns one that is false, or {@link #NO_CLAUSE}. */
    private int propagateFalseLiteral(int literal) {
        int conflict = NO_CLAUSE;
        int visitCount = 0;
        int clause = watchLists[literal];
        watchLists[literal] = NO_CLAUSE;
        while (clause != NO_CLAUSE) {
            int watch = words[clause + LITERALS] == literal ? 0 : 1;
            int nextClause = words[clause + NEXT + watch];
            int other = words[clause + LITERALS + 1 - watch];
            if (conflict == NO_CLAUSE && !isTrue(other) && !replaceWatch(clause, watch)) {
                if (isTrue(negate(other))) {
                    conflict = clause;
                } else {
                    assignLiteral(other, clause);
                }
            }
            linkWatch(clause, watch);
            clause = nextClause;
            visitCount++;
        }
        workCounter.accept(visitCount);
        return conflict;
    }

    private boolean replaceWatch(int clause, int watch) {
        int start = clause + LITERALS;
        for (int index = start + 2; index < start + words[clause]; index++) {
            if (!isTrue(negate(words[index]))) {
                IntArrays.swap(words, index, start + watch);
                return true;
            }
        }
        return false;
    }

    private void linkWatch(int clause, int watch) {
        int literal = words[clause + LITERALS + watch];
        words[clause + NEXT + watch] = watchLists[literal];
        watchLists[literal] = clause;
    }

    private void learnClause(int conflict) {
        conflictCount++;
        resolveToImplicationPoint(conflict);
        int[] literals = newClause.elements();
        int length = 1;
        for (int index = 1; index < newClause.size(); index++) {
            if (!isRedundant(literals[index] / 2)) {
                literals[length++] = literals[index];
                if (levels[literals[index] / 2] > levels[literals[1] / 2]) {
                    IntArrays.swap(literals, 1, length - 1);
                }
            }
        }
        newClause.size(length);
        backtrackTo(length == 1 ? 0 : levels[literals[1] / 2]);
        assignLiteral(literals[0], length == 1 ? NO_CLAUSE : storeNewClause());
        order.decayActivities();
        if (conflictCount % CONFLICTS_PER_RESTART == 0) {
            backtrackTo(0);
        }
    }

    /** Derives a clause whose first literal is the only one of the current level. */
    private void resolveToImplicationPoint(int conflict) {
        newClause.size(1);
        int unresolvedCount = 0;
        int trailIndex = trailLength;
        int clause = conflict;
        do {
            for (int index = clause + LITERALS; index < clause + LITERALS + words[clause]; index++) {
                int variable = words[index] / 2;
                if (!isCoveredByConflict(variable)) {
                    lastConflicts[variable] = conflictCount;
                    order.increaseActivity(variable);
                    if (levels[variable] == levelStarts.size()) {
                        unresolvedCount++;
                    } else {
                        newClause.add(words[index]);
                    }
                }
            }
            do {
                trailIndex--;
            } while (lastConflicts[trail[trailIndex] / 2] != conflictCount);
            clause = reasons[trail[trailIndex] / 2];
        } while (--unresolvedCount > 0);
        newClause.set(0, negate(trail[trailIndex]));
    }

    private boolean isRedundant(int variable) {
        int reason = reasons[variable];
        for (int index = reason + LITERALS; index < reason + LITERALS + words[reason]; index++) {
            if (!isCoveredByConflict(words[index] / 2)) {
                return false;
            }
        }
        return reason != NO_CLAUSE;
    }

    private boolean isCoveredByConflict(int variable) {
        return lastConflicts[variable] == conflictCount || levels[variable] == 0;
    }

    private int storeNewClause() {
        int clause = wordCount;
        wordCount += LITERALS + newClause.size();
        words = IntArrays.grow(words, wordCount);
        words[clause] = newClause.size();
        newClause.getElements(0, words, clause + LITERALS, newClause.size());
        linkWatch(clause, 0);
        linkWatch(clause, 1);
        return clause;
    }

    private void assignLiteral(int literal, int reason) {
        trueLiterals[literal] = true;
        levels[literal / 2] = levelStarts.size();
        reasons[literal / 2] = reason;
        trail[trailLength++] = literal;
    }

    private void backtrackTo(int level) {
        if (level < levelStarts.size()) {
            while (trailLength > levelStarts.getInt(level)) {
                int literal = trail[--trailLength];
                trueLiterals[literal] = false;
                order.insertVariable(literal / 2);
            }
            propagatedCount = trailLength;
            levelStarts.size(level);
        }
    }
}
