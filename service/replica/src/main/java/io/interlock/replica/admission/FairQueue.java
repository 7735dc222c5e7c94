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
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue that serves users round-robin, and the urgent items of a user first. On overflow it evicts the newest
 * item of the user with the most items, an urgent one only if that user has no other.
 */
public final class FairQueue<T> {
    private final int capacity;
    private final LinkedHashMap<String, UserQueue<T>> queueByUser = new LinkedHashMap<>();
    private int size;

    private static final class UserQueue<T> {
        final ArrayDeque<T> urgentItems = new ArrayDeque<>(1);
        final ArrayDeque<T> normalItems = new ArrayDeque<>(1);

        int getSize() {
            return urgentItems.size() + normalItems.size();
        }
    }

    public FairQueue(int capacity) {
        this.capacity = capacity;
    }

    /** Adds {@code item} and returns the evicted item, which may be {@code item} itself, or null. */
    public @Nullable T add(String user, boolean isUrgent, T item) {
        UserQueue<T> queue = queueByUser.computeIfAbsent(user, key -> new UserQueue<>());
        (isUrgent ? queue.urgentItems : queue.normalItems).addLast(item);
        return ++size > capacity ? evictItem() : null;
    }

    /** Removes and returns the next item, or null if the queue is empty. */
    public @Nullable T poll() {
        return isEmpty() ? null : removeNextItem(queueByUser.firstEntry().getKey());
    }

    /** Removes and returns the next item of a user that satisfies {@code isEligible}, or null if there is none. */
    public @Nullable T poll(Predicate<String> isEligible) {
        return queueByUser.keySet().stream()
                .filter(isEligible)
                .findFirst()
                .map(this::removeNextItem)
                .orElse(null);
    }

    /**
     * Removes and returns the items that are not urgent and satisfy {@code isExpired}, at most {@code maxCount}. It tests
     * each user's items from the oldest up to the first that has not expired, and no user loses a turn.
     */
    public List<T> removeExpiredItems(Predicate<T> isExpired, int maxCount) {
        List<T> expiredItems = new ArrayList<>();
        Iterator<UserQueue<T>> queues = queueByUser.sequencedValues().reversed().iterator();
        while (expiredItems.size() < maxCount && queues.hasNext()) {
            UserQueue<T> queue = queues.next();
            while (expiredItems.size() < maxCount
                    && !queue.normalItems.isEmpty()
                    && isExpired.test(queue.normalItems.getFirst())) {
                expiredItems.add(queue.normalItems.removeFirst());
            }
            if (queue.getSize() == 0) {
                queues.remove();
            }
        }
        size -= expiredItems.size();
        return expiredItems;
    }

    public int getSize() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    private T removeNextItem(String user) {
        UserQueue<T> queue = Objects.requireNonNull(queueByUser.remove(user));
        T item = (queue.urgentItems.isEmpty() ? queue.normalItems : queue.urgentItems).removeFirst();
        if (queue.getSize() > 0) {
            queueByUser.put(user, queue);
        }
        size--;
        return item;
    }

    private T evictItem() {
        Map.Entry<String, UserQueue<T>> longest = Collections.max(
                queueByUser.entrySet(),
                Comparator.comparingInt(entry -> entry.getValue().getSize()));
        UserQueue<T> queue = longest.getValue();
        T item = (queue.normalItems.isEmpty() ? queue.urgentItems : queue.normalItems).removeLast();
        if (queue.getSize() == 0) {
            queueByUser.remove(longest.getKey());
        }
        size--;
        return item;
    }
}
