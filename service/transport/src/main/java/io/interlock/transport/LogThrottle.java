package io.interlock.transport;

import java.time.Duration;
import java.util.LinkedHashMap;

/** Allows one log line in each interval for each of the most recently logged keys. Thread-safe. */
final class LogThrottle<K> {
    private static final int MAX_KEY_COUNT = 8_192;

    private final long intervalNs;
    private final LinkedHashMap<K, Long> loggedNsByKey = new LinkedHashMap<>();

    LogThrottle(Duration interval) {
        intervalNs = interval.toNanos();
    }

    synchronized boolean tryLog(K key, long nowNs) {
        Long loggedNs = loggedNsByKey.get(key);
        if (loggedNs != null && nowNs - loggedNs < intervalNs) {
            return false;
        }
        loggedNsByKey.putLast(key, nowNs);
        if (loggedNsByKey.size() > MAX_KEY_COUNT) {
            loggedNsByKey.pollFirstEntry();
        }
        return true;
    }
}
