package io.interlock.replica.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Submission;
import io.interlock.protocol.http.LogTime;
import io.interlock.replica.RequestCredential;
import io.interlock.replica.ServiceException;
import io.interlock.replica.archiving.ReceiptKey;
import io.interlock.replica.clock.LogTimeBounds;
import io.interlock.replica.peer.LeaderOperation;
import io.interlock.replica.peer.OperationResult;
import io.interlock.replica.peer.PeerChannel;
import io.interlock.replica.peer.PeerMessage.EarlyRequest;
import io.interlock.replica.peer.PeerMessage.OperationReceived;
import io.interlock.replica.peer.PeerMessage.OperationRequest;
import io.interlock.replica.peer.PeerMessage.OperationResponse;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each operation to the leader, which may be this replica, and again to each new leader until its deadline. It
 * never resends on a timer, because that multiplies the load of an overloaded leader. The caller bounds the calls.
 *
 * <p>A call also ends when this replica commits its receipt, which needs no leader and saves a follower a round trip.
 */
public final class OperationRouter {
    /** Covers the suspicion of a leader that failed just after the original request had reached it. */
    private static final long COPY_HOLD_NS = MILLISECONDS.toNanos(100);

    /** An entry that precedes a copy by more than this is not the answer to the copy's original. */
    private static final long MAX_COPY_LAG_MS = 50;

    private final String replicaId;
    private final EventLoop loop;
    private final PeerChannel peers;
    private final LogTimeBounds bounds;
    private final Map<Long, Call> callById = new LinkedHashMap<>();

    /** Other threads read only the keys. */
    private final Map<ReceiptKey, List<Call>> callsByKey = new ConcurrentHashMap<>();

    private long nextCallId;
    private long term;
    private @Nullable String leaderId;
    private boolean hasUnsentCalls;

    private static final class Call {
        static final long NOT_SENT = -1;

        final long id;
        final LeaderOperation operation;
        final RequestCredential credential;
        final long startDeadlineNs;
        final long deadlineNs;
        final Consumer<OperationResult> callback;
        long sentInTerm = NOT_SENT;
        long offeredInTerm = NOT_SENT;
        /** The number of terms in which the call was offered or sent. */
        int sendCount;

        /** Whether the call is a copy that no leader has been given. */
        boolean isHeld;

        long holdDeadlineNs;

        /** Whether an earlier call with the same key was pending when this one began. */
        boolean isRepetition;

        /** For a copy, the log time from which a decision counts as the first reply. */
        long minLogTimeMs = Long.MAX_VALUE;

        @Nullable
        OperationReceived arrival;

        Call(
                long id,
                LeaderOperation operation,
                RequestCredential credential,
                long startDeadlineNs,
                long deadlineNs,
                Consumer<OperationResult> callback) {
            this.id = id;
            this.operation = operation;
            this.credential = credential;
            this.startDeadlineNs = startDeadlineNs;
            this.deadlineNs = deadlineNs;
            this.callback = callback;
        }

        /** Only the leader knows whether an earlier decision is a replay for this call. */
        boolean isFirstReply(CommittedReceipt answer) {
            return answer.logTimeMs() >= minLogTimeMs
                    || (arrival != null
                            && arrival.term() == answer.term()
                            && arrival.networkVersion() < answer.networkVersion());
        }

        @Nullable
        ReceiptKey findKey() {
            return operation instanceof LeaderOperation.Decide decide ? ReceiptKey.of(decide.submission()) : null;
        }
    }

    /** {@code firstCallId} must be random, so that a response to an earlier process matches no call of this one. */
    public OperationRouter(
            String replicaId, EventLoop loop, PeerChannel peers, LogTimeBounds bounds, long firstCallId) {
        this.replicaId = replicaId;
        this.loop = loop;
        this.peers = peers;
        this.bounds = bounds;
        this.nextCallId = firstCallId;
    }

