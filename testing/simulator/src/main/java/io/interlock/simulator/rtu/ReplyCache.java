package io.interlock.simulator.rtu;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** The previous values of recently changed points, with which a station still answers interrogations. */
final class ReplyCache {
    private final long lifetimeNs;
    private final boolean repeatsEveryValue;
    private final Map<Integer, Deque<CachedValue>> valuesByPointIndex = new HashMap<>();

    private record CachedValue(int value, long expiryNs) {}

    /** With {@code repeatsEveryValue}, it holds the image of {@code lifetimeNs} ago. Otherwise it skips to the current value. */
    ReplyCache(long lifetimeNs, boolean repeatsEveryValue) {
        this.lifetimeNs = lifetimeNs;
        this.repeatsEveryValue = repeatsEveryValue;
    }

    void cacheValue(int pointIndex, int value, long nowNs) {
        Deque<CachedValue> values = getUnexpiredValues(pointIndex, nowNs);
        if (repeatsEveryValue || values.isEmpty()) {
            values.add(new CachedValue(value, nowNs + lifetimeNs));
        }
    }

    int getValue(int pointIndex, int currentValue, long nowNs) {
        CachedValue cached = valuesByPointIndex.containsKey(pointIndex)
                ? getUnexpiredValues(pointIndex, nowNs).peekFirst()
                : null;
        return cached == null ? currentValue : cached.value();
    }

    void clearValues() {
        valuesByPointIndex.clear();
    }

    private Deque<CachedValue> getUnexpiredValues(int pointIndex, long nowNs) {
        Deque<CachedValue> values = valuesByPointIndex.computeIfAbsent(pointIndex, key -> new ArrayDeque<>());
        while (!values.isEmpty() && values.getFirst().expiryNs() <= nowNs) {
            values.removeFirst();
        }
        return values;
    }
}
