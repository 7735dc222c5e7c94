package io.interlock.gateway.stationlink;

import io.interlock.gateway.stream.StationSession;
import io.interlock.transport.TokenBuckets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the connections of each station, and how often it may subscribe. Every new connection has a full rate limit
 * and costs each replica a snapshot, so reconnecting would otherwise evade that limit. Thread-safe.
 */
final class LinkLimiter {
    private static final int MAX_CONNECTIONS_PER_STATION = 4;
    private static final int SUBSCRIPTIONS_PER_SECOND = 2;
    private static final int SUBSCRIPTION_BURST = 10;

    private final TokenBuckets<String> subscriptions = new TokenBuckets<>(SUBSCRIPTIONS_PER_SECOND, SUBSCRIPTION_BURST);
    private final Map<String, Deque<StationSession>> sessionsByStation = new HashMap<>();

    /** Adds {@code session}. Beyond the limit it closes the oldest, which is the most likely to be half open. */
    synchronized void addSession(String station, StationSession session) {
        Deque<StationSession> sessions = sessionsByStation.computeIfAbsent(station, key -> new ArrayDeque<>());
        sessions.add(session);
        if (sessions.size() > MAX_CONNECTIONS_PER_STATION) {
            sessions.removeFirst().close("the station has more than " + MAX_CONNECTIONS_PER_STATION + " connections");
        }
    }

    synchronized void removeSession(String station, StationSession session) {
        sessionsByStation.computeIfPresent(station, (key, sessions) -> {
            sessions.remove(session);
            return sessions.isEmpty() ? null : sessions;
        });
    }

    synchronized boolean trySubscribe(String station, long nowNs) {
        boolean isAllowed = subscriptions.hasToken(station, nowNs);
        if (isAllowed) {
            subscriptions.consumeToken(station, nowNs);
        }
        return isAllowed;
    }
}
