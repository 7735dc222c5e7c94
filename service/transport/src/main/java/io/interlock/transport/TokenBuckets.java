package io.interlock.transport;

import java.util.LinkedHashMap;

/** A token bucket for each of the most recently charged keys. Thread-safe. */
public final class TokenBuckets<K> {
    private static final int MAX_KEY_COUNT = 65_536;

    /** An empty bucket has a token again after at most this long. */
    private static final long MAX_DEBT_NS = 5_000_000_000L;

    private final long tokenIntervalNs;
    private final long burstNs;
    private final LinkedHashMap<K, Long> fullAtNsByKey = new LinkedHashMap<>();

    public TokenBuckets(int tokensPerSecond, int burstTokenCount) {
        tokenIntervalNs = 1_000_000_000L / tokensPerSecond;
        burstNs = burstTokenCount * tokenIntervalNs;
    }

    public synchronized boolean hasToken(K key, long nowNs) {
        return getRefillTimeNs(key, nowNs) + tokenIntervalNs <= burstNs;
    }

    /** Takes a token, even from an empty bucket. */
    public synchronized void consumeToken(K key, long nowNs) {
        fullAtNsByKey.putLast(
                key,
                nowNs
                        + Math.min(
                                getRefillTimeNs(key, nowNs) + tokenIntervalNs,
                                burstNs - tokenIntervalNs + MAX_DEBT_NS));
        if (fullAtNsByKey.size() > MAX_KEY_COUNT) {
            fullAtNsByKey.pollFirstEntry();
        }
    }

    private long getRefillTimeNs(K key, long nowNs) {
        return Math.max(0, fullAtNsByKey.getOrDefault(key, nowNs) - nowNs);
    }
}
