package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.WorldSet;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for positions of the permitted devices in which a formula holds for every value of the unknown readings. Such
 * positions also satisfy it for the values that have refuted other positions, so those values select the next candidate.
 * It splits on a device in which two candidates differ, and is therefore complete unless it reaches a limit.
 */
final class PositionSearch {
    private static final int MAX_WITNESS_SEARCH_COUNT = 64;

    private final Facts facts;
    private final Function<WorldSet, Solution> solveFormula;
    private final Function<IntList, Solution> proveForPositions;
    private int witnessSearchCount;

    PositionSearch(
            Facts facts, Function<WorldSet, Solution> solveFormula, Function<IntList, Solution> proveForPositions) {
        this.facts = facts;
        this.solveFormula = solveFormula;
        this.proveForPositions = proveForPositions;
    }

    /** Returns a witness with such positions, which is {@code first} if that has them, or null if it finds none. */
    Solution.@Nullable Witness findIndependentWitness(Solution.Witness first) {
        return searchCase(new WorldSet(facts), IntList.of(), first);
    }

    /** {@code worlds} fix the positions of some devices, of which {@code closedDevices} are closed, and contain {@code candidate}. */
    private Solution.@Nullable Witness searchCase(WorldSet worlds, IntList closedDevices, Solution.Witness candidate) {
        Solution result = proveForPositions.apply(candidate.activePoints());
        if (!(result instanceof Solution.Witness safe)) {
            return result instanceof Solution.Proof ? candidate : null;
        }
        IntList activePoints =
                joinPoints(closedDevices, safe.activePoints().intStream().filter(this::isUnknown));
        Solution.Witness next = findWitness(worlds.withValues(activePoints, true), activePoints);
        if (next == null) {
            return null;
        }
        OptionalInt device = joinPoints(
                        next.activePoints(), candidate.activePoints().intStream())
                .intStream()
                .filter(point -> !isUnknown(point)
                        && next.activePoints().contains(point)
                                != candidate.activePoints().contains(point))
                .findFirst();
        if (device.isEmpty()) {
            return null;
        }
        Solution.Witness found = searchCaseOf(next, device.getAsInt(), worlds, closedDevices);
        return found != null ? found : searchCaseOf(candidate, device.getAsInt(), worlds, closedDevices);
    }

    /** Searches the case in which {@code device} has its position in {@code candidate}. */
    private Solution.@Nullable Witness searchCaseOf(
            Solution.Witness candidate, int device, WorldSet worlds, IntList closedDevices) {
        boolean isClosed = candidate.activePoints().contains(device);
        return searchCase(
                worlds.withValues(IntList.of(device), isClosed),
                isClosed ? joinPoints(closedDevices, IntStream.of(device)) : closedDevices,
                candidate);
    }

    /** Returns a witness in which no unknown point is active but those of {@code activePoints}, which {@code worlds} fix. */
    private Solution.@Nullable Witness findWitness(WorldSet worlds, IntList activePoints) {
        if (++witnessSearchCount > MAX_WITNESS_SEARCH_COUNT
                || !(solveFormula.apply(worlds) instanceof Solution.Witness witness)) {
            return null;
        }
        IntList furtherPoints = new IntArrayList(witness.activePoints());
        furtherPoints.removeIf(point -> !isUnknown(point) || activePoints.contains(point));
        return furtherPoints.isEmpty()
                ? new Solution.Witness(
                        joinPoints(witness.activePoints(), activePoints.intStream()),
                        witness.literals(),
                        witness.elements())
                : findWitness(worlds.withValues(furtherPoints, false), activePoints);
    }

    private boolean isUnknown(int point) {
        return (facts.getStatus(point) & Status.UNKNOWN) != 0;
    }

    private static IntList joinPoints(IntList points, IntStream otherPoints) {
        return IntArrayList.toList(
                IntStream.concat(points.intStream(), otherPoints).distinct());
    }
}
