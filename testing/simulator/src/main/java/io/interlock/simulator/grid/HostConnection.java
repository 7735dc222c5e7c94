package io.interlock.simulator.grid;

import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.simulator.link.GridToHost;
import io.interlock.simulator.link.HostToGrid;
import io.interlock.simulator.link.SimulatorEnvironment;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The grid's end of the link to one station host. It sends the changes of one task as one message. */
final class HostConnection implements ConnectionHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostConnection.class);
    private static final int MAX_CHANGES_PER_MESSAGE = 4096;
    private static final int MAX_PENDING_BARRIERS = 10_000;

    private final EventLoop loop;
    private final StationRegistry stations;
    private final Consumer<HostToGrid.Operate> commandListener;
    private final Queue<CompletableFuture<Boolean>> pendingBarriers = new ArrayDeque<>();
    private final int[] queuedTriples = new int[3 * MAX_CHANGES_PER_MESSAGE];
    private int queuedLength;
    private @Nullable Connection connection;

    HostConnection(EventLoop loop, StationRegistry stations, Consumer<HostToGrid.Operate> commandListener) {
        this.loop = loop;
        this.stations = stations;
        this.commandListener = commandListener;
    }

    @Override
    public void onOpen(Connection openedConnection) {
        if (SimulatorEnvironment.IDENTITY.equals(openedConnection.getPeer())) {
            connection = openedConnection;
        } else {
            openedConnection.close("peer " + openedConnection.getPeer() + " is not a simulator");
        }
    }

    @Override
    public void onFrame(byte[] payload) {
        switch (BinaryCodec.decode(payload, HostToGrid.class)) {
            case HostToGrid.Attach attach -> stations.attachHost(this, attach.stations());
            case HostToGrid.Operate command -> commandListener.accept(command);
            case HostToGrid.Barrier() -> send(new GridToHost.BarrierReply());
            case HostToGrid.BarrierReply reply -> {
                stations.countSentUpdates(reply.sentUpdateCount());
                pendingBarriers.remove().complete(true);
            }
        }
    }

    @Override
    public void onClose(String reason) {
        LOGGER.info("A station host disconnected: {}", reason);
        connection = null;
        stations.detachHost(this);
        pendingBarriers.forEach(barrier -> barrier.complete(false));
    }

    void close(String reason) {
        if (connection != null) {
            connection.close(reason);
        }
    }

    void queueChange(int stationIndex, int pointIndex, int value) {
        if (queuedLength == 0) {
            loop.execute(this::flushChanges);
        }
        queuedTriples[queuedLength++] = stationIndex;
        queuedTriples[queuedLength++] = pointIndex;
        queuedTriples[queuedLength++] = value;
        if (queuedLength == queuedTriples.length) {
            flushChanges();
        }
    }

    void send(GridToHost message) {
        flushChanges();
        if (connection != null) {
            connection.send(BinaryCodec.encode(message));
        }
    }

    /** Returns a future of whether the host applied everything that was sent so far. */
    CompletableFuture<Boolean> sendBarrier() {
        if (pendingBarriers.size() >= MAX_PENDING_BARRIERS) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> barrier = new CompletableFuture<>();
        pendingBarriers.add(barrier);
        send(new GridToHost.Barrier());
        return barrier;
    }

    private void flushChanges() {
        if (queuedLength > 0) {
            int[] triples = Arrays.copyOf(queuedTriples, queuedLength);
            queuedLength = 0;
            send(new GridToHost.Changes(triples));
        }
    }
}
