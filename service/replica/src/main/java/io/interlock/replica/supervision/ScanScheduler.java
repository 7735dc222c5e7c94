package io.interlock.replica.supervision;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.analysis.GridScanner;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.replica.workers.StateWorkers;
import io.interlock.transport.Cancellable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the leader's {@link GridScanner} on a worker, one scan at a time, and logs its findings. A copy of the state for each scan
 * would survive a young collection, and lengthen its pause.
 */
public final class ScanScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(ScanScheduler.class);
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(500);
    /** Limits scans to a tenth of one core. */
    private static final int IDLE_FACTOR = 9;

    private final ReplicaContext context;
    private final StateWorkers workers;
    private final Sequencer sequencer;
    private final GridScanner scanner = new GridScanner();
    private boolean isStopped;

    private ScanScheduler(ReplicaContext context, StateWorkers workers, Sequencer sequencer) {
        this.context = context;
        this.workers = workers;
        this.sequencer = sequencer;
    }

    /** Starts scanning. Cancel the result on the state thread when the term of {@code sequencer} ends. */
    public static Cancellable start(ReplicaContext context, StateWorkers workers, Sequencer sequencer) {
        ScanScheduler scheduler = new ScanScheduler(context, workers, sequencer);
        context.getLoop().schedule(MIN_INTERVAL_NS, scheduler::startScanAfterCommit);
        return () -> scheduler.isStopped = true;
    }

    /** A scan reports what differs from the state that it reads, which must therefore have the previous findings. */
    private void startScanAfterCommit() {
        sequencer.runAfterCommit(this::startScan);
    }

    private void startScan() {
        if (isStopped) {
            return;
        }
        long startNs = context.getLoop().getMonotonicTimeNs();
        CompletableFuture<EntryContent.@Nullable Findings> result = new CompletableFuture<>();
        // The workers get their entries from the committed state, so they then have every entry that is committed now.
        context.committed()
                .execute(() ->
                        workers.submitBackgroundTask(state -> runScan(state, result), () -> result.complete(null)));
        var unused = result.thenAcceptAsync(findings -> finishScan(findings, startNs), context.getLoop());
    }

    private void runScan(InterlockState state, CompletableFuture<EntryContent.@Nullable Findings> result) {
        try {
            result.complete(scanner.scanGrid(state));
        } catch (RuntimeException e) {
            LOGGER.error("The scan for alarms failed", e);
            result.complete(null);
        }
    }

    private void finishScan(EntryContent.@Nullable Findings findings, long startNs) {
        long durationNs = context.getLoop().getMonotonicTimeNs() - startNs;
        // The upper bound keeps a pause of the process from being charged to the scan.
        context.getLoop()
                .schedule(
                        Math.clamp(IDLE_FACTOR * durationNs, MIN_INTERVAL_NS, 4 * MIN_INTERVAL_NS),
                        this::startScanAfterCommit);
        EntryContent.Findings rebased = findings == null || isStopped
                ? null
                : scanner.rebaseFindings(findings, sequencer.getSpeculativeState());
        if (rebased != null) {
            sequencer.submitReport(rebased);
        }
    }
}
