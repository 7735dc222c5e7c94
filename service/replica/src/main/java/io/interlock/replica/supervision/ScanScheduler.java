package io.interlock.replica.supervision;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.state.GridScanner;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.transport.Cancellable;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the leader's {@link GridScanner} in the background, one scan at a time, and logs its findings. */
public final class ScanScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(ScanScheduler.class);
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(500);
    /** Limits scans to a tenth of one core. */
    private static final int IDLE_FACTOR = 9;

    private final ReplicaContext context;
    private final Sequencer sequencer;
    private final GridScanner scanner = new GridScanner();
    private boolean isStopped;

    private ScanScheduler(ReplicaContext context, Sequencer sequencer) {
        this.context = context;
        this.sequencer = sequencer;
    }

    /** Starts scanning. Cancel the result on the state thread when the term of {@code sequencer} ends. */
    public static Cancellable start(ReplicaContext context, Sequencer sequencer) {
        ScanScheduler scheduler = new ScanScheduler(context, sequencer);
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
        var unused = CompletableFuture.supplyAsync(
                        () -> context.committed().getState().copy(), context.committed())
                .thenApplyAsync(
                        copy -> Optional.ofNullable(scanner.scanGrid(copy)),
                        context.environment().backgroundExecutor())
                .whenCompleteAsync(
                        (findings, error) -> {
                            long durationNs = context.getLoop().getMonotonicTimeNs() - startNs;
                            // The upper bound keeps a pause of the process from being charged to the scan.
                            context.getLoop()
                                    .schedule(
                                            Math.clamp(IDLE_FACTOR * durationNs, MIN_INTERVAL_NS, 4 * MIN_INTERVAL_NS),
                                            this::startScanAfterCommit);
                            if (error != null) {
                                LOGGER.error("The scan for alarms failed", error);
                            } else if (!isStopped) {
                                findings.ifPresent(sequencer::submitReport);
                            }
                        },
                        context.getLoop());
    }
}
