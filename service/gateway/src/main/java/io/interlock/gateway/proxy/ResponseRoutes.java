package io.interlock.gateway.proxy;

import static java.util.Comparator.comparing;

import io.interlock.iec104.asdu.Cause;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the relayed request, other than an interrogation, that a response mirrors. IEC 104 has no request id, and a station
 * may omit responses or replace their fields, so the requests with the response's {@link RawAsdu.Key} are ranked.
 */
final class ResponseRoutes {
    private static final int MAX_ROUTES = 1_024;

    /** A request that is unconfirmed for this long ranks below later ones, because the station may have discarded it. */
    private static final long CONFIRMATION_TIMEOUT_MS = 5_000;

    private final Deque<Route> routes = new ArrayDeque<>();
    private long requestCount;

    private enum Phase {
        UNCONFIRMED,
        CONFIRMED,
        ENDED
    }

    private static final class Route {
        final RawAsdu request;
        final long sequence;
        final long sendTimeMs;
        Phase phase = Phase.UNCONFIRMED;

        /** Null once the link has stopped. The route remains, so that no other link gets its responses. */
        @Nullable
        ScadaLink link;

        Route(ScadaLink link, RawAsdu request, long sequence, long sendTimeMs) {
            this.link = link;
            this.request = request;
            this.sequence = sequence;
            this.sendTimeMs = sendTimeMs;
        }

        boolean isOverdue(long nowMs) {
            return phase == Phase.UNCONFIRMED && nowMs - sendTimeMs > CONFIRMATION_TIMEOUT_MS;
        }

        boolean expectsTermination() {
            return phase != Phase.ENDED && request.getCause() == Cause.ACTIVATION && !request.isSelect();
        }
    }

    void addRequest(ScadaLink link, RawAsdu request, long nowMs) {
        RawAsdu.Key key = request.getKey();
        routes.removeIf(route -> route.request.getKey().equals(key)
                && (route.phase == Phase.ENDED || (link.equals(route.link) && route.isOverdue(nowMs))));
        routes.add(new Route(link, request, requestCount++, nowMs));
        if (routes.size() > MAX_ROUTES) {
            routes.removeFirst();
        }
    }

    void removeLink(ScadaLink link) {
        routes.stream().filter(route -> link.equals(route.link)).forEach(route -> route.link = null);
    }

    /** Passes {@code response} to the link whose request it answers, and returns false if there is none. */
    boolean routeResponse(RawAsdu response, long nowMs) {
        List<Route> candidates = listCandidates(response.getKey());
        if (candidates.isEmpty()) {
            return false;
        }
        Optional<Route> match = response.getCause() == Cause.ACTIVATION_TERMINATION
                ? findTerminatedRoute(candidates, response)
                : findConfirmedRoute(candidates, response, nowMs);
        // Each common address answers a broadcast separately.
        match.filter(route -> !route.request.isBroadcast() || response.isBroadcast())
                .ifPresent(route -> route.phase =
                        route.expectsTermination() && !response.isLastResponse() ? Phase.CONFIRMED : Phase.ENDED);
        ScadaLink link = match.orElseGet(candidates::getLast).link;
        if (link != null) {
            link.sendAsdu(response);
        }
        return link != null;
    }

    private List<Route> listCandidates(RawAsdu.Key key) {
        List<RawAsdu.Key> keys = List.of(key, key.toBroadcast());
        return routes.stream()
                .filter(route -> keys.contains(route.request.getKey()))
                .toList();
    }

    /** Among equal requests the oldest matches, because a station confirms in order. */
    private static Optional<Route> findConfirmedRoute(List<Route> candidates, RawAsdu response, long nowMs) {
        return candidates.stream()
                .filter(route -> route.phase == Phase.UNCONFIRMED
                        && (response.isRejection() || response.getCause() == route.request.getConfirmationCause()))
                .max(comparing((Route route) -> response.isMirrorOf(route.request))
                        .thenComparing(route -> !route.isOverdue(nowMs))
                        .thenComparing(route -> response.hasSameOriginator(route.request))
                        .thenComparing(route -> response.isSelect() == route.request.isSelect())
                        .thenComparingLong(route -> route.isOverdue(nowMs) || route.request.isBroadcast()
                                ? route.sequence
                                : Long.MAX_VALUE - route.sequence));
    }

    /** Among equal requests the newest matches, because an older one may never be terminated. */
    private static Optional<Route> findTerminatedRoute(List<Route> candidates, RawAsdu response) {
        return candidates.stream()
                .filter(Route::expectsTermination)
                .max(comparing((Route route) -> response.isMirrorOf(route.request))
                        .thenComparing(route -> route.phase == Phase.CONFIRMED)
                        .thenComparing(route -> response.hasSameOriginator(route.request))
                        .thenComparingLong(route -> route.sequence));
    }
}
