package io.interlock.replica.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the requests that one replica has accepted and not answered. A user who has few pending requests is admitted
 * even when other users have reached the shared limit. Urgent requests have twice each limit. Thread-safe.
 */
public final class AdmissionLimiter {
    /** The pending requests that each user may have beyond the shared limit. */
    static final int RESERVED_PER_USER = 8;

    private static final int SHARED_LIMIT_FACTOR = 2;

    /** Copies are shed first: they may fill only this part of each limit. */
    private static final int COPY_LIMIT_DIVISOR = 4;

    private final int maxPendingPerUser;
    private final Map<String, Integer> pendingCountByUser = new HashMap<>();
    private int pendingCount;

    public AdmissionLimiter(int maxPendingPerUser) {
        this.maxPendingPerUser = maxPendingPerUser;
    }

    /** Returns whether the request is admitted. The caller must then call {@link #release} once. */
    public synchronized boolean tryAcquire(String user, boolean isUrgent) {
        int scale = isUrgent ? 2 : 1;
        int userCount = pendingCountByUser.getOrDefault(user, 0);
        boolean hasSharedCapacity = pendingCount < scale * SHARED_LIMIT_FACTOR * maxPendingPerUser;
        if (userCount >= scale * maxPendingPerUser || (!hasSharedCapacity && userCount >= scale * RESERVED_PER_USER)) {
            return false;
        }
        pendingCountByUser.put(user, userCount + 1);
        pendingCount++;
        return true;
    }

    /** As {@link #tryAcquire}, for the copy of a request that another replica has received. */
    public synchronized boolean tryAcquireCopy(String user) {
        return pendingCountByUser.getOrDefault(user, 0) < maxPendingPerUser / COPY_LIMIT_DIVISOR
                && pendingCount < SHARED_LIMIT_FACTOR * maxPendingPerUser / COPY_LIMIT_DIVISOR
                && tryAcquire(user, false);
    }

    public synchronized void release(String user) {
        pendingCountByUser.computeIfPresent(user, (key, count) -> count == 1 ? null : count - 1);
        pendingCount--;
    }

    public synchronized int getPendingCount() {
        return pendingCount;
    }
}
