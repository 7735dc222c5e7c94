package io.interlock.replica.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Simulates a busy thread: it queues the tasks that are submitted between {@link #pause} and {@link #resume}. */
public final class PausableExecutor implements Executor {
    private final Executor delegate;
    private final List<Runnable> queuedTasks = new ArrayList<>();
    private boolean isPaused;

    PausableExecutor(Executor delegate) {
        this.delegate = delegate;
    }

    @Override
    public void execute(Runnable task) {
        if (isPaused) {
            queuedTasks.add(task);
        } else {
            delegate.execute(task);
        }
    }

    public void pause() {
        isPaused = true;
    }

    public void resume() {
        isPaused = false;
        queuedTasks.forEach(delegate::execute);
        queuedTasks.clear();
    }
}
