package io.interlock.replica.routing;

import io.interlock.replica.peer.PeerMessage.EarlyRequest;
import io.interlock.replica.peer.PeerMessage.OperationRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of {@link OperationRouter} for one term. It holds the {@link EarlyRequest}s that arrive during the
 * takeover, so that they commit in the same round trip as the start of the term, and runs each call at most once.
 */
public final class OperationReceiver {
    private static final int MAX_EARLY_REQUESTS = 4_096;

    private final long term;
    private final List<HeldRequest> heldRequests = new ArrayList<>();
    private final Set<CallKey> earlyCalls = new HashSet<>();
    private @Nullable BiConsumer<String, OperationRequest> executor;
    private OptionalLong continuedTerm = OptionalLong.empty();

    private record HeldRequest(String senderId, EarlyRequest early) {}

    private record CallKey(String senderId, long callId) {}

    public OperationReceiver(long term) {
        this.term = term;
    }

    /**
     * Starts to pass each request and the id of its sender to {@code newExecutor}.
     *
     * @param newContinuedTerm the term whose log time this term continues; empty if log time has jumped
     */
    public void startExecuting(OptionalLong newContinuedTerm, BiConsumer<String, OperationRequest> newExecutor) {
        continuedTerm = newContinuedTerm;
        executor = newExecutor;
        heldRequests.forEach(held -> handleEarlyRequest(held.senderId(), held.early()));
        heldRequests.clear();
    }

    public void handleEarlyRequest(String senderId, EarlyRequest early) {
        if (early.request().term() != term) {
            return;
        }
        if (executor == null) {
            if (heldRequests.size() < MAX_EARLY_REQUESTS) {
                heldRequests.add(new HeldRequest(senderId, early));
            }
        } else if (continuedTerm.equals(OptionalLong.of(early.clockTerm())) && earlyCalls.size() < MAX_EARLY_REQUESTS) {
            earlyCalls.add(new CallKey(senderId, early.request().callId()));
            executor.accept(senderId, early.request());
        }
    }

    public void handleRequest(String senderId, OperationRequest request) {
        if (executor != null && request.term() == term && !earlyCalls.remove(new CallKey(senderId, request.callId()))) {
            executor.accept(senderId, request);
        }
    }
}
