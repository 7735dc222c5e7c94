package io.interlock.core.explain;

import static io.interlock.core.kernel.logic.Formula.not;

import io.interlock.core.api.Certainty;
import io.interlock.core.kernel.logic.Formula;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.prover.search.ProofSearch;
import io.interlock.core.prover.search.Solution;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The uncertain points that decide a violation.
 *
 * @param activePoints a world in which the violation occurs: its uncertain points that are closed or live
 * @param isUndecided whether no such world was found, so that the violation is only not refuted
 */
record Dependency(
        Certainty certainty, boolean dependsOnUnknown, IntList points, IntList activePoints, boolean isUndecided) {
    /**
     * A violation is certain if no world avoids it. It depends on an unknown reading if, with the outstanding commands
     * as in its witness, some value of the unknown readings avoids it.
     */
    static Dependency analyzeViolation(
            Formula violation, Solution solution, Facts facts, ProofSearch search, boolean holdsForAllUnknowns) {
        if (!(solution instanceof Solution.Witness witness)) {
            return new Dependency(Certainty.POSSIBLE, !holdsForAllUnknowns, IntList.of(), IntList.of(), true);
        }
        IntList activePoints = witness.activePoints();
        // Most violations that need an unknown point to be active end without those points, which takes no search to
        // see.
        IntList permitted = new IntArrayList(activePoints);
        permitted.removeIf(point -> (facts.getStatus(point) & Status.UNKNOWN) != 0);
        if (!holdsForAllUnknowns
                && permitted.size() < activePoints.size()
                && search.isFalseInWorld(violation, facts, permitted)) {
            return new Dependency(Certainty.POSSIBLE, true, activePoints, activePoints, false);
        }
        Solution safeWorld = search.solveBriefly(not(violation), facts);
        if (safeWorld instanceof Solution.Proof) {
            return new Dependency(Certainty.CERTAIN, false, IntList.of(), IntList.of(), false);
        }
        Solution safeReadings =
                holdsForAllUnknowns ? safeWorld : search.proveForPositions(violation, facts, activePoints);
        boolean dependsOnUnknown = !holdsForAllUnknowns && !(safeReadings instanceof Solution.Proof);
        IntList points = new IntArrayList(activePoints);
        if ((dependsOnUnknown ? safeReadings : safeWorld) instanceof Solution.Witness safe) {
            points.addAll(safe.activePoints());
        }
        points.removeIf(point -> !dependsOnUnknown && (facts.getStatus(point) & Status.PERMITS) == 0);
        return new Dependency(Certainty.POSSIBLE, dependsOnUnknown, points, activePoints, false);
    }

    /** Returns the dependency of a violation that also needs the uncertain {@code devices} to be open. */
    Dependency addOpenings(IntList devices, Facts facts) {
        if (devices.isEmpty()) {
            return this;
        }
        IntList allPoints = new IntArrayList(points);
        allPoints.addAll(devices);
        boolean isUnknown = devices.intStream().anyMatch(device -> facts.hasAnyFlag(device, Status.UNKNOWN));
        return new Dependency(Certainty.POSSIBLE, dependsOnUnknown || isUnknown, allPoints, activePoints, isUndecided);
    }
}
