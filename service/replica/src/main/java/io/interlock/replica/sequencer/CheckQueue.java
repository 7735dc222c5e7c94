package io.interlock.replica.sequencer;

import io.interlock.replica.admission.FairQueue;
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

    /** Of the workers without a limit, one user leaves one in this many to the long checks of the others. */
    private static final int UNLIMITED_WORKERS_PER_SPARE_WORKER = 4;

    private final int workerCount;
    private final int maxUnlimitedCount;
    private final int maxUnlimitedCountPerUser;
    private final List<CheckTask> longTasks = new ArrayList<>();
    private final List<CheckTask> runningTasks = new ArrayList<>();
    private FairQueue<CheckTask> shortTasks = FairQueue.createRoundRobin();

    /** The users with the fewest running checks come first, so that a burst delays no one else. Then urgent requests, then the oldest. */
    private final Comparator<CheckTask> longTaskOrder = Comparator.<CheckTask>comparingInt(
                    task -> countRunningTasks(other -> other.getUser().equals(task.getUser())))
            .thenComparing(task -> task.request.priority(), Comparator.reverseOrder());

    CheckQueue(int workerCount) {
        this.workerCount = workerCount;
        maxUnlimitedCount = Math.max(1, workerCount - Math.max(1, workerCount / WORKERS_PER_RESERVED_WORKER));
        maxUnlimitedCountPerUser = maxUnlimitedCount - maxUnlimitedCount / UNLIMITED_WORKERS_PER_SPARE_WORKER;
    }

    synchronized int countWaitingTasks(boolean isLong) {
        return isLong ? longTasks.size() : shortTasks.getSize();
    }

    synchronized int countWaitingShortTasks(String user) {
        return shortTasks.countItems(user);
    }

    synchronized void addTask(CheckTask task) {
        if (task.isLong) {
            longTasks.add(task);
        } else {
            var unused = shortTasks.add(task.getUser(), task.request.priority(), task);
        }
    }

    /**
     * Removes and returns the newest, least urgent long task of the user with the most that wait, to make room for {@code newTask}.
     * Returns null unless that leaves the other user at least as many. Only an urgent task evicts an urgent one.
     */
    synchronized @Nullable CheckTask evictLongTaskFor(CheckTask newTask) {
        Map<String, List<CheckTask>> tasksByUser = longTasks.stream()
                .filter(task -> !task.isTag() && (newTask.isUrgent() || !task.isUrgent()))
                .collect(Collectors.groupingBy(CheckTask::getUser, LinkedHashMap::new, Collectors.toList()));
        List<CheckTask> longest = tasksByUser.values().stream()
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        if (longest.size()
                < tasksByUser.getOrDefault(newTask.getUser(), List.of()).size() + 2) {
            return null;
        }
        CheckTask evicted = Collections.min(longest.reversed(), Comparator.comparing(task -> task.request.priority()));
        longTasks.remove(evicted);
        return evicted;
    }

    /** Returns whether a long task of {@code user} waits. */
    synchronized boolean hasLongTask(String user) {
        return longTasks.stream().anyMatch(task -> task.getUser().equals(user));
    }

    synchronized void clearWaitingTasks() {
        longTasks.clear();
        shortTasks = FairQueue.createRoundRobin();
    }

    synchronized void removeRunningTask(CheckTask task) {
        runningTasks.remove(task);
    }

    /** Returns the task to start, with its {@link CheckTask#isLimited} set, or null. A long one takes the first worker that it may use. */
    synchronized @Nullable CheckTask takeNextTask() {
        if (runningTasks.size() == workerCount) {
            return null;
        }
        CheckTask next = longTasks.isEmpty()
                ? null
                : longTasks.stream()
                        .filter(this::canRunWithoutLimit)
                        .min(longTaskOrder)
                        .orElse(null);
        if (next == null) {
            next = shortTasks.poll();
        } else {
            longTasks.remove(next);
        }
        if (next != null) {
            next.isLimited = !canRunWithoutLimit(next);
            runningTasks.add(next);
        }
        return next;
    }

    /** While the short checks of other users have a backlog, a user gets one such worker. */
    private boolean canRunWithoutLimit(CheckTask task) {
        boolean hasBacklog = shortTasks.getSize() - shortTasks.countItems(task.getUser()) >= workerCount;
        return countRunningTasks(other -> !other.isLimited) < maxUnlimitedCount
                && countRunningTasks(
                                other -> !other.isLimited && other.getUser().equals(task.getUser()))
                        < (hasBacklog ? 1 : maxUnlimitedCountPerUser);
    }

    private int countRunningTasks(Predicate<CheckTask> filter) {
        int count = 0;
        for (CheckTask task : runningTasks) {
            count += filter.test(task) ? 1 : 0;
        }
        return count;
    }
}
