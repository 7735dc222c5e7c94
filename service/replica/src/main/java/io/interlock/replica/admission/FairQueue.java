package io.interlock.replica.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue that serves users round-robin, and each user's items by priority. An urgent item may take one of its
 * user's later turns, and so passes other users' items, but a flood of urgent items gets only its user's share. On
 * overflow the queue evicts the newest item of the lowest priority from the user with the most items.
 */
public final class FairQueue<T> {
    /** The turns that a user may take in advance, for each level of priority. */
    static final int ADVANCE_TURNS = 8;

    /** A user with more urgent items of one priority takes no turn in advance. Each new arrival would otherwise wait for 16 of them. */
    static final int MAX_ADVANCING_ITEMS = 32;

    private static final int PRIORITY_COUNT = RequestPriority.values().length;

    private final int capacity;
    private final int maxAdvancingCount;

    /** In the order of their last turn. It keeps a user without items until the others have had as many turns. */
    private final LinkedHashMap<String, UserQueue<T>> queueByUser = new LinkedHashMap<>();

    private long round;
    private int size;

    private static final class UserQueue<T> {
        final List<ArrayDeque<T>> itemsByPriority = Stream.generate(() -> new ArrayDeque<T>(1))
                .limit(PRIORITY_COUNT)
                .toList();
        long nextRound;
        int size;

        int findHighestPriority() {
            int priority = PRIORITY_COUNT - 1;
            while (itemsByPriority.get(priority).isEmpty()) {
                priority--;
            }
            return priority;
        }
    }

    public FairQueue(int capacity) {
        this(capacity, MAX_ADVANCING_ITEMS);
    }

    private FairQueue(int capacity, int maxAdvancingCount) {
        this.capacity = capacity;
        this.maxAdvancingCount = maxAdvancingCount;
    }

    /** Returns a queue in which priorities only order the items of each user. Its caller must bound it. */
    public static <T> FairQueue<T> createRoundRobin() {
        return new FairQueue<>(Integer.MAX_VALUE, 0);
    }

    /** Adds {@code item} and returns the evicted item, which may be {@code item} itself, or null. */
    public @Nullable T add(String user, RequestPriority priority, T item) {
        if (size == 0) {
            queueByUser.clear();
        }
        UserQueue<T> queue = queueByUser.computeIfAbsent(user, key -> new UserQueue<>());
        queue.nextRound = Math.max(queue.nextRound, round);
        queue.itemsByPriority.get(priority.ordinal()).addLast(item);
        queue.size++;
        return ++size > capacity ? evictItem() : null;
    }

    /** Removes and returns the next item, or null if the queue is empty. */
    public @Nullable T poll() {
        return poll(user -> true);
    }

    /** Removes and returns the next item of a user that satisfies {@code isEligible}, or null if there is none. */
    public @Nullable T poll(Predicate<String> isEligible) {
        String nextUser = null;
        long minRank = Long.MAX_VALUE;
        long minRound = Long.MAX_VALUE;
        Iterator<Map.Entry<String, UserQueue<T>>> entries =
                queueByUser.entrySet().iterator();
        while (entries.hasNext()) {
            Map.Entry<String, UserQueue<T>> entry = entries.next();
            UserQueue<T> queue = entry.getValue();
            // A user who is not eligible saves up no turns.
            queue.nextRound = Math.max(queue.nextRound, round);
            if (queue.size == 0 && queue.nextRound == round) {
                entries.remove();
            } else if (queue.size > 0 && isEligible.test(entry.getKey())) {
                int priority = queue.findHighestPriority();
                boolean isFlood = queue.itemsByPriority.get(priority).size() > maxAdvancingCount;
                long rank = queue.nextRound - (isFlood ? 0 : (long) ADVANCE_TURNS * priority);
                minRound = Math.min(minRound, queue.nextRound);
                if (rank < minRank) {
                    minRank = rank;
                    nextUser = entry.getKey();
                }
            }
        }
        if (nextUser == null) {
            return null;
        }
        round = minRound;
        UserQueue<T> queue = Objects.requireNonNull(queueByUser.get(nextUser));
        queueByUser.putLast(nextUser, queue);
        queue.nextRound++;
        queue.size--;
        size--;
        return queue.itemsByPriority.get(queue.findHighestPriority()).removeFirst();
    }

    /**
     * Removes and returns the items that satisfy {@code isExpired}, at most {@code maxCount}. It tests
     * each user's items of each priority from the oldest up to the first that has not expired, and no user loses a turn.
     * It skips each user with at most {@code maxExemptCount} items.
     */
    public List<T> removeExpiredItems(Predicate<T> isExpired, int maxCount, int maxExemptCount) {
        List<T> expiredItems = new ArrayList<>();
        Iterator<UserQueue<T>> queues = queueByUser.sequencedValues().reversed().iterator();
        while (expiredItems.size() < maxCount && queues.hasNext()) {
            UserQueue<T> queue = queues.next();
            if (queue.size <= maxExemptCount) {
                continue;
            }
            for (ArrayDeque<T> items : queue.itemsByPriority) {
                while (expiredItems.size() < maxCount && !items.isEmpty() && isExpired.test(items.getFirst())) {
                    expiredItems.add(items.removeFirst());
                    queue.size--;
                }
            }
        }
        size -= expiredItems.size();
        return expiredItems;
    }

    public int getSize() {
        return size;
    }

    public int countItems(String user) {
        UserQueue<T> queue = queueByUser.get(user);
        return queue == null ? 0 : queue.size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    private T evictItem() {
        UserQueue<T> longest = Collections.max(queueByUser.values(), Comparator.comparingInt(queue -> queue.size));
        longest.size--;
        size--;
        return longest.itemsByPriority.stream()
                .filter(items -> !items.isEmpty())
                .findFirst()
                .orElseThrow()
                .removeLast();
    }
}
