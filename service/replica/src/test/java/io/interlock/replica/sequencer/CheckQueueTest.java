package io.interlock.replica.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.replica.admission.RequestPriority;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckQueueTest {
    private CheckQueue queue = new CheckQueue(3);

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

        assertThat(queue.evictLongTaskFor(createTask("burst", RequestPriority.IMMEDIATE)))
                .isNull();
        assertThat(queue.evictLongTaskFor(createTask("alice", RequestPriority.NORMAL)))
                .isSameAs(newestOfLowestPriority);
        assertThat(queue.evictLongTaskFor(createTask("bob", RequestPriority.IMMEDIATE)))
                .isNull();
        assertThat(queue.countWaitingTasks(true)).isEqualTo(3);
    }

    @Test
    void evictsAnUrgentCheckOnlyForAnUrgentOne() {
        addTask("burst", RequestPriority.OPENING, true);
        CheckTask newest = addTask("burst", RequestPriority.OPENING, true);

        assertThat(queue.evictLongTaskFor(createTask("alice", RequestPriority.NORMAL)))
                .isNull();
        assertThat(queue.evictLongTaskFor(createTask("alice", RequestPriority.OPENING)))
                .isSameAs(newest);
    }

    @Test
    void givesABurstOneTurnInEachRoundAlsoWhileNoneOfItsChecksRuns() {
        for (String user : List.of("burst", "burst", "burst", "alice", "bob", "carol")) {
            addTask(user, user.equals("burst") ? RequestPriority.IMMEDIATE : RequestPriority.NORMAL, false);
        }

        assertThat(Stream.generate(this::runNextTask).limit(6).map(CheckTask::getUser))
                .containsExactly("burst", "alice", "bob", "carol", "burst", "burst");
    }

    @Test
    void leavesAWorkerWithoutALimitToTheLongCheckOfAnotherUser() {
        queue = new CheckQueue(6);
        for (int index = 0; index < 4; index++) {
            addTask("burst", RequestPriority.IMMEDIATE, true);
        }
        assertThat(Stream.generate(queue::takeNextTask).takeWhile(Objects::nonNull))
                .hasSize(3);

        CheckTask other = addTask("alice", RequestPriority.NORMAL, true);

        assertThat(queue.takeNextTask()).isSameAs(other);
        assertThat(other.isLimited).isFalse();
    }

    @Test
    void givesTheLongChecksOfABurstOneWorkerWhileOtherUsersHaveABacklog() {
        for (String user : List.of("alice", "bob", "carol")) {
            addTask("burst", RequestPriority.IMMEDIATE, true);
            addTask(user, RequestPriority.NORMAL, false);
        }

        assertThat(List.of(queue.takeNextTask(), queue.takeNextTask()))
                .map(CheckTask::getUser)
                .containsExactly("burst", "alice");
    }

    private CheckTask runNextTask() {
        CheckTask task = queue.takeNextTask();
        queue.removeRunningTask(task);
        return task;
    }

    private static CheckTask createTask(String user, RequestPriority priority) {
        Submission submission = new Submission(user, new Request.NoOperation("key"));
        return new CheckTask(new QueuedRequest(submission, null, priority, 0, 0, result -> {}), "Q0");
    }

    private CheckTask addTask(String user, RequestPriority priority, boolean isLong) {
        CheckTask task = createTask(user, priority);
        task.isLong = isLong;
        queue.addTask(task);
        return task;
    }
}
