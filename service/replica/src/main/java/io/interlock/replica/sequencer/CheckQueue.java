package io.interlock.replica.sequencer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The checks that wait for a worker or run on one. Some workers only start checks with a small work limit, so long ones never
 * occupy all of them. Thread-safe, so that a worker takes its next check by itself.
 */
final class CheckQueue {
    /** One in this many workers is reserved for short checks. */
    private static final int WORKERS_PER_RESERVED_WORKER = 3;

    private final int workerCount;
    private final int maxUnlimitedCount;
    private final List<CheckTask> waitingTasks = new ArrayList<>();
    private final List<CheckTask> runningTasks = new ArrayList<>();

    /** The users with the fewest running checks come first, so that a burst delays no one else. Then urgent requests, then the oldest. */
    private final Comparator<CheckTask> order = Comparator.<CheckTask>comparingInt(
                    task -> countTasks(runningTasks, other -> other.getUser().equals(task.getUser())))
            .thenComparing(task -> task.request.priority(), Comparator.reverseOrder());

    CheckQueue(int workerCount) {
        this.workerCount = workerCount;
        maxUnlimitedCount = Math.max(1, workerCount - Math.max(1, workerCount / WORKERS_PER_RESERVED_WORKER));
    }

    synchronized int countWaitingTasks(boolean isLong) {
        return countTasks(waitingTasks, task -> task.isLong == isLong);
    }

    synchronized void addTask(CheckTask task) {
        waitingTasks.add(task);
    }

    /**
     * Removes and returns the newest, least urgent long task of the user with the most that wait, to make room for one of {@code user}.
     * Returns null unless that leaves the other user at least as many.
     */
    synchronized @Nullable CheckTask evictLongTaskFor(String user) {
        Map<String, List<CheckTask>> tasksByUser = waitingTasks.stream()
                .filter(task -> task.isLong && !task.isTag())
                .collect(Collectors.groupingBy(CheckTask::getUser, LinkedHashMap::new, Collectors.toList()));
        List<CheckTask> longest = tasksByUser.values().stream()
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        if (longest.size() < tasksByUser.getOrDefault(user, List.of()).size() + 2) {
            return null;
        }
        CheckTask evicted = Collections.min(longest.reversed(), Comparator.comparing(task -> task.request.priority()));
        waitingTasks.remove(evicted);
        return evicted;
    }

    synchronized void clearWaitingTasks() {
        waitingTasks.clear();
    }

    synchronized void removeRunningTask(CheckTask task) {
        runningTasks.remove(task);
    }

    /** Returns the task to start, with its {@link CheckTask#isLimited} set, or null. A long one takes the first worker that it may use. */
    synchronized @Nullable CheckTask takeNextTask() {
        if (waitingTasks.isEmpty() || runningTasks.size() == workerCount) {
            return null;
        }
        boolean isLimited = countTasks(runningTasks, task -> !task.isLimited) == maxUnlimitedCount;
        boolean isLong = !isLimited && countWaitingTasks(true) > 0;
        CheckTask next = waitingTasks.stream()
                .filter(task -> task.isLong == isLong)
                .min(order)
                .orElse(null);
        if (next != null) {
            next.isLimited = isLimited;
            waitingTasks.remove(next);
            runningTasks.add(next);
        }
        return next;
    }

    private static int countTasks(List<CheckTask> tasks, Predicate<CheckTask> filter) {
        int count = 0;
        for (CheckTask task : tasks) {
            count += filter.test(task) ? 1 : 0;
        }
        return count;
    }
}
