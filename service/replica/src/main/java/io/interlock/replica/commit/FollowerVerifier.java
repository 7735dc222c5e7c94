package io.interlock.replica.commit;

import io.interlock.core.api.Decision;
import io.interlock.core.state.DecisionVerifier;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.ReplicaMetrics;
import io.interlock.replica.admission.TimeBudget;
import io.interlock.transport.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides the leader's decisions again, which detects a diverging replica and keeps the follower's JIT code warm. */
public final class FollowerVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerVerifier.class);

    /** Under overload a follower checks only a sample, so that it keeps up. The offline audit checks the rest. */
    private static final int TIME_SHARE_DIVISOR = 4;

    private final EventLoop loop;
    private final ReplicaMetrics metrics;
    private final TimeBudget timeBudget;

    public FollowerVerifier(EventLoop loop, ReplicaMetrics metrics) {
        this.loop = loop;
        this.metrics = metrics;
        timeBudget = new TimeBudget(TIME_SHARE_DIVISOR, loop.getMonotonicTimeNs());
    }

    /** Checks {@code entry} against the state before it. A mismatch raises an alarm; the logged outcome stands. */
    public void verifyEntry(InterlockState predecessor, LogEntry entry) {
        long startNs = loop.getMonotonicTimeNs();
        if (entry.predecessorVersion() == predecessor.getVersion()
                && entry.content() instanceof EntryContent.Answer answer
                && answer.receipt().reply() instanceof Decision decision
                && DecisionVerifier.canReplayDecision(predecessor, decision)
                && !timeBudget.isExhausted(startNs)) {
            verifyDecision(predecessor, entry, decision);
            timeBudget.chargeInterval(startNs, loop.getMonotonicTimeNs());
        }
    }

    private void verifyDecision(InterlockState predecessor, LogEntry entry, Decision decision) {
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
