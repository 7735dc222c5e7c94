package io.interlock.benchmarks.trace;

import com.sun.management.ThreadMXBean;
import io.interlock.benchmarks.check.Grids;
import io.interlock.core.api.Reason;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.Verdict;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.prover.topology.TopologyState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/** The work, CPU time and allocation of the requests in one replay of a {@link Trace}, from prepared indexes and no cached proof. */
record TraceReplay(long[] stepCounts, long[] cpuTimesNs, long allocatedBytes, int permittedCount, int undecidedCount) {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    static TraceReplay replayTrace(Trace trace) {
        TopologyState state = Grids.createNormalState(trace.model());
        CommandEvaluator evaluator = new CommandEvaluator(state, RuleModes.DEFAULTS, point -> 100);
        TripNotes notes = new TripNotes(state);
        LongList stepCounts = new LongArrayList();
        LongList cpuTimesNs = new LongArrayList();
        long allocatedBytes = 0;
        int permittedCount = 0;
        int undecidedCount = 0;
        for (Trace.Event event : trace.events()) {
            switch (event) {
                case Trace.Change change -> {
                    change.action().accept(state);
                    notes.applyChange(change);
                }
                case Trace.Request(Command command, String permitId) -> {
                    if (stepCounts.isEmpty()) {
                        // A replica prepares its contexts before it decides.
                        evaluator.renewSupports();
                    }
                    long firstStep = state.getWorkMeter().getStepCount();
                    allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
                    long startNs = THREADS.getCurrentThreadCpuTime();
                    Verdict verdict = Grids.decideCommand(evaluator, trace.model(), command, permitId);
                    if (verdict.approval() != null) {
                        var unused = notes.findNotedBreakers(command);
                    }
                    cpuTimesNs.add(THREADS.getCurrentThreadCpuTime() - startNs);
                    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
                    stepCounts.add(state.getWorkMeter().getStepCount() - firstStep);
                    permittedCount += verdict.approval() == null ? 0 : 1;
                    undecidedCount += isUndecided(verdict) ? 1 : 0;
                }
            }
        }
        return new TraceReplay(
                stepCounts.toLongArray(), cpuTimesNs.toLongArray(), allocatedBytes, permittedCount, undecidedCount);
    }

    WorkFigures getFigures() {
        LongSummaryStatistics steps = Arrays.stream(stepCounts).summaryStatistics();
        return new WorkFigures(
                stepCounts.length, permittedCount, undecidedCount, Math.round(steps.getAverage()), steps.getMax());
    }

    /** Returns whether a work limit alone refuses the command, or voids another permit. */
    private static boolean isUndecided(Verdict verdict) {
        return verdict.approval() == null
                ? verdict.reasons().stream().allMatch(Reason::undecided)
                : verdict.preemptions().stream().anyMatch(Verdict.Preemption::undecided);
    }
}
