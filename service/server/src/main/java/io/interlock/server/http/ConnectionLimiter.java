package io.interlock.server.http;

import java.util.HashMap;
import java.util.Map;

/** Admits a connection only while its address holds fewer than are free, so no client can lock out the others. */
final class ConnectionLimiter {
    private final Map<String, Integer> countByAddress = new HashMap<>();
    private int freeCount;

    ConnectionLimiter(int maxConnectionCount) {
        freeCount = maxConnectionCount;
    }

    /** Returns whether the connection may stay open. The caller must then call {@link #releaseConnection} once. */
    synchronized boolean tryAdmitConnection(String address) {
        if (countByAddress.getOrDefault(address, 0) >= freeCount) {
            return false;
        }
        countByAddress.merge(address, 1, Integer::sum);
        freeCount--;
        return true;
    }

    synchronized void releaseConnection(String address) {
        countByAddress.computeIfPresent(address, (key, count) -> count == 1 ? null : count - 1);
        freeCount++;
    }
}
