package io.interlock.gateway.proxy;

import static java.util.Comparator.comparing;

import io.interlock.iec104.asdu.Cause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The relayed interrogations that the outstation has not ended. The reply to a slow one can overlap later ones. */
final class InterrogationRoutes {
    /** A new interrogation removes the routes that have had no response for this long, because some stations never terminate. */
    private static final long ROUTE_LIFETIME_MS = 60_000;

    private final List<Route> routes = new ArrayList<>();

    /** The latest interrogation, until it ends. */
    private @Nullable Route current;

    /** The interrogation to which a response belongs. */
    enum Match {
        NONE,
        EARLIER,
        CURRENT
    }

    private static final class Route {
        final RawAsdu request;
        final long startMs;
        final BitSet confirmedAddresses = new BitSet();
        final BitSet endedAddresses = new BitSet();
        long lastResponseMs;

        /** Null once the link has stopped. */
        @Nullable
        ScadaLink link;

        Route(ScadaLink link, RawAsdu request, long startMs) {
            this.link = link;
            this.request = request;
            this.startMs = startMs;
            lastResponseMs = startMs;
        }

        boolean expectsReply(int commonAddress, int qualifier) {
            return request.getQualifier() == qualifier
                    && (request.isBroadcast() || request.getCommonAddress() == commonAddress)
                    && !endedAddresses.get(commonAddress);
        }

        boolean hasCommonAddress(int commonAddress) {
            return request.getCommonAddress() == commonAddress || confirmedAddresses.get(commonAddress);
        }
    }

    void addRequest(ScadaLink link, RawAsdu request, long nowMs) {
        routes.removeIf(route -> !route.equals(current) && nowMs - route.lastResponseMs > ROUTE_LIFETIME_MS);
        current = new Route(link, request, nowMs);
        routes.add(current);
    }

    void removeLink(ScadaLink link) {
        routes.stream().filter(route -> link.equals(route.link)).forEach(route -> route.link = null);
    }

    boolean hasCurrentRequest() {
        return current != null;
    }

    /** Passes a mirrored interrogation, or interrogated data, to the links that wait for it. */
    Match routeResponse(RawAsdu response, long nowMs) {
        boolean isMirror = response.getCategory() == RawAsdu.Category.INTERROGATION;
        List<Route> targets = isMirror ? listMirrorTargets(response) : listDataTargets(response);
        if (targets.isEmpty()) {
            return Match.NONE;
        }
        Match match = current != null && targets.contains(current) ? Match.CURRENT : Match.EARLIER;
        // Only the newest route is renewed, so that repeated interrogations without a termination do not accumulate.
        targets.getLast().lastResponseMs = nowMs;
        if (isMirror) {
            applyMirror(targets.getFirst(), response);
        }
        targets.stream()
                .map(route -> route.link)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(link -> link.sendAsdu(response));
        return match;
    }

    /** Data does not show which of two equal interrogations it answers, so both get it. */
    private List<Route> listDataTargets(RawAsdu data) {
        int commonAddress = data.getCommonAddress();
        List<Route> targets = new ArrayList<>(listCandidates(commonAddress, data.getCause()));
        // Some stations include data of other common addresses in a reply.
        if (current != null && targets.stream().noneMatch(route -> route.hasCommonAddress(commonAddress))) {
            targets.add(current);
        }
        return targets;
    }

    /** Returns at most one route: for a termination the oldest confirmed one, and otherwise the newest. */
    private List<Route> listMirrorTargets(RawAsdu mirror) {
        int commonAddress = mirror.getCommonAddress();
        List<Route> candidates = listCandidates(commonAddress, mirror.getQualifier());
        if (candidates.isEmpty()) {
            return current == null ? List.of() : List.of(current);
        }
        boolean isTermination = mirror.getCause() == Cause.ACTIVATION_TERMINATION;
        return List.of(candidates.stream()
                .filter(route -> route.confirmedAddresses.get(commonAddress) == isTermination)
                .max(comparing((Route route) -> mirror.hasSameOriginator(route.request))
                        .thenComparingLong(route -> isTermination ? -route.startMs : route.startMs))
                .orElseGet(candidates::getLast));
    }

    private List<Route> listCandidates(int commonAddress, int qualifier) {
        return routes.stream()
                .filter(route -> route.expectsReply(commonAddress, qualifier))
                .toList();
    }

    private void applyMirror(Route route, RawAsdu mirror) {
        if (!mirror.isLastResponse()) {
            route.confirmedAddresses.set(mirror.getCommonAddress());
        } else if (mirror.isBroadcast() || mirror.getCommonAddress() == route.request.getCommonAddress()) {
            routes.remove(route);
            current = route.equals(current) ? null : current;
        } else {
            // Each common address may terminate a broadcast separately, and their number is unknown.
            route.endedAddresses.set(mirror.getCommonAddress());
        }
    }
}
