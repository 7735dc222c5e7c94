package io.interlock.server.http.routing;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares a capacity, such as connections or bytes, among clients. A client gets more only while it holds less than is
 * free, so none can lock out the others. The total exceeds the capacity by less than one acquisition. Thread-safe.
 */
public final class SharedQuota {
    private final Map<String, Long> amountByClient = new HashMap<>();
    private long freeAmount;

    public SharedQuota(long capacity) {
        freeAmount = capacity;
    }

    /** Returns whether {@code client} gets {@code amount}, which it must then release. An amount of 0 always succeeds. */
    public synchronized boolean tryAcquire(String client, long amount) {
        if (amount > 0 && !hasCapacity(client)) {
            return false;
        }
        addAmount(client, amount);
        return true;
    }

    public synchronized boolean hasCapacity(String client) {
        return amountByClient.getOrDefault(client, 0L) < freeAmount;
    }

    public synchronized void release(String client, long amount) {
        addAmount(client, -amount);
    }

    /** Charges {@code amount} even beyond the capacity. */
    synchronized void addAmount(String client, long amount) {
        amountByClient.merge(client, amount, Long::sum);
        amountByClient.remove(client, 0L);
        freeAmount -= amount;
    }
}
