package io.interlock.replica.supervision;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.analysis.GridScanner;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.commit.ContextPool;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.transport.Cancellable;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the leader's {@link GridScanner} in the background, one scan at a time, and logs its findings. */
public final class ScanScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(ScanScheduler.class);
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(500);
    /** Limits scans to a tenth of one core. */
    private static final int IDLE_FACTOR = 9;

    private final ReplicaContext context;
    private final ContextPool contexts;
    private final Sequencer sequencer;
    private final GridScanner scanner = new GridScanner();
    private boolean isStopped;

    private ScanScheduler(ReplicaContext context, Sequencer sequencer) {
        this.context = context;
        contexts = new ContextPool(context.environment().models());
        this.sequencer = sequencer;
    }

    /** Starts scanning. Cancel the result on the state thread when the term of {@code sequencer} ends. */
    public static Cancellable start(ReplicaContext context, Sequencer sequencer) {
        ScanScheduler scheduler = new ScanScheduler(context, sequencer);
        context.getLoop().schedule(MIN_INTERVAL_NS, scheduler::startScan);
        return () -> scheduler.isStopped = true;
    }

    /** A scan reports what differs from the version that it reads, which must therefore have the previous findings. */
    private void startScan() {
        if (isStopped) {
            return;
        }
        long startNs = context.getLoop().getMonotonicTimeNs();
        StateVersion version = sequencer.getSpeculativeVersion();
        context.environment().backgroundExecutor().execute(() -> {
            EntryContent.Findings findings = scanVersion(version);
            context.getLoop().execute(() -> finishScan(findings, startNs));
        });
    }

    private EntryContent.@Nullable Findings scanVersion(StateVersion version) {
        try {
            return contexts.runOn(version, state -> Optional.ofNullable(scanner.scanGrid(state)))
                    .orElse(null);
        } catch (RuntimeException e) {
            LOGGER.error("The scan for alarms failed", e);
            return null;
        }
    }

    private void finishScan(EntryContent.@Nullable Findings findings, long startNs) {
        long durationNs = context.getLoop().getMonotonicTimeNs() - startNs;
        // The upper bound keeps a pause of the process from being charged to the scan.
        context.getLoop()
                .schedule(Math.clamp(IDLE_FACTOR * durationNs, MIN_INTERVAL_NS, 4 * MIN_INTERVAL_NS), this::startScan);
        EntryContent.Findings rebased = findings == null || isStopped
                ? null
                : scanner.rebaseFindings(findings, sequencer.getSpeculativeState());
        if (rebased != null) {
            sequencer.submitReport(rebased);
        }
    }
}