    /**
     * Routes {@code operation}, and calls {@code callback} exactly once, at {@code deadlineNs} at the latest. A leader starts
     * it only until {@code startDeadlineNs}, and within the limits of {@code credential}.
     *
     * @param isCopy whether the client has sent the same request to the leader. A follower never forwards such a copy. It
     *     holds it, in case it commits the receipt or becomes the leader, and then sheds it.
     */
    public void routeOperation(
            LeaderOperation operation,
            boolean isCopy,
            RequestCredential credential,
            long startDeadlineNs,
            long deadlineNs,
            Consumer<OperationResult> callback) {
        Call call = new Call(nextCallId++, operation, credential, startDeadlineNs, deadlineNs, callback);
        callById.put(call.id, call);
        ReceiptKey key = call.findKey();
        if (key != null) {
            List<Call> calls = callsByKey.computeIfAbsent(key, ignored -> new ArrayList<>(1));
            call.isRepetition = calls.stream().anyMatch(earlier -> !earlier.isHeld);
            calls.add(call);
        }
        if (isCopy) {
            long nowNs = loop.getMonotonicTimeNs();
            call.isHeld = true;
            call.holdDeadlineNs = nowNs + COPY_HOLD_NS;
            call.minLogTimeMs =
                    bounds.getUpperBoundMs(bounds.getLatestTerm(), nowNs).orElse(Long.MAX_VALUE) - MAX_COPY_LAG_MS;
        }
        sendCall(call);
    }

    public void handleArrival(OperationReceived arrival) {
        Call call = callById.get(arrival.callId());
        if (call != null) {
            call.arrival = arrival;
        }
    }

    /** Thread-safe. */
    boolean hasCallFor(Submission submission) {
        ReceiptKey key = ReceiptKey.of(submission);
        return key != null && callsByKey.containsKey(key);
    }

    List<ReceiptKey> listHeldKeys() {
        return callById.values().stream()
                .filter(call -> call.isHeld)
                .map(Call::findKey)
                .filter(Objects::nonNull)
                .toList();
    }

    void answerCalls(CommittedReceipt answer) {
        for (Call call : listCalls(answer.receipt())) {
            if (call.isFirstReply(answer) || !(answer.receipt().reply() instanceof Decision)) {
                handleResponse(new OperationResponse(
                        call.id, OperationResult.fromReceipt(answer.receipt(), call.isRepetition)));
            }
        }
    }

    void replayReceipt(Receipt receipt) {
        listCalls(receipt)
                .forEach(call ->
                        handleResponse(new OperationResponse(call.id, OperationResult.fromReceipt(receipt, true))));
    }

    private List<Call> listCalls(Receipt receipt) {
        return callsByKey.getOrDefault(ReceiptKey.of(receipt.submission()), List.of()).stream()
                .filter(call -> call.operation.equals(new LeaderOperation.Decide(receipt.submission())))
                .toList();
    }

    public void handleResponse(OperationResponse response) {
        Call call = callById.remove(response.callId());
        if (call == null) {
            return;
        }
        ReceiptKey key = call.findKey();
        if (key != null) {
            callsByKey.computeIfPresent(key, (ignored, calls) -> calls.remove(call) && calls.isEmpty() ? null : calls);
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
        long holdDeadlineNs = loop.getMonotonicTimeNs() + COPY_HOLD_NS;
        callById.values().forEach(call -> call.holdDeadlineNs = holdDeadlineNs);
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
        for (Call call : List.copyOf(callById.values())) {
            boolean isExpired = nowNs - call.deadlineNs >= 0;
            if (call.isHeld && (isExpired || (leaderId != null && nowNs - call.holdDeadlineNs >= 0))) {
                handleResponse(new OperationResponse(
                        call.id,
                        new OperationResult.Failed(
                                ServiceException.Kind.OVERLOADED,
                                "This replica did not become the leader, and has discarded the copy")));
            } else if (isExpired) {
                failCall(call, "No leader answered before the deadline");
            }
        }
    }

    private void sendCall(Call call) {
        if (call.sentInTerm == term || (call.isHeld && !replicaId.equals(leaderId))) {
            return;
        }
        call.isHeld = false;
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
        LogTime clientDeadline = call.credential.deadline();
        return new OperationRequest(
                call.id,
                term,
                Math.min(
                        logTimeMs + NANOSECONDS.toMillis(call.startDeadlineNs - nowNs),
                        clientDeadline == null ? Long.MAX_VALUE : clientDeadline.timeMs()),
                call.operation,
                call.credential.tokenHash());
    }

    private void failCall(Call call, String cause) {
        handleResponse(new OperationResponse(
                call.id,
                new OperationResult.Failed(ServiceException.Kind.UNAVAILABLE, cause + "; the outcome is unknown")));
    }
}
