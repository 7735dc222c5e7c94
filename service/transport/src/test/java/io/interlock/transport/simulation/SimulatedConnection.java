package io.interlock.transport.simulation;

import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** One end of a simulated TCP connection: frames arrive late or never, but in order and without gaps. */
final class SimulatedConnection implements Connection {
    private static final int HIGH_WATERMARK_BYTES = 512 << 10;
    private static final int PACKET_BYTES = 1_460;

    /** A null {@code payload} is the end of the stream. */
    private record Segment(long arrivalTimeNs, byte[] payload) {}

    private final SimulatedWorld world;
    private final SimulatedProcess process;
    private final Identity identity;
    private final Framing framing;
    private final Supplier<ConnectionHandler> handlerFactory;
    private final Queue<Segment> incoming = new ArrayDeque<>();

    private SimulatedConnection peer;
    private ConnectionHandler handler;
    private long incomingBytes;
    private boolean isClosed;
    private boolean isReading = true;
    private boolean isAwaitingHealing;

    SimulatedConnection(SimulatedNetwork network, Framing framing, Supplier<ConnectionHandler> handlerFactory) {
        world = network.world();
        process = network.process();
        identity = network.identity();
        this.framing = framing;
        this.handlerFactory = handlerFactory;
    }

    static void openPair(SimulatedConnection client, SimulatedConnection server) {
        server.open(client);
        client.open(server);
    }

    private void open(SimulatedConnection otherEnd) {
        peer = otherEnd;
        process.connections.add(this);
        process.execute(() -> {
            handler = handlerFactory.get();
            handler.onOpen(this);
        });
    }

    @Override
    public Identity getPeer() {
        return peer.identity;
    }

    @Override
    public void send(byte[] payload) {
        if (payload.length > framing.maxPayloadBytes()) {
            close("frame of " + payload.length + " bytes exceeds the limit");
        } else if (!isClosed && process.isAlive()) {
            peer.incomingBytes += payload.length;
            peer.enqueueSegment(payload);
        }
    }

    @Override
    public boolean isWritable() {
        return !isClosed && peer.incomingBytes <= HIGH_WATERMARK_BYTES;
    }

    @Override
    public void setReading(boolean isReading) {
        this.isReading = isReading;
        process.execute(this::deliverSegments);
    }

    @Override
    public void close(String reason) {
        if (!isClosed) {
            isClosed = true;
            process.connections.remove(this);
            peer.enqueueSegment(null);
            process.execute(() -> handler.onClose(reason));
        }
    }

    private void enqueueSegment(byte[] payload) {
        int byteCount = payload == null ? 0 : payload.length;
        long latencyNs = world.drawLatencyNs()
                + world.getRouteDelayNs(peer.process, process)
                + world.reserveTransmissionNs(peer.process, process, byteCount);
        long packetNs = world.computeTransmissionNs(PACKET_BYTES);
        for (int packet = 1; packetNs > 0 && packet * PACKET_BYTES < byteCount; packet++) {
            world.schedule(latencyNs - packet * packetNs, () -> process.runTask(this::announcePacket));
        }
        incoming.add(new Segment(world.getTimeNs() + latencyNs, payload));
        world.schedule(latencyNs, () -> process.runTask(this::deliverSegments));
    }

    /** On a slow link, the socket is readable long before a large frame is complete. */
    private void announcePacket() {
        if (!isClosed && isReading && !isAwaitingHealing && !world.isBlocked(peer.process, process)) {
            handler.onReadable();
        }
    }

    private void deliverSegments() {
        if (isAwaitingHealing || world.isBlocked(peer.process, process)) {
            retryAfterHealing();
            return;
        }
        while (!isClosed
                && isReading
                && process.isAlive()
                && !incoming.isEmpty()
                && incoming.peek().arrivalTimeNs() <= world.getTimeNs()) {
            byte[] payload = incoming.remove().payload();
            if (payload == null) {
                close("closed by the peer");
            } else if (payload.length > framing.maxPayloadBytes()) {
                close("frame of " + payload.length + " bytes exceeds the limit");
            } else {
                deliverFrame(payload);
            }
        }
    }

    private void retryAfterHealing() {
        if (!isAwaitingHealing) {
            isAwaitingHealing = true;
            world.runAfterHealing(() -> {
                isAwaitingHealing = false;
                process.runTask(this::deliverSegments);
            });
        }
    }

    private void deliverFrame(byte[] payload) {
        boolean wasWritable = peer.isWritable();
        incomingBytes -= payload.length;
        if (!wasWritable && peer.isWritable()) {
            peer.process.execute(peer::notifyWritable);
        }
        try {
            handler.onReadable();
            if (!isClosed) {
                handler.onFrame(payload);
            }
        } catch (RuntimeException e) {
            world.getFrameErrors().add(e);
            close(String.valueOf(e.getMessage()));
        }
    }

    private void notifyWritable() {
        if (isWritable()) {
            handler.onWritable();
        }
    }
}
