package io.interlock.transport;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Creates framed, ordered connections under one identity. Handlers run on the {@code loop} that the caller passes. */
public interface Network {
    /**
     * Accepts connections at {@code address} ({@code host:port}), each with a new handler. The port is bound on return.
     *
     * @throws java.io.UncheckedIOException if {@code address} cannot be bound
     */
    default Cancellable listen(
            EventLoop loop, String address, Framing framing, Supplier<ConnectionHandler> handlerFactory) {
        return listen(List.of(loop), address, framing, assignedLoop -> handlerFactory.get());
    }

    /** Accepts connections and assigns them to {@code loops} in turn. {@code handlerFactory} runs on the assigned loop. */
    Cancellable listen(
            List<EventLoop> loops,
            String address,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory);

    /**
     * Makes one connection attempt. A failure, including a peer whose identity is not {@code expectedPeer}, calls
     * {@link ConnectionHandler#onClose} without {@link ConnectionHandler#onOpen}.
     */
    void connect(EventLoop loop, String address, Identity expectedPeer, Framing framing, ConnectionHandler handler);

    /** Maps each of {@code addresses} to a form that is equal for all names of one socket. May block for a few seconds. */
    default Map<String, String> resolveAddresses(Collection<String> addresses) {
        return addresses.stream().distinct().collect(Collectors.toMap(address -> address, address -> address));
    }

    /** Returns a network with the same identity whose {@link #connect} applies {@code options}. */
    default Network withDialOptions(DialOptions options) {
        return this;
    }
}
