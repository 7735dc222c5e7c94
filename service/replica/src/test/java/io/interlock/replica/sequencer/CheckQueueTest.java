package io.interlock.replica.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.replica.admission.RequestPriority;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckQueueTest {
    private final CheckQueue queue = new CheckQueue(3);

    @Test
    void reservesAWorkerForShortChecks() {
        List<CheckTask> longTasks = Stream.generate(() -> addTask("alice", RequestPriority.IMMEDIATE, true))
                .limit(3)
                .toList();
        assertThat(List.of(queue.takeNextTask(), queue.takeNextTask()))
                .isEqualTo(longTasks.subList(0, 2))
                .noneMatch(task -> task.isLimited);
        assertThat(queue.takeNextTask()).isNull();

        CheckTask shortTask = addTask("alice", RequestPriority.NORMAL, false);

        assertThat(queue.takeNextTask()).isSameAs(shortTask);
        assertThat(shortTask.isLimited).isTrue();
    }

    @Test
    void startsALongCheckBeforeShortOnesOnAWorkerWithoutALimit() {
        addTask("alice", RequestPriority.IMMEDIATE, false);
        CheckTask longTask = addTask("bob", RequestPriority.NORMAL, true);

        assertThat(queue.takeNextTask()).isSameAs(longTask);
    }

    @Test
    void letsAnotherUserPassABurstOfUrgentRequests() {
        CheckTask first = addTask("burst", RequestPriority.IMMEDIATE, false);
        addTask("burst", RequestPriority.IMMEDIATE, false);
        CheckTask other = addTask("alice", RequestPriority.NORMAL, false);

        assertThat(List.of(queue.takeNextTask(), queue.takeNextTask())).containsExactly(first, other);
    }

    @Test
    void evictsALongCheckOfABurstOnlyForAUserWithFewer() {
        addTask("burst", RequestPriority.NORMAL, true);
        CheckTask newestOfLowestPriority = addTask("burst", RequestPriority.NORMAL, true);
        addTask("burst", RequestPriority.IMMEDIATE, true);
        addTask("bob", RequestPriority.NORMAL, true);

        assertThat(queue.evictLongTaskFor("burst")).isNull();
        assertThat(queue.evictLongTaskFor("alice")).isSameAs(newestOfLowestPriority);
        assertThat(queue.evictLongTaskFor("bob")).isNull();
        assertThat(queue.countWaitingTasks(true)).isEqualTo(3);
    }

    private CheckTask addTask(String user, RequestPriority priority, boolean isLong) {
        Submission submission = new Submission(user, new Request.NoOperation("key"));
        CheckTask task = new CheckTask(new QueuedRequest(submission, null, priority, 0, 0, result -> {}), "Q0");
        task.isLong = isLong;
        queue.addTask(task);
        return task;
    }
}
