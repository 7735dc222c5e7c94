package io.interlock.replica.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskBacklogTest {
    private final List<Runnable> scheduledTasks = new ArrayList<>();
    private final List<RuntimeException> failures = new ArrayList<>();
    private final List<Integer> results = new ArrayList<>();
    private final TaskBacklog backlog = new TaskBacklog(scheduledTasks::add, failures::add);

    @Test
    void makesTheCallerRunTheOldestTasksBeyondTheLimit() {
        int capacity = (int) (TaskBacklog.MAX_BACKLOG_BYTES / TaskBacklog.MAX_TASK_BYTES);
        IntStream.range(0, capacity + 2).forEach(index -> backlog.addTask(() -> results.add(index), Integer.MAX_VALUE));
        assertThat(results).containsExactly(0, 1);

        scheduledTasks.forEach(Runnable::run);
        assertThat(results).hasSize(capacity + 2).isSorted();
    }

    @Test
    void runsNoTaskAfterAFailure() {
        backlog.addTask(
                () -> {
                    throw new IllegalArgumentException("corrupt entry");
                },
                1);
        backlog.addTask(() -> results.add(1), 1);

        assertThatThrownBy(() -> backlog.runAndWait(() -> results.add(2))).isInstanceOf(IllegalStateException.class);
        assertThat(results).isEmpty();
        assertThat(failures).singleElement().isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void keepsTheOrderWhileTheCallerAndTheExecutorBothRunTasks() {
        int taskCount = 20_000;
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            TaskBacklog concurrent = new TaskBacklog(executor, failures::add);
            IntStream.range(0, taskCount)
                    .forEach(index -> concurrent.addTask(() -> results.add(index), TaskBacklog.MAX_TASK_BYTES));
            concurrent.runAndWait(() -> {});
            assertThat(results).hasSize(taskCount).isSorted();
        }
    }
}
