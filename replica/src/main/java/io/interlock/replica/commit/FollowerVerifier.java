package io.interlock.replica.commit;

import io.interlock.core.api.Decision;
import io.interlock.core.state.DecisionVerifier;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.monitoring.ReplicaMetrics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides the leader's decisions again, which detects a diverging replica and keeps the follower's JIT code warm. */
public final class FollowerVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerVerifier.class);

    private final ReplicaMetrics metrics;

    public FollowerVerifier(ReplicaMetrics metrics) {
        this.metrics = metrics;
    }

    /** Checks {@code entry} against the state before it. A mismatch raises an alarm; the logged outcome stands. */
    public void verifyEntry(InterlockState predecessor, LogEntry entry) {
        if (entry.predecessorVersion() != predecessor.getVersion()
                || !(entry.content() instanceof EntryContent.Answer answer)
                || !(answer.receipt().reply() instanceof Decision decision)) {
            return;
        }
        metrics.verifiedDecisions().increment();
        try {
            String mismatch = DecisionVerifier.findMismatch(predecessor, entry);
            if (mismatch != null) {
                metrics.verificationMismatches().increment();
                LOGGER.error("Decision {} differs from this replica's result: {}", decision.decisionId(), mismatch);
            }
        } catch (RuntimeException e) {
            // Halting here would stop every follower at the same entry, although the entry itself applies.
            metrics.verificationMismatches().increment();
            LOGGER.error("Decision {} could not be verified", decision.decisionId(), e);
        }
    }
}
