package io.interlock.core.prover.search;

import io.interlock.core.kernel.logic.Traversal;
import io.interlock.core.kernel.network.NetworkState;
import java.util.function.Supplier;

/** What the searches on one state share. Not thread-safe. */
public final class Workspace {
    /** The visits of an {@link Exploration} in one step. They take as long as three of the kernel: see journal/step-cost.md. */
    public static final int VISITS_PER_STEP = 4;

    private static final int VISITS_PER_CHARGE = 4 * VISITS_PER_STEP;

    final ArrayPool pool = new ArrayPool();
    final IslandCache islands = new IslandCache();
    final HoldViolationCache holdViolations = new HoldViolationCache();
    final UndecidedPermitCache undecidedPermits = new UndecidedPermitCache();

    private final Traversal traversal;
    private final EarthIndex earthIndex;
    private final SearchGuide guide;
    private final WorkMeter meter;
    private FormulaSolver solver = FormulaSolver.SEARCHING;
    private int unchargedVisitCount;
    private boolean isPreliminary;

    public Workspace(NetworkState state, SearchGuide guide, WorkMeter meter) {
        this.guide = guide;
        this.meter = meter;

        traversal = new Traversal(state.getModel(), meter);
        earthIndex = new EarthIndex(state, guide);
    }

    public Traversal traversal() {
        return traversal;
    }

    public PathFinder pathFinder() {
        return new PathFinder(this);
    }

    public long getStepCount() {
        return meter.getStepCount();
    }

    WorkMeter getWorkMeter() {
        return meter;
    }

    boolean isSolverExhausted() {
        return getStepCount() > solver.getLastStep();
    }

    FormulaSolver getSolver() {
        return solver;
    }

    /** Runs {@code check} with {@code checkSolver} for its searches, and within {@code stepLimit}. */
    <T> T runWith(FormulaSolver checkSolver, long stepLimit, Supplier<T> check) {
        FormulaSolver outerSolver = solver;
        solver = checkSolver;
        try {
            return meter.runWithin(stepLimit, check);
        } finally {
            solver = outerSolver;
        }
    }

    /** Runs {@code check} ahead of the state thread, which checks the same command again if it passes. */
    public <T> T runPreliminaryCheck(Supplier<T> check) {
        isPreliminary = true;
        try {
            return check.get();
        } finally {
            isPreliminary = false;
        }
    }

    boolean isPreliminary() {
        return isPreliminary;
    }

    EarthIndex earthIndex() {
        return earthIndex;
    }

    SearchGuide guide() {
        return guide;
    }

    void addVisits(int count) {
        unchargedVisitCount += count;
        if (unchargedVisitCount >= VISITS_PER_CHARGE) {
            int stepCount = unchargedVisitCount / VISITS_PER_STEP;
            unchargedVisitCount = 0;
            meter.addSteps(stepCount);
        }
    }
}
