package io.interlock.replica.field;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Event;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Request;
import io.interlock.core.api.Submission;
import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.table.ProxyTable;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.replica.ServiceException;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.peer.OperationResult;
import io.interlock.replica.sequencer.Sequencer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests of the SCADA proxies in one term. A request stays open until its gateway releases it. Meanwhile the
 * gateway gets each state of its permit. A selection without an open request is cancelled, whatever message was lost.
 */
final class ProxyRequests {
    private static final int MAX_OPEN_REQUESTS = 65_536;
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(50);

    private final ReplicaContext context;
    private final Sequencer sequencer;
    private final Map<String, OpenRequest> requestsById = new HashMap<>();
    private final Map<String, OpenRequest> requestsByPermit = new HashMap<>();

    /** Includes the permits whose cancellation was rejected, which are left to expire. */
    private final Set<String> cancellingPermits = new HashSet<>();

    private static final class OpenRequest {
        final String requestId;
        final GatewaySession session;

        @Nullable
        String permitId;

        OpenRequest(String requestId, GatewaySession session) {
            this.requestId = requestId;
            this.session = session;
        }

        void sendResult(@Nullable PermitState state, @Nullable String rejection) {
            session.sendMessage(new ReplicaToGateway.ProxyResult(requestId, permitId, state, rejection));
        }
    }

    ProxyRequests(ReplicaContext context, Sequencer sequencer) {
        this.context = context;
        this.sequencer = sequencer;
    }

    void submitRequest(GatewaySession session, GatewayToReplica.ProxyRequest message) {
        if (requestsById.size() < MAX_OPEN_REQUESTS) {
            OpenRequest request =
                    requestsById.computeIfAbsent(message.command().requestId(), id -> new OpenRequest(id, session));
            submitUntilAnswered(request, message);
        }
    }

    /** A SCADA does not retry, so a request that is shed is submitted again, until its gateway releases it. */
    private void submitUntilAnswered(OpenRequest request, GatewayToReplica.ProxyRequest message) {
        submitToSequencer(message.user(), message.command(), result -> {
            if (result instanceof OperationResult.Failed failed && failed.kind() == ServiceException.Kind.OVERLOADED) {
                context.getLoop().schedule(RETRY_DELAY_NS, () -> {
                    if (isOpen(request)) {
                        submitUntilAnswered(request, message);
                    }
                });
            } else {
                handleResult(request, result);
            }
        });
    }

    private boolean isOpen(OpenRequest request) {
        return request.equals(requestsById.get(request.requestId));
    }

    void releaseRequest(String requestId) {
        OpenRequest request = requestsById.remove(requestId);
        if (request != null) {
            requestsByPermit.remove(request.permitId, request);
        }
        for (ProxyTable.Selection selection : sequencer.getSpeculativeState().getProxySelections()) {
            if (selection.requestId().equals(requestId)) {
                cancelSelection(selection);
            }
        }
    }

    void releaseRequests(GatewaySession session) {
        requestsById.values().stream()
                .filter(request -> request.session.equals(session))
                .map(request -> request.requestId)
                .toList()
                .forEach(this::releaseRequest);
    }

    /** Cancels the selections that no gateway holds, and those of a connection that another has replaced. */
    void cancelAbandonedSelections() {
        InterlockState state = sequencer.getSpeculativeState();
        cancellingPermits.removeIf(permitId -> state.findOutstandingPermit(permitId) == null);
        for (ProxyTable.Selection selection : state.getProxySelections()) {
            if (!requestsById.containsKey(selection.requestId())
                    || !Objects.equals(
                            state.findStationEpoch(selection.permit().station()), selection.stationEpoch())) {
                cancelSelection(selection);
            }
        }
    }

    void reportCommittedEvents(List<Event> events) {
        for (Event event : events) {
            if (event.resource() instanceof Permit permit) {
                OpenRequest request = requestsByPermit.get(permit.id());
                if (request != null) {
                    request.sendResult(permit.state(), null);
                }
            }
        }
    }

    private void handleResult(OpenRequest request, OperationResult result) {
        if (!isOpen(request)) {
            releaseIfClosed(request.requestId);
        } else if (result instanceof OperationResult.Rejected rejected) {
            request.sendResult(null, rejected.rejection().message());
        } else if (result instanceof OperationResult.Committed(Decision decision)) {
            if (decision.replayed() && decision.permit() != null) {
                String permitId = decision.permit().id();
                // A task of its own, because the events of this commit that follow are older than the permit below.
                context.getLoop().execute(() -> {
                    Permit current = sequencer.findSpeculativePermit(permitId);
                    sequencer.runAfterCommit(() -> reportDecision(request, decision, current));
                });
            } else {
                reportDecision(request, decision, decision.permit());
            }
        }
    }

    private void reportDecision(OpenRequest request, Decision decision, @Nullable Permit permit) {
        if (!isOpen(request)) {
            return;
        }
        if (permit != null) {
            request.permitId = permit.id();
            // The execute takes the permit over from its select, in whichever order a new leader replays the two.
            requestsByPermit.merge(
                    permit.id(), request, (first, second) -> decision.outcome() == Outcome.DISPATCHED ? second : first);
        }
        request.sendResult(permit == null ? null : permit.state(), null);
    }

    private void releaseIfClosed(String requestId) {
        if (!requestsById.containsKey(requestId)) {
            releaseRequest(requestId);
        }
    }

    private void cancelSelection(ProxyTable.Selection selection) {
        Permit permit = selection.permit();
        if (cancellingPermits.add(permit.id())) {
            submitToSequencer(permit.holder(), new Request.CancelPermit(null, permit.id()), result -> {
                if (result instanceof OperationResult.Failed) {
                    cancellingPermits.remove(permit.id());
                }
            });
        }
    }

    private void submitToSequencer(String user, Request request, Consumer<OperationResult> callback) {
        long nowMs = sequencer.getClock().getTimeMs(context.getLoop().getMonotonicTimeNs());
        sequencer.submitRequest(
                new Submission(user, request), null, nowMs + OperatingTimes.DELIVERY_WINDOW_MS, callback);
    }
}
