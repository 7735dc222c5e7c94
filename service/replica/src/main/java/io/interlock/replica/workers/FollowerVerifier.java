package io.interlock.replica.workers;

import io.interlock.core.api.Outcome;
import io.interlock.core.api.Submission;
import io.interlock.core.decider.DecisionVerifier;
import io.interlock.core.decider.LoggedDecision;
import io.interlock.core.decider.concurrent.ConcurrentChecker;
import io.interlock.core.decider.concurrent.PendingCommands;
import io.interlock.core.decider.concurrent.RecentEntries;
import io.interlock.core.decider.concurrent.RequestedCommand;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.state.AppliedEntry;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.LogEntry;
import io.interlock.replica.ReplicaMetrics;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the committed decisions of other replicas again, each on the version that it names. A mismatch raises an alert; the
 * logged outcome stands. Behind a backlog it skips decisions, so it never delays the log. Thread-safe.
 */
public final class FollowerVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerVerifier.class);

    /** Each pending decision retains the pages that later entries have replaced, about 10 kB on a large grid. */
    static final int MAX_PENDING_DECISIONS = 8_192;

    /** Each further worker must update another permit index, so it starts only behind this many more decisions. */
    private static final int DECISIONS_PER_WORKER = 64;

    private static final int APPROVALS_PER_REHEARSAL = 3;
    private static final long MIN_REHEARSAL_INTERVAL_MS = 20;
    private static final long MAX_REHEARSAL_STEPS = 40_000;

    private final StateWorkers workers;
    private final ReplicaMetrics metrics;
    private final BooleanSupplier hasRecentState;
    private final ArrayDeque<LoggedDecision> pendingDecisions = new ArrayDeque<>();
    private final RecentEntries recentEntries = new RecentEntries();
    private long approvalCount;
    private long nextRehearsalLogTimeMs;
    private long ownTerm = -1;
    private int activeWorkerCount;
    private boolean isKeepingUp;

    /** {@code hasRecentState} is false while the replica catches up, for which it needs all its cores. */
    public FollowerVerifier(StateWorkers workers, ReplicaMetrics metrics, BooleanSupplier hasRecentState) {
        this.workers = workers;
        this.metrics = metrics;
        this.hasRecentState = hasRecentState;
    }

    /** Excludes the decisions of {@code term}, in which this replica leads. */
    public synchronized void setOwnTerm(long term) {
        ownTerm = term;
    }

    public synchronized void addEntry(AppliedEntry applied) {
        isKeepingUp = isKeepingUp
                ? pendingDecisions.size() < MAX_PENDING_DECISIONS
                : pendingDecisions.size() < MAX_PENDING_DECISIONS / 2 && hasRecentState.getAsBoolean();
        LogEntry entry = applied.entry();
        if (entry.term() == ownTerm) {
            recentEntries.clearEntries();
            return;
        }
        LoggedDecision logged = LoggedDecision.findDecision(applied.predecessor(), entry, recentEntries);
        recentEntries.addEntry(entry, applied.effects(), applied.predecessor());
        if (logged != null && isKeepingUp) {
            pendingDecisions.add(logged);
        } else if (logged != null) {
            metrics.unverifiedDecisions().increment();
        }
    }

    /** Starts the workers that the added decisions need. One call for many saves the cost of waking a thread for each. */
    public synchronized void startWorkers() {
        // The other cores apply and acknowledge entries, for which the leader waits.
        int neededCount = Math.min(
                Math.ceilDiv(workers.getWorkerCount(), 2), Math.ceilDiv(pendingDecisions.size(), DECISIONS_PER_WORKER));
        for (; activeWorkerCount < neededCount; activeWorkerCount++) {
            workers.submitBackgroundTask(this::verifyPendingDecisions);
        }
    }

    private void verifyPendingDecisions() {
        for (LoggedDecision pending = takeDecision(); pending != null; pending = takeDecision()) {
            verifyDecision(pending);
        }
    }

    private synchronized @Nullable LoggedDecision takeDecision() {
        if (workers.hasUrgentTask()) {
            metrics.unverifiedDecisions().increment(pendingDecisions.size());
            pendingDecisions.clear();
        }
        activeWorkerCount -= pendingDecisions.isEmpty() ? 1 : 0;
        return pendingDecisions.poll();
    }

    private synchronized boolean isRehearsalDue(LoggedDecision logged) {
        boolean isDue = logged.decision().outcome() != Outcome.REFUSED
                && pendingDecisions.size() < DECISIONS_PER_WORKER
                && ++approvalCount % APPROVALS_PER_REHEARSAL == 0
                && logged.entry().logTimeMs() >= nextRehearsalLogTimeMs;
        if (isDue) {
            nextRehearsalLogTimeMs = logged.entry().logTimeMs() + MIN_REHEARSAL_INTERVAL_MS;
        }
        return isDue;
    }

    /** Verification takes the proofs of an approval from the log, so only this keeps their search compiled for a takeover. */
    private void rehearseCheck(InterlockState state, LoggedDecision logged) {
        Submission submission = logged.answer().receipt().submission();
        if (RequestedCommand.findCommand(state, submission.request()) != null) {
            try {
                var unused = state.getTopology()
                        .getWorkMeter()
                        .runWithin(
                                MAX_REHEARSAL_STEPS,
                                () -> ConcurrentChecker.checkRequest(
                                        state, submission, 0, new PendingCommands(logged::predecessor)));
            } catch (WorkMeter.LimitExceededException e) {
                // The worker must be free soon after a takeover.
            }
        }
    }

    private void verifyDecision(LoggedDecision pending) {
        AtomicBoolean isInterrupted = new AtomicBoolean();
        String decisionId = pending.decision().decisionId();
        try {
            boolean isVerified = workers.getContexts().runOn(pending.predecessor(), state -> {
                if (!DecisionVerifier.canReplayDecision(state, pending)) {
                    return false;
                }
                String mismatch = state.getTopology()
                        .getWorkspace()
                        .runInterruptibly(
                                () -> {
                                    // A new leader's requests do not wait for the decisions of its predecessor.
                                    isInterrupted.compareAndSet(false, workers.hasUrgentTask());
                                    return isInterrupted.get();
                                },
                                () -> DecisionVerifier.findMismatch(state, pending));
                if (isInterrupted.get()) {
                    return false;
                }
                if (mismatch != null) {
                    metrics.verificationMismatches().increment();
                    LOGGER.error("Decision {} differs from this replica's result: {}", decisionId, mismatch);
                }
                if (isRehearsalDue(pending)) {
                    rehearseCheck(state, pending);
                }
                return true;
            });
            (isVerified ? metrics.verifiedDecisions() : metrics.unverifiedDecisions()).increment();
        } catch (RuntimeException e) {
            // Halting here would stop every follower at the same entry, although the entry itself applies.
            metrics.verificationMismatches().increment();
            metrics.verifiedDecisions().increment();
            LOGGER.error("Decision {} could not be verified", decisionId, e);
        }
    }
}
