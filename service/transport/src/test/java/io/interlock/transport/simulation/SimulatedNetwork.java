package io.interlock.transport.simulation;

import io.interlock.transport.Cancellable;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** The listeners and connection attempts of one identity in a {@link SimulatedProcess}. */
record SimulatedNetwork(SimulatedWorld world, SimulatedProcess process, Identity identity) implements Network {
    private static final long CONNECT_TIMEOUT_NS = 2_000_000_000L;

    record Listener(SimulatedNetwork network, Framing framing, Supplier<ConnectionHandler> handlerFactory) {}

    @Override
    public Cancellable listen(
            List<EventLoop> loops,
            String address,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory) {
        if (findListener(address) != null) {
            throw new UncheckedIOException(new BindException("address " + address + " is in use"));
        }
        Listener listener = new Listener(this, framing, () -> handlerFactory.apply(loops.getFirst()));
        world.listeners.put(address, listener);
        return () -> world.listeners.remove(address, listener);
    }

    @Override
    public void connect(
            EventLoop loop, String address, Identity expectedPeer, Framing framing, ConnectionHandler handler) {
        process.schedule(3 * world.drawLatencyNs(), () -> {
            Listener listener = findListener(address);
            if (listener == null) {
                handler.onClose("cannot connect to " + address + ": connection refused");
                return;
            }
            SimulatedNetwork server = listener.network();
            if (world.isBlocked(process, server.process) || world.isBlocked(server.process, process)) {
                process.schedule(
                        CONNECT_TIMEOUT_NS, () -> handler.onClose("cannot connect to " + address + ": timeout"));
            } else if (server.identity != null && !server.identity.equals(expectedPeer)) {
                handler.onClose("the peer is " + server.identity + ", expected " + expectedPeer);
            } else {
                SimulatedConnection.openPair(
                        new SimulatedConnection(this, framing, () -> handler),
                        new SimulatedConnection(server, listener.framing(), listener.handlerFactory()));
            }
        });
    }

    private Listener findListener(String address) {
        Listener listener = world.listeners.get(address);
        return listener != null && listener.network().process.isAlive() ? listener : null;
    }
}
