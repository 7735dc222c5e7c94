package io.interlock.replica.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.replica.ServiceException;
import io.interlock.replica.clock.LogTimeBounds;
import io.interlock.replica.peer.LeaderOperation;
import io.interlock.replica.peer.OperationResult;
import io.interlock.replica.peer.PeerChannel;
import io.interlock.replica.peer.PeerMessage.EarlyRequest;
import io.interlock.replica.peer.PeerMessage.OperationRequest;
import io.interlock.replica.peer.PeerMessage.OperationResponse;
import io.interlock.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each operation to the leader, which may be this replica, and again to each new leader until its deadline. It
 * never resends on a timer, because that multiplies the load of an overloaded leader. The caller bounds the calls.
 */
public final class OperationRouter {
    private final EventLoop loop;
    private final PeerChannel peers;
    private final LogTimeBounds bounds;
    private final Map<Long, Call> callById = new LinkedHashMap<>();

    private long nextCallId;
    private long term;
    private @Nullable String leaderId;
    private boolean hasUnsentCalls;

    private static final class Call {
        static final long NOT_SENT = -1;

        final long id;
        final LeaderOperation operation;
        final @Nullable String tokenHash;
        final long startDeadlineNs;
        final long deadlineNs;
        final Consumer<OperationResult> callback;
        long sentInTerm = NOT_SENT;
        long offeredInTerm = NOT_SENT;
        /** The number of terms in which the call was offered or sent. */
        int sendCount;

        Call(
                long id,
                LeaderOperation operation,
                @Nullable String tokenHash,
                long startDeadlineNs,
                long deadlineNs,
                Consumer<OperationResult> callback) {
            this.id = id;
            this.operation = operation;
            this.tokenHash = tokenHash;
            this.startDeadlineNs = startDeadlineNs;
            this.deadlineNs = deadlineNs;
            this.callback = callback;
        }
    }

    /** {@code firstCallId} must be random, so that a response to an earlier process matches no call of this one. */
    public OperationRouter(EventLoop loop, PeerChannel peers, LogTimeBounds bounds, long firstCallId) {
        this.loop = loop;
        this.peers = peers;
        this.bounds = bounds;
        this.nextCallId = firstCallId;
    }

    /**
     * Routes {@code operation}, and calls {@code callback} exactly once, at {@code deadlineNs} at the latest. A leader starts
     * it only until {@code startDeadlineNs}, and while the token with {@code tokenHash} is valid.
     */
    public void routeOperation(
            LeaderOperation operation,
            @Nullable String tokenHash,
            long startDeadlineNs,
            long deadlineNs,
            Consumer<OperationResult> callback) {
        Call call = new Call(nextCallId++, operation, tokenHash, startDeadlineNs, deadlineNs, callback);
        callById.put(call.id, call);
        sendCall(call);
    }

    public void handleResponse(OperationResponse response) {
        Call call = callById.remove(response.callId());
        if (call == null) {
            return;
        }
        // An earlier leader may have logged a call that this leader shed.
        call.callback.accept(
                call.sendCount > 1 && response.result() instanceof OperationResult.Failed failed
                        ? new OperationResult.Failed(ServiceException.Kind.UNAVAILABLE, failed.message())
                        : response.result());
    }

    public void changeLeader(long newTerm, @Nullable String newLeaderId) {
        term = newTerm;
        leaderId = newLeaderId;
        hasUnsentCalls = true;
        sendUnsentCalls();
    }

    /** Sends the calls that waited for a leader or for a bound on its log time. */
    public void sendUnsentCalls() {
        if (hasUnsentCalls) {
            hasUnsentCalls = false;
            List.copyOf(callById.values()).forEach(this::sendCall);
        }
    }

    public void expireCalls() {
        long nowNs = loop.getMonotonicTimeNs();
        callById.values().stream()
                .filter(call -> nowNs - call.deadlineNs >= 0)
                .toList()
                .forEach(call -> failCall(call, "No leader answered before the deadline"));
    }

    private void sendCall(Call call) {
        if (call.sentInTerm == term) {
            return;
        }
        long nowNs = loop.getMonotonicTimeNs();
        OptionalLong logTimeMs = bounds.getUpperBoundMs(term, nowNs);
        if (leaderId == null) {
            hasUnsentCalls = true;
        } else if (logTimeMs.isEmpty()) {
            hasUnsentCalls = true;
            offerCall(call, leaderId, nowNs);
        } else if (call.sendCount > 0 && !call.operation.isIdempotent()) {
            failCall(call, "The leader changed, and the request has no requestId with which to repeat it");
        } else {
            call.sentInTerm = term;
            call.sendCount += call.offeredInTerm == term ? 0 : 1;
            peers.sendMessage(leaderId, createRequest(call, logTimeMs.getAsLong(), nowNs));
        }
    }

    /** Saves the two round trips until a new leader has published its log time. */
    private void offerCall(Call call, String receiverId, long nowNs) {
        long clockTerm = bounds.getLatestTerm();
        OptionalLong logTimeMs = bounds.getUpperBoundMs(clockTerm, nowNs);
        if (call.offeredInTerm != term && logTimeMs.isPresent() && call.operation.canRunDuringTakeover()) {
            call.offeredInTerm = term;
            call.sendCount++;
            peers.sendMessage(
                    receiverId, new EarlyRequest(createRequest(call, logTimeMs.getAsLong(), nowNs), clockTerm));
        }
    }

    private OperationRequest createRequest(Call call, long logTimeMs, long nowNs) {
        return new OperationRequest(
                call.id,
                term,
                logTimeMs + NANOSECONDS.toMillis(call.startDeadlineNs - nowNs),
                call.operation,
                call.tokenHash);
    }

    private void failCall(Call call, String cause) {
        handleResponse(new OperationResponse(
                call.id,
                new OperationResult.Failed(ServiceException.Kind.UNAVAILABLE, cause + "; the outcome is unknown")));
    }
}
