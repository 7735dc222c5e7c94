package io.interlock.gateway.proxy;

import static java.util.Objects.requireNonNull;

import io.interlock.gateway.iec104.StationChannel;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.link.LinkParameters;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Passes the SCADA's requests to one connection of the outstation, and the responses to the link that asked. The links
 * take turns, and use only part of the send window, so no link can delay another or the gateway's own commands.
 */
final class RequestRelay {
    private static final int MAX_WAITING_REQUESTS = 256;

    private static final long MIN_INTERROGATION_PAUSE_MS = 100;
    private static final long MAX_INTERROGATION_PAUSE_MS = 10_000;

    /** After this much silence, the next interrogation no longer waits for the termination of the current one. */
    private static final long INTERROGATION_SILENCE_MS = 2_000;

    private final StationChannel channel;
    private final int maxUnacknowledgedCount;
    private final Supplier<Set<Integer>> broadcastTargets;
    private final SequencedMap<ScadaLink, Deque<Waiting>> requestsByLink = new LinkedHashMap<>();
    private final SequencedMap<ScadaLink, Deque<Waiting>> interrogationsByLink = new LinkedHashMap<>();
    private final ResponseRoutes responseRoutes = new ResponseRoutes();
    private final InterrogationRoutes interrogationRoutes = new InterrogationRoutes();
    private long interrogationStartMs;
    private long nextInterrogationMs;

    private record Waiting(ScadaLink link, RawAsdu asdu, long deadlineMs, Runnable onSent) {}

    /** A broadcast interrogation is sent to each common address of {@code broadcastTargets}. */
    RequestRelay(StationChannel channel, LinkParameters parameters, Supplier<Set<Integer>> broadcastTargets) {
        this.channel = channel;
        maxUnacknowledgedCount = Math.max(1, parameters.k() - 3);
        this.broadcastTargets = broadcastTargets;
    }

    /** Queues {@code asdu} until {@code deadlineMs} on the station's clock, or returns false if the queue is full. */
    boolean addRequest(ScadaLink link, RawAsdu asdu, long deadlineMs, Runnable onSent) {
        return enqueueRequest(requestsByLink, new Waiting(link, asdu, deadlineMs, onSent));
    }

    /** Returns false if the caller must confirm {@code asdu} negatively. A deactivation is sent at once or never. */
    boolean addInterrogation(ScadaLink link, RawAsdu asdu) {
        if (asdu.getCause() == Cause.DEACTIVATION) {
            boolean isRelayed =
                    !interrogationsByLink.containsKey(link) && channel.tryRelayDeactivation(asdu.getBytes());
            if (isRelayed) {
                responseRoutes.addRequest(link, asdu, channel.getStationClockMs());
            }
            return isRelayed;
        }
        boolean isAccepted = asdu.getCause() == Cause.ACTIVATION;
        for (int commonAddress : asdu.isBroadcast() ? broadcastTargets.get() : Set.of(asdu.getCommonAddress())) {
            isAccepted = isAccepted
                    && enqueueRequest(
                            interrogationsByLink,
                            new Waiting(link, asdu.withCommonAddress(commonAddress), Long.MAX_VALUE, () -> {}));
        }
        return isAccepted;
    }

    void removeRequests(ScadaLink link) {
        requestsByLink.remove(link);
        interrogationsByLink.remove(link);
        responseRoutes.removeLink(link);
        interrogationRoutes.removeLink(link);
    }

    /** Passes {@code asdu} to the link whose request it answers, and returns false if it answers none. */
    boolean routeResponse(RawAsdu asdu) {
        RawAsdu.Category category = asdu.getCategory();
        if ((category == RawAsdu.Category.INTERROGATION && asdu.getCause() != Cause.DEACTIVATION_CONFIRMATION)
                || Cause.isInterrogated(asdu.getCause())) {
            InterrogationRoutes.Match match = interrogationRoutes.routeResponse(asdu, channel.getStationClockMs());
            if (match == InterrogationRoutes.Match.CURRENT) {
                scheduleNextInterrogation(!interrogationRoutes.hasCurrentRequest());
            }
            // A station may answer a deactivation as it does an activation.
            return match != InterrogationRoutes.Match.NONE
                    || (category == RawAsdu.Category.INTERROGATION
                            && responseRoutes.routeResponse(asdu, channel.getStationClockMs()));
        }
        return category != RawAsdu.Category.MONITORING
                && responseRoutes.routeResponse(asdu, channel.getStationClockMs());
    }

    /** Call it after each ASDU of the outstation, and several times a second. */
    void sendDueRequests() {
        while (!requestsByLink.isEmpty() && channel.getUnacknowledgedCount() < maxUnacknowledgedCount) {
            Waiting request = pollRequest(requestsByLink);
            if (channel.getStationClockMs() > request.deadlineMs()) {
                request.link().sendAsdu(request.asdu().createConfirmation(false));
            } else {
                sendRequest(request);
            }
        }
        if (interrogationRoutes.hasCurrentRequest() && channel.hasWaitingInterrogation()) {
            interrogationStartMs = channel.getStationClockMs();
            scheduleNextInterrogation(false);
        } else if (!interrogationsByLink.isEmpty() && channel.getStationClockMs() >= nextInterrogationMs) {
            interrogationStartMs = channel.getStationClockMs();
            scheduleNextInterrogation(false);
            Waiting interrogation = pollRequest(interrogationsByLink);
            interrogationRoutes.addRequest(interrogation.link(), interrogation.asdu(), interrogationStartMs);
            channel.relayInterrogation(interrogation.asdu().getBytes());
        }
    }

    /** Pauses for as long as the reply took, which leaves half of a slow link's time to polls and events. */
    private void scheduleNextInterrogation(boolean hasEnded) {
        long nowMs = channel.getStationClockMs();
        nextInterrogationMs = nowMs
                + (hasEnded
                        ? Math.clamp(
                                nowMs - interrogationStartMs, MIN_INTERROGATION_PAUSE_MS, MAX_INTERROGATION_PAUSE_MS)
                        : INTERROGATION_SILENCE_MS);
    }

    private void sendRequest(Waiting request) {
        responseRoutes.addRequest(request.link(), request.asdu(), channel.getStationClockMs());
        channel.relayAsdu(request.asdu().getBytes());
        request.onSent().run();
    }

    private boolean enqueueRequest(Map<ScadaLink, Deque<Waiting>> queues, Waiting request) {
        Deque<Waiting> queue = queues.computeIfAbsent(request.link(), link -> new ArrayDeque<>());
        if (queue.size() >= MAX_WAITING_REQUESTS) {
            return false;
        }
        queue.add(request);
        return true;
    }

    private static Waiting pollRequest(SequencedMap<ScadaLink, Deque<Waiting>> queues) {
        Deque<Waiting> queue = requireNonNull(queues.pollFirstEntry()).getValue();
        Waiting request = queue.removeFirst();
        if (!queue.isEmpty()) {
            queues.putLast(request.link(), queue);
        }
        return request;
    }
}
