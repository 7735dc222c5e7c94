package io.interlock.replica.commit;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Runs tasks in order, one at a time, normally on its executor. A caller that must wait for them runs them itself, which
 * also works if it shares one thread with the executor, as in a simulation. No task runs after one has thrown. Thread-safe.
 */
final class TaskBacklog {
    static final long MAX_BACKLOG_BYTES = 8 << 20;

    /** One large payload, such as a model, does not make the next caller wait. */
    static final int MAX_TASK_BYTES = 1 << 20;

    private final Executor executor;
    private final Consumer<RuntimeException> failureHandler;
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile boolean hasFailed;

    private record Task(Runnable action, int bytes) {}

    TaskBacklog(Executor executor, Consumer<RuntimeException> failureHandler) {
        this.executor = executor;
        this.failureHandler = failureHandler;
    }

    /** Adds a task that holds {@code bytes} of input. Beyond the backlog's limit, the caller runs the oldest tasks. */
    void addTask(Runnable action, int bytes) {
        Task task = new Task(action, Math.min(bytes, MAX_TASK_BYTES));
        backlogBytes.addAndGet(task.bytes());
        tasks.add(task);
        if (isScheduled.compareAndSet(false, true)) {
            executor.execute(this::runScheduledTasks);
        }
        while (bytes > 0 && backlogBytes.get() > MAX_BACKLOG_BYTES) {
            runNextTask();
        }
    }

    /** Returns once {@code action} has run, behind all earlier tasks. Must not be called by a task. */
    void runAndWait(Runnable action) {
        AtomicBoolean isDone = new AtomicBoolean();
        tasks.add(new Task(
                () -> {
                    action.run();
                    isDone.set(true);
                },
                0));
        while (!isDone.get()) {
            if (hasFailed) {
                throw new IllegalStateException("The committed state is unusable after a failed task");
            }
            runNextTask();
        }
    }

    private void runScheduledTasks() {
        isScheduled.set(false);
        while (!tasks.isEmpty()) {
            runNextTask();
        }
    }

    private synchronized void runNextTask() {
        Task task = tasks.poll();
        if (task == null) {
            return;
        }
        try {
            if (!hasFailed) {
                task.action().run();
            }
        } catch (RuntimeException e) {
            hasFailed = true;
            failureHandler.accept(e);
        } finally {
            backlogBytes.addAndGet(-task.bytes());
        }
    }
}
