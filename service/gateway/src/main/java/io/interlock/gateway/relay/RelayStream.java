package io.interlock.gateway.relay;

import io.interlock.core.api.telemetry.RelayedEvent;
import io.interlock.core.api.telemetry.StreamRecord;
import io.interlock.gateway.metrics.ProxyMetrics;
import io.interlock.gateway.owner.OwnershipAgent;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The {@link EventBuffer} of one proxy address during one connection to the outstation. Its status events and the SCADA's
 * acknowledgements become records, from which the replicas keep a copy for the next owner. It runs on that connection's event loop.
 */
public final class RelayStream<F extends RelayFrame> {
    private final Context<F> context;
    private final String station;
    private final long streamId;
    private final EventBuffer<F> buffer = new EventBuffer<>(() -> appendCursor(true));

    /** Not null while the buffer lacks the events of earlier connections. */
    private @Nullable Cancellable backlogFetch;

    private boolean inheritsBroadcastFailure;
    private boolean isEnded;

    /** What the streams of one outstation share. {@code frameParser} restores a frame from its bytes. */
    public record Context<F extends RelayFrame>(
            EventLoop loop,
            OwnershipAgent ownership,
            BacklogClient backlogs,
            ProxyMetrics metrics,
            Function<byte[], F> frameParser) {}

    /** {@code station} is the first one at the proxy address, and names its buffer on all gateways. */
    public RelayStream(Context<F> context, String station, long streamId) {
        this.context = context;
        this.station = station;
        this.streamId = streamId;
    }

    public EventBuffer<F> getBuffer() {
        return buffer;
    }

    /** Returns true if the previous connection ended with an unanswered broadcast request. */
    public boolean inheritsBroadcastFailure() {
        return inheritsBroadcastFailure;
    }

    /**
     * Call it when data transfer has started, and for each grant that adopts the connection.
     *
     * @param mayInherit false if a SCADA may already have been sent a value of this connection
     */
    public void claimBuffer(boolean mayInherit) {
        StreamRecord.GrantId grant = context.ownership().findGrantId();
        boolean inheritsEvents = mayInherit && grant != null;
        appendRecord(new StreamRecord.RelayStarted(grant, inheritsEvents));
        if (inheritsEvents) {
            backlogFetch = context.backlogs()
                    .fetchBacklog(
                            new GatewayToReplica.RelayClaim(station, streamId),
                            backlog -> context.loop().execute(() -> applyBacklog(backlog)));
        }
    }

    /**
     * Returns false while a SCADA must wait for the inherited events, because they would revert what it is sent before. Without a
     * leader, it leaves them to the journal instead.
     */
    public boolean tryAdmitScada() {
        if (backlogFetch != null && context.backlogs().isLeaderless()) {
            cancelFetch();
            appendCursor(false);
        }
        return backlogFetch == null;
    }

    /** Buffers the event in the outstation's latest frame. That of a status event is acknowledged only once its record is durable. */
    public EventBuffer.Entry<F> addEvent(F frame, boolean isStatus) {
        EventBuffer.Entry<F> entry = buffer.addEvent(frame, isStatus);
        dropExcessEntries();
        if (isStatus) {
            appendRecord(new StreamRecord.Relay(new RelayedEvent(frame.getBytes(), frame.countObjects())));
        }
        return entry;
    }

    /** Tells the next connection that this one ends with an unanswered broadcast request. */
    public void recordBroadcastFailure() {
        appendRecord(new StreamRecord.BroadcastFailure());
    }

    /** Leaves the status events to the next connection. */
    void endStream() {
        cancelFetch();
        isEnded = true;
        context.ownership().uploadRecords();
    }

    private void applyBacklog(ReplicaToGateway.Backlog backlog) {
        if (backlogFetch != null) {
            backlogFetch = null;
            inheritsBroadcastFailure = backlog.hasBroadcastFailed();
            buffer.prependEvents(backlog.events().stream()
                    .map(event -> context.frameParser().apply(event.bytes()))
                    .toList());
            dropExcessEntries();
        }
    }

    private void dropExcessEntries() {
        context.metrics().droppedEvents().increment(buffer.dropExcessEntries());
    }

    private void cancelFetch() {
        if (backlogFetch != null) {
            backlogFetch.cancel();
            backlogFetch = null;
        }
    }

    private void appendCursor(boolean isDelivered) {
        appendRecord(new StreamRecord.RelayCursor(buffer.getStatusEventCount(), isDelivered));
    }

    private void appendRecord(StreamRecord.Content content) {
        if (!isEnded) {
            context.ownership().appendRelayRecord(new StreamRecord(station, streamId, content));
        }
    }
}
