package io.interlock.simulator.iec104;

import java.util.HashMap;
import java.util.Map;

/** The previous values of recently changed points, with which a station still answers interrogations. */
final class ReplyCache {
    private final long lifetimeNs;
    private final Map<Integer, CachedValue> valuesByPointIndex = new HashMap<>();

    private record CachedValue(int value, long expiryNs) {}

    ReplyCache(long lifetimeNs) {
        this.lifetimeNs = lifetimeNs;
    }

    /** Does not replace a value that has not expired. */
    void cacheValue(int pointIndex, int value, long nowNs) {
        valuesByPointIndex.merge(
                pointIndex,
                new CachedValue(value, nowNs + lifetimeNs),
                (cached, latest) -> cached.expiryNs() > nowNs ? cached : latest);
    }

    int getValue(int pointIndex, int currentValue, long nowNs) {
        CachedValue cached = valuesByPointIndex.get(pointIndex);
        return cached == null || cached.expiryNs() <= nowNs ? currentValue : cached.value();
    }

    void clearValues() {
        valuesByPointIndex.clear();
    }
}
