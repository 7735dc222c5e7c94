package io.interlock.replica.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.RejectedRequest;
import io.interlock.core.api.Rejection;
import io.interlock.core.api.Request;
import io.interlock.core.api.Resource;
import io.interlock.core.api.Submission;
import io.interlock.core.api.telemetry.TelemetryBatch;
import io.interlock.core.api.telemetry.TelemetryResult;
import io.interlock.core.decider.Decider;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.decider.concurrent.CheckedTag;
import io.interlock.core.decider.concurrent.RequestedCommand;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.state.Effects;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.AlarmChange;
import io.interlock.core.state.log.ConcurrentCheck;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.replica.ServiceException;
import io.interlock.replica.admission.FairQueue;
import io.interlock.replica.admission.QueueDelayLimit;
import io.interlock.replica.admission.RequestPriority;
import io.interlock.replica.archiving.ReceiptKey;
import io.interlock.replica.clock.TermClock;
import io.interlock.replica.commit.ContextPool;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.peer.OperationResult;
import io.interlock.replica.workers.StateWorkers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader of one term. It orders and logs each input on the speculative state, and leaves the checks of commands to the
 * workers. It releases a result only after the commit of everything that the result depends on.
 */
public final class Sequencer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Sequencer.class);
    private static final long SLOW_DECISION_MS = 50;
    private static final int MAX_REQUESTS_PER_PASS = 32;
    private static final long PASS_DURATION_NS = MILLISECONDS.toNanos(1);
    /** A pass may take half as long as the telemetry before it, so that requests advance while gateways catch up. */
    private static final long MAX_PASS_DURATION_NS = MILLISECONDS.toNanos(20);

    /**
     * Multiplies the steps and the share of a pass in a takeover. Gateways then send batch after batch of watermarks, which can
     * wait for a second, and the workers would idle beside a backlog.
     */
    private static final int TAKEOVER_PASS_FACTOR = 4;

    /** A user with no more waiting requests than this has not caused the backlog, and none of them is shed for its delay. */
    private static final int MAX_EXEMPT_REQUESTS_PER_USER = 8;

    /** Holds what three replicas admit of one user. */
    private static final int QUEUE_CAPACITY_FACTOR = 3;

    private final ReplicaContext context;
    private final TermClock clock;
    private final AppendPipeline pipeline;
    private final SpeculativeState speculative;
    private final FairQueue<QueuedRequest> queue;
    private final ContextPool contexts;
    private final CheckScheduler checks;
    private final AtomicBoolean isPassRequested = new AtomicBoolean();
    private final QueueDelayLimit delayLimit;

    private BiConsumer<Request, Runnable> requestGate = (request, admission) -> admission.run();
    private long telemetryNsSincePass;
    private boolean isPassScheduled;

    private boolean isClosed;

    /** Starts the term of {@code clock}. The committed state must include the whole log. */
    public Sequencer(ReplicaContext context, StateWorkers workers, TermClock clock, long incarnation) {
        this.context = context;
        this.clock = clock;

        pipeline = new AppendPipeline(context, clock.term());
        contexts = workers.getContexts();
        speculative = new SpeculativeState(context, contexts.takeContext(), clock, pipeline);
        queue = new FairQueue<>(QUEUE_CAPACITY_FACTOR * context.settings().maxPendingRequestsPerUser());
        delayLimit = new QueueDelayLimit(speculative.readLogTimeMs());
        checks = new CheckScheduler(context, workers, speculative, new CheckHandler());
        speculative.startTerm(incarnation);
        pipeline.appendOpenBatch();
    }

    public TermClock getClock() {
        return clock;
    }

    /** Returns the speculative state, for reading only. Nothing derived from it may leave the replica uncommitted. */
    public InterlockState getSpeculativeState() {
        return speculative.getState();
    }

    /** Returns the immutable version of {@link #getSpeculativeState}, with the same restriction. Thread-safe. */
    public StateVersion getSpeculativeVersion() {
        return speculative.getVersion();
    }

    /**
     * Queues {@code submission}, which is decided only if {@link #isTokenValid} holds for {@code tokenHash} then. If the term
     * ends first, {@code callback} is never called.
     */
    public void submitRequest(
            Submission submission,
            @Nullable String tokenHash,
            long deadlineLogTimeMs,
            Consumer<OperationResult> callback) {
        if (isClosed) {
            return;
        }
        RequestPriority priority =
                RequestPriority.of(submission.request(), speculative.getState().getModel());
        Runnable admission = () -> queueRequest(submission, tokenHash, priority, deadlineLogTimeMs, callback);
        requestGate.accept(submission.request(), admission);
    }

    /** Returns whether {@code tokenHash} is null, or belongs to an enabled user in the speculative state. */
    boolean isTokenValid(@Nullable String tokenHash) {
        return tokenHash == null || speculative.getState().getUserDirectory().findUserByTokenHash(tokenHash) != null;
    }

    /** Lets {@code gate} delay a request briefly. It must run the given task once, on the state thread. */
    public void setRequestGate(BiConsumer<Request, Runnable> gate) {
        requestGate = gate;
    }

    private void queueRequest(
            Submission submission,
            @Nullable String tokenHash,
            RequestPriority priority,
            long deadlineLogTimeMs,
            Consumer<OperationResult> callback) {
        if (isClosed) {
            return;
        }
        long nowMs = speculative.readLogTimeMs();
        if (queue.isEmpty()) {
            delayLimit.startBacklog(nowMs);
        }
        QueuedRequest evicted = queue.add(
                submission.user(),
                priority,
                new QueuedRequest(submission, tokenHash, priority, nowMs, deadlineLogTimeMs, callback));
        if (evicted != null) {
            shedRequest(evicted, "The leader's request queue is full");
        }
        schedulePass();
    }

    /** Decides {@code batch} at once, and calls {@code onCommit} when everything in it is committed. */
    public TelemetryResult submitTelemetry(TelemetryBatch batch, Runnable onCommit) {
        schedulePass();
        long startNs = context.getLoop().getMonotonicTimeNs();
        Decider decider = speculative.advanceTime();
        TelemetryResult result;
        try {
            result = decider.decideTelemetry(batch);
        } catch (RuntimeException e) {
            speculative.recoverFromError(e);
            throw e;
        }
        pipeline.runAfterCommit(onCommit);
        telemetryNsSincePass += context.getLoop().getMonotonicTimeNs() - startNs;
        return result;
    }

    /** Logs {@code content} at once if the format level has its type. */
    public void submitReport(EntryContent content) {
        submitInput(decider -> decider.decideReport(content));
    }

    /** Runs {@code input}, which no user requested, at once. */
    public void submitInput(Consumer<Decider> input) {
        schedulePass();
        Decider decider = speculative.advanceTime();
        try {
            input.accept(decider);
        } catch (RuntimeException e) {
            speculative.recoverFromError(e);
            throw e;
        }
    }

    public void submitAlarmChange(AlarmChange change) {
        submitReport(new EntryContent.AlarmChanges(List.of(change)));
    }

    /** Runs {@code action} once everything in the speculative state is committed, and never if the term ends first. */
    public void runAfterCommit(Runnable action) {
        pipeline.runAfterCommit(action);
    }

    /** Logs the upgrade to the newest format level, which every member must support, unless the decider defers it. */
    public void upgradeFormatLevel() {
        speculative.advanceTime().decideUpgrade(FormatLevel.NEWEST);
        if (speculative.getState().getFormatLevel() == FormatLevel.NEWEST) {
            LOGGER.info("Raising the format level to {}", FormatLevel.NEWEST);
            speculative.initializeSettings();
        }
        pipeline.appendOpenBatch();
    }

    /** Logs the expiries that are due. */
    public void advanceTime() {
        speculative.advanceTime();
        pipeline.appendOpenBatch();
    }

    /** Passes the effects of each entry to {@code listener} at its commit, in order with the other commit actions. */
    public void setCommitListener(Consumer<Effects> listener) {
        pipeline.setCommitListener(listener);
    }

    /** Returns the current value of an outstanding or ended permit, or null. It may be uncommitted. */
    public @Nullable Permit findSpeculativePermit(String permitId) {
        Permit outstanding = speculative.getState().findOutstandingPermit(permitId);
        return outstanding != null ? outstanding : speculative.getRecords().findEndedPermit(permitId);
    }

    /** Handles the commit of a payload of this term. */
    public void commitBatch(byte[] payload) {
        pipeline.commitBatch(payload);
        speculative
                .getRecords()
                .removeRecords(context.committed().getAppliedSummary().version());
        if (!queue.isEmpty()) {
            schedulePass();
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    public void close() {
        isClosed = true;
        checks.close();
    }

    private void schedulePass() {
        if (!isPassScheduled) {
            isPassScheduled = true;
            context.getLoop().execute(this::runPass);
        }
    }

    /** Every decision runs here, so that telemetry never waits behind many of them. */
    private void runPass() {
        isPassScheduled = false;
        if (isClosed) {
            return;
        }
        shedDelayedRequests();
        long startNs = context.getLoop().getMonotonicTimeNs();
        int factor = delayLimit.isTakeover(speculative.readLogTimeMs()) ? TAKEOVER_PASS_FACTOR : 1;
        int maxCount = factor * MAX_REQUESTS_PER_PASS;
        long durationNs = Math.clamp(factor * telemetryNsSincePass / 2, PASS_DURATION_NS, MAX_PASS_DURATION_NS);
        telemetryNsSincePass = 0;
        int count = 0;
        while (count < maxCount && context.getLoop().getMonotonicTimeNs() - startNs < durationNs && runNextStep()) {
            count++;
        }
        pipeline.appendOpenBatch();
        if (context.getLoop().getMonotonicTimeNs() - startNs >= durationNs) {
            // Unlike a queued task, a timer runs only after the loop has read the gateways' sockets again.
            isPassScheduled = true;
            context.getLoop().schedule(0, this::runPass);
        } else if (count == maxCount) {
            schedulePass();
        }
    }

    /** Returns false if every request must wait for a worker or a commit. */
    private boolean runNextStep() {
        if (checks.hasNextStep()) {
            checks.runNextStep();
            return true;
        }
        QueuedRequest request =
                queue.isEmpty() || pipeline.isFull() || !checks.hasCapacity() ? null : queue.poll(checks::acceptsUser);
        if (request != null) {
            startDecision(request);
        }
        return request != null;
    }

    /** Shedding only at a user's turn would let the backlog of a user with several requests in each round grow. */
    private void shedDelayedRequests() {
        long nowMs = speculative.readLogTimeMs();

        for (QueuedRequest request : queue.removeExpiredItems(
                queued -> nowMs - queued.arrivalLogTimeMs() > delayLimit.getLimitMs(queued.priority(), nowMs),
                queue.getSize() - MAX_REQUESTS_PER_PASS,
                MAX_EXEMPT_REQUESTS_PER_USER)) {
            if (!answerWithoutDeciding(request)) {
                shedRequest(
                        request,
                        "The request waited more than " + delayLimit.getLimitMs(request.priority(), nowMs)
                                + " ms at the leader");
            }
        }
    }

    private void startDecision(QueuedRequest request) {
        if (answerWithoutDeciding(request)) {
            return;
        }
        InterlockState state = speculative.getState();
        RequestedCommand command =
                RequestedCommand.findCommand(state, request.submission().request());
        if (command == null && !CheckedTag.needsCheck(request.submission().request())) {
            decideRequest(request, decider -> decider.decideRequest(request.submission()));
        } else if (command == null && state.getFormatLevel() < ConcurrentCheck.FORMAT_LEVEL) {
            decideExclusively(request, Long.MAX_VALUE);
        } else {
            checks.addRequest(request, command == null ? CheckTask.NO_DEVICE : command.device());
        }
    }

    /** Borrows a worker's context, because the indexes of the state thread's own would first have to catch up. */
    private void decideExclusively(QueuedRequest request, long searchSteps) {
        decideRequest(
                request,
                decider -> contexts.runOn(speculative.getVersion(), state -> {
                    WorkMeter meter = state.getTopology().getWorkMeter();
                    long firstStep = meter.getStepCount();
                    return state.getTopology()
                            .getWorkspace()
                            .runInterruptibly(
                                    () -> meter.getStepCount() - firstStep > searchSteps,
                                    () -> decider.decideRequest(request.submission(), state));
                }));
    }

    /** Returns whether the key of {@code request} is already used, its token is invalid, or its deadline has passed. */
    private boolean answerWithoutDeciding(QueuedRequest request) {
        ReceiptKey key = ReceiptKey.of(request.submission());
        Receipt original = key == null ? null : speculative.getRecords().findReceipt(key);
        if (original != null) {
            replayReceipt(request, original);
        } else if (!isTokenValid(request.tokenHash())) {
            rejectRequest(request, Rejection.INVALID_TOKEN);
        } else {
            return shedIfOverdue(request);
        }
        return true;
    }

    private boolean shedIfOverdue(QueuedRequest request) {
        boolean isOverdue = speculative.readLogTimeMs() > request.deadlineLogTimeMs();
        if (isOverdue) {
            shedRequest(request, "The deadline of the request passed before the leader could decide it");
        }
        return isOverdue;
    }

    private void recordDecisionDuration(long startNs, long endNs) {

        Duration duration = Duration.ofNanos(endNs - startNs);
        context.metrics().decisionDuration().record(duration);
        if (duration.toMillis() > SLOW_DECISION_MS) {
            LOGGER.warn(
                    "Deciding the request of network version {} took {} ms",
                    speculative.getState().getVersion(),
                    duration.toMillis());
        }
    }

    /** Returns false if {@code request} has no answer, because {@code decision} has returned null. */
    private boolean decideRequest(QueuedRequest request, Function<Decider, @Nullable Receipt> decision) {
        long startNs = context.getLoop().getMonotonicTimeNs();
        context.getTracer().enterPhase(request.submission(), RequestPhase.DECIDING);
        Decider decider = speculative.advanceTime();
        // The process may have paused since the last check, and the entry's log time must not exceed the deadline.
        if (shedIfOverdue(request)) {
            return true;
        }
        try {
            Receipt receipt = decision.apply(decider);
            if (receipt == null) {
                return false;
            }
            context.getTracer().enterPhase(request.submission(), RequestPhase.BATCHING);

            replyAfterCommit(request, receipt.reply());
        } catch (RejectedException e) {
            if (e.getRejection().kind() == Rejection.Kind.CONFLICT && ReceiptKey.of(request.submission()) != null) {
                // A delayed copy of the request would otherwise take effect once the state has changed.
                submitReport(new EntryContent.Conflict(request.submission(), e.getRejection()));
            }
            rejectRequest(request, e.getRejection());
        } catch (RuntimeException e) {
            speculative.recoverFromError(e);
            failRequest(request);
        } finally {
            recordDecisionDuration(startNs, context.getLoop().getMonotonicTimeNs());
        }
        return true;
    }

    private void replayReceipt(QueuedRequest request, Receipt original) {
        if (original.submission().equals(request.submission())) {
            context.metrics().replayedRequests().increment();
            context.getTracer().enterPhase(request.submission(), RequestPhase.REPLICATING);
            switch (original.reply()) {
                case RejectedRequest rejected -> rejectRequest(request, rejected.rejection());
                case Decision decision -> replyAfterCommit(request, decision.markReplayed());
                default -> replyAfterCommit(request, original.reply());
            }
        } else {
            String requestId = original.submission().request().requestId();
            rejectRequest(
                    request,
                    new Rejection(
                            Rejection.Kind.CONFLICT,
                            "requestId '" + requestId + "' was already used for a different request"));
        }
    }

    private void replyAfterCommit(QueuedRequest request, Resource reply) {
        pipeline.runAfterCommit(() -> request.callback().accept(new OperationResult.Committed(reply)));
    }

    /** A rejection may have no entry whose commit would prove that this replica still leads, so a read barrier does. */
    private void rejectRequest(QueuedRequest request, Rejection rejection) {
        context.getTracer().enterPhase(request.submission(), RequestPhase.REPLICATING);
        pipeline.runAfterCommit(() -> context.readBarrier().runAfterBarrier(new CompletableFuture<>(), () -> {
            if (!isClosed) {
                request.callback().accept(new OperationResult.Rejected(rejection));
            }
        }));
    }

    private void shedRequest(QueuedRequest request, String message) {
        context.metrics().shedRequests().increment();
        request.callback().accept(new OperationResult.Failed(ServiceException.Kind.OVERLOADED, message));
    }

    private static void failRequest(QueuedRequest request) {
        request.callback()
                .accept(new OperationResult.Failed(
                        ServiceException.Kind.UNAVAILABLE, "The leader failed to decide the request; see its log"));
    }

    private final class CheckHandler implements CheckScheduler.Handler {
        @Override
        public boolean answerWithoutCheck(QueuedRequest request) {
            return answerWithoutDeciding(request);
        }

        @Override
        public boolean logCheckedRequest(QueuedRequest request, CheckResult.Completed checked) {
            return decideRequest(request, decider -> decider.decideCheckedRequest(checked));
        }

        @Override
        public void decideExclusively(QueuedRequest request, long searchSteps) {
            context.metrics().exclusiveChecks().increment();
            Sequencer.this.decideExclusively(request, searchSteps);
        }

        @Override
        public void shedRequest(QueuedRequest request, String message) {
            Sequencer.this.shedRequest(request, message);
        }

        @Override
        public void failRequest(QueuedRequest request) {
            Sequencer.failRequest(request);
        }

        @Override
        public void requestPass() {
            if (!isPassRequested.getAndSet(true)) {
                context.getLoop().execute(() -> {
                    isPassRequested.set(false);
                    if (!isPassScheduled) {
                        runPass();
                    }
                });
            }
        }
    }
}
