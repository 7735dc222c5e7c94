package io.interlock.replica.sequencer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Request;
import io.interlock.core.decider.concurrent.CheckResult;
import io.interlock.core.decider.concurrent.CheckedRequest;
import io.interlock.core.decider.concurrent.CheckedTag;
import io.interlock.core.decider.concurrent.ConcurrentChecker;
import io.interlock.core.decider.concurrent.PendingCommands;
import io.interlock.core.prover.search.WorkMeter;
import io.interlock.core.state.InterlockState;
import io.interlock.protocol.http.RequestPhase;
import io.interlock.replica.admission.FairQueue;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.workers.StateWorkers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the workers check the commands, dispatches and tags of one term, and repeats a check that is outdated. It checks one request
 * for each device at a time. Used on the state thread. See journal/concurrent-checks.md.
 */
final class CheckScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckScheduler.class);

    /** From the admission of a request until its searches leave claims undecided. It leaves time for two round trips between sites. */
    static final long MAX_SEARCH_TIME_MS = 180;

    /** About 100 ms at 4,200 stations. A check gets these steps however late it is, so that a pause or a backlog leaves no easy command undecided. */
    private static final long MIN_SEARCH_STEPS = 160_000;

    private static final long STEPS_PER_MS = 1_500;

    /** About 13 ms at 4,200 stations. */
    private static final long SHORT_CHECK_STEPS = 20_000;

    /** After this many outdated or blocked attempts, the state thread checks the command itself, which nothing can outdate. */
    private static final int MAX_REPETITION_COUNT = 3;

    /** Enough to keep the workers busy while the state thread applies telemetry. The rest waits in the fair queue. */
    private static final int WAITING_CHECKS_PER_WORKER = 6;

    /** A burst leaves the other half to the users who then arrive. */
    private static final int WAITING_CHECKS_PER_WORKER_AND_USER = WAITING_CHECKS_PER_WORKER / 2;

    /** Beyond this backlog, a long check would reach its timeout. */
    private static final int MAX_WAITING_LONG_CHECKS = 16;

    /** About half a second of work for each worker. It also applies to the first long check of each user, which passes a burst. */
    private static final int MAX_WAITING_LONG_CHECKS_IF_URGENT = 64;

    /** A user's further requests stay in the sequencer's queue, whose limits then apply. */
    private static final int MAX_WAITERS_PER_USER = 4;

    private final ReplicaContext context;
    private final StateWorkers workers;
    private final SpeculativeState speculative;
    private final Handler handler;
    private final PendingCommands pendingCommands;
    private final CheckQueue queue;

    /** The workers add to it, so that a pass of the state thread finds their results at once. */
    private final Queue<CheckTask> endedTasks = new ConcurrentLinkedQueue<>();

    private final List<CheckTask> blockedTasks = new ArrayList<>();

    /** For each device with a task, the requests that wait for it. */
    private final Map<String, FairQueue<QueuedRequest>> waitersByDevice = new HashMap<>();

    private final Map<String, Integer> waiterCountByUser = new HashMap<>();
    private final Queue<String> releasedDevices = new ArrayDeque<>();
    /** The approvals that wait for the {@link #runningTag}, because they would outdate its check. */
    private final List<CheckTask> deferredTasks = new ArrayList<>();

    /** A worker sets it before it takes its version, and the state thread clears it when it takes the result. */
    private volatile @Nullable CheckTask runningTag;

    private volatile boolean isClosed;

    /** The sequencer's side. */
    interface Handler {
        /** Returns whether it has answered {@code request} without a check, as a retry or an overdue request needs none. */
        boolean answerWithoutCheck(QueuedRequest request);

        /** Returns false if {@code checked} is outdated, and otherwise answers {@code request}. */
        boolean logCheckedRequest(QueuedRequest request, CheckResult.Completed checked);

        /** After {@code searchSteps}, the searches leave their claims undecided. */
        void decideExclusively(QueuedRequest request, long searchSteps);

        void shedRequest(QueuedRequest request, String message);

        void failRequest(QueuedRequest request);

        /** Arranges calls of {@link CheckScheduler#runNextStep}. Thread-safe. */
        void requestPass();
    }

    CheckScheduler(ReplicaContext context, StateWorkers workers, SpeculativeState speculative, Handler handler) {
        this.context = context;
        this.workers = workers;
        this.speculative = speculative;
        this.handler = handler;
        pendingCommands = new PendingCommands(speculative::getVersion);
        queue = new CheckQueue(workers.getWorkerCount());
    }

    boolean hasCapacity() {
        return queue.countWaitingTasks(false) < WAITING_CHECKS_PER_WORKER * workers.getWorkerCount();
    }

    boolean acceptsUser(String user) {
        return waiterCountByUser.getOrDefault(user, 0) < MAX_WAITERS_PER_USER
                && queue.countWaitingShortTasks(user) < WAITING_CHECKS_PER_WORKER_AND_USER * workers.getWorkerCount();
    }

    /** Checks {@code request}, which commands {@code device}, after the other requests for that device. */
    void addRequest(QueuedRequest request, String device) {
        FairQueue<QueuedRequest> waiters = waitersByDevice.get(device);
        if (waiters == null) {
            waitersByDevice.put(device, new FairQueue<>(Integer.MAX_VALUE));
            startTask(new CheckTask(request, device));
        } else {
            var unused = waiters.add(request.submission().user(), request.priority(), request);
            waiterCountByUser.merge(request.submission().user(), 1, Integer::sum);
        }
    }

    boolean hasNextStep() {
        return !endedTasks.isEmpty() || !releasedDevices.isEmpty();
    }

    /** Handles one ended attempt, or one request whose device is free again. Requires {@link #hasNextStep}. */
    void runNextStep() {
        CheckTask task = endedTasks.poll();
        if (task == null) {
            startNextWaiter(releasedDevices.remove());
            return;
        }
        if (outdatesRunningTag(task)) {
            deferredTasks.add(task);
            return;
        }
        if (task.isTag()) {
            runningTag = null;
            endedTasks.addAll(deferredTasks);
            deferredTasks.clear();
        }
        handleAttempt(task);
        resumeBlockedTasks();
    }

    /** Without this, a storm's dispatches would outdate every check of a tag. */
    private boolean outdatesRunningTag(CheckTask task) {
        CheckTask tag = runningTag;
        return tag != null
                && task.result instanceof CheckedRequest checked
                && checked.isApproved()
                && CheckedTag.isOutdatedByApproval(tag.request.submission().request(), checked.isDispatched());
    }

    /** Drops all requests without an answer, as the end of a term does. */
    void close() {
        isClosed = true;
        queue.clearWaitingTasks();
    }

    private void startNextWaiter(String device) {
        QueuedRequest request =
                requireNonNull(requireNonNull(waitersByDevice.get(device)).poll());
        waiterCountByUser.merge(request.submission().user(), -1, Integer::sum);
        if (handler.answerWithoutCheck(request)) {
            releaseDevice(device);

        } else {
            startTask(new CheckTask(request, device));
        }
    }

    private void startTask(CheckTask task) {
        long remainingMs = computeRemainingSearchMs(task.request);
        task.timeout =
                context.getLoop().schedule(MILLISECONDS.toNanos(Math.max(0, remainingMs)), () -> task.isOverdue = true);
        queueAttempt(task);
    }

    private long computeRemainingSearchMs(QueuedRequest request) {
        return computeAdmissionTimeMs(request) + MAX_SEARCH_TIME_MS - speculative.readLogTimeMs();
    }

    /** A forwarded request may have waited for an election, or searched at an earlier leader. Its deadline shows since when. */
    private long computeAdmissionTimeMs(QueuedRequest request) {
        return request.submission().request() instanceof Request.ProxyCommand
                ? request.arrivalLogTimeMs()
                : Math.min(
                        request.arrivalLogTimeMs(),
                        request.deadlineLogTimeMs() - context.settings().requestTimeoutMs());
    }

    private void handleAttempt(CheckTask task) {
        try {
            if (task.hasFailed) {
                handler.failRequest(task.request);
                endTask(task);
            } else if (handler.answerWithoutCheck(task.request)
                    || (task.result instanceof CheckResult.Completed checked
                            && handler.logCheckedRequest(task.request, checked))) {
                endTask(task);
            } else if (task.result instanceof CheckResult.Unloggable) {
                handler.decideExclusively(task.request, computeExclusiveSteps(task));
                endTask(task);
            } else if (task.result == null) {
                queueLongCheck(task);

            } else {
                blockedTasks.add(task);
            }
        } finally {
            if (task.result instanceof CheckedRequest checked) {
                pendingCommands.removeCommand(checked.getCheck().sequence());
            }
        }
    }

    private void queueLongCheck(CheckTask task) {
        context.metrics().hardRequests().increment();
        boolean isFull = !task.isTag()
                && queue.countWaitingTasks(true)
                        >= (task.isUrgent() || !queue.hasLongTask(task.getUser())
                                ? MAX_WAITING_LONG_CHECKS_IF_URGENT
                                : MAX_WAITING_LONG_CHECKS);
        CheckTask shedTask = isFull ? requireNonNullElse(queue.evictLongTaskFor(task), task) : null;
        if (shedTask != null) {
            handler.shedRequest(
                    shedTask.request, "The request needs a long search, and all workers of the leader are busy");
            endTask(shedTask);
        }
        if (!task.equals(shedTask)) {
            task.isLong = true;
            queueAttempt(task);
        }
    }

    /** Repeats the outdated checks, and the blocked ones whose earlier commands are all decided. */
    private void resumeBlockedTasks() {
        for (Iterator<CheckTask> tasks = blockedTasks.iterator(); tasks.hasNext(); ) {
            CheckTask task = tasks.next();
            if (!(task.result instanceof CheckResult.Blocked blocked
                    && pendingCommands.hasCommandBefore(blocked.sequence()))) {
                tasks.remove();
                repeatCheck(task);
            }
        }
    }

    private void repeatCheck(CheckTask task) {
        context.metrics().repeatedChecks().increment();
        if (++task.repetitionCount < MAX_REPETITION_COUNT) {
            queueAttempt(task);
            return;
        }
        if (!handler.answerWithoutCheck(task.request)) {
            handler.decideExclusively(task.request, computeExclusiveSteps(task));
        }
        endTask(task);
    }

    /** No timeout fires while the state thread checks, so the rest of the search time becomes a number of steps. */
    private long computeExclusiveSteps(CheckTask task) {
        return task.isTag()
                ? Long.MAX_VALUE
                : Math.max(MIN_SEARCH_STEPS, computeRemainingSearchMs(task.request) * STEPS_PER_MS);
    }

    private void endTask(CheckTask task) {
        task.timeout.cancel();
        releaseDevice(task.device);
    }

    private void releaseDevice(String device) {
        if (requireNonNull(waitersByDevice.get(device)).isEmpty()) {
            waitersByDevice.remove(device);
        } else {
            releasedDevices.add(device);
        }
    }

    private void queueAttempt(CheckTask task) {
        task.result = null;
        task.minLogTimeMs = speculative.fireDueTimers();
        context.getTracer().enterPhase(task.request.submission(), RequestPhase.WORKER_QUEUED);
        queue.addTask(task);
        startAttempts();
    }

    /** The end of a backlog can let several long checks start at once. Thread-safe. */
    private void startAttempts() {
        for (CheckTask task = queue.takeNextTask(); task != null; task = queue.takeNextTask()) {
            submitAttempt(task);
        }
    }

    private void submitAttempt(CheckTask task) {
        workers.submitUrgentTask(() -> runAttempt(task), () -> {
            context.getTracer().changePhase(task.request.submission(), RequestPhase.SEARCHING, RequestPhase.QUEUED);
            queue.removeRunningTask(task);
            endedTasks.add(task);
            handler.requestPass();
            startAttempts();
        });
    }

    /** Runs on a worker. */
    private void runAttempt(CheckTask task) {
        context.getTracer().changePhase(task.request.submission(), RequestPhase.WORKER_QUEUED, RequestPhase.SEARCHING);
        if (isClosed || speculative.readLogTimeMs() > task.request.deadlineLogTimeMs()) {
            return;
        }
        if (task.isTag()) {
            runningTag = task;
        }
        try {
            var unused = workers.getContexts().runOn(speculative.getVersion(), state -> {
                task.result = checkRequest(task, state);
                return task;
            });
        } catch (RuntimeException e) {
            task.hasFailed = true;
            context.metrics().sequencerErrors().increment();
            LOGGER.error("A worker's check ended with an unexpected exception", e);
        }
    }

    private @Nullable CheckResult checkRequest(CheckTask task, InterlockState state) {
        WorkMeter meter = state.getTopology().getWorkMeter();
        long minStepCount = meter.getStepCount() + MIN_SEARCH_STEPS;
        try {
            return state.getTopology()
                    .getWorkspace()
                    .runInterruptibly(
                            // An undecided claim would reject a tag, which is never urgent.
                            () -> isClosed || (task.isOverdue && !task.isTag() && meter.getStepCount() > minStepCount),
                            () -> meter.runWithin(
                                    task.isLimited ? SHORT_CHECK_STEPS : Long.MAX_VALUE,
                                    () -> ConcurrentChecker.checkRequest(
                                            state, task.request.submission(), task.minLogTimeMs, pendingCommands)));
        } catch (WorkMeter.LimitExceededException e) {
            return null;
        }
    }
}
