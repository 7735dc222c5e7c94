package io.interlock.gateway;

import io.interlock.transport.Cancellable;
import io.interlock.transport.Connection;
import io.interlock.transport.ConnectionHandler;
import io.interlock.transport.EventLoop;
import io.interlock.transport.Framing;
import io.interlock.transport.Identity;
import io.interlock.transport.Network;
import java.lang.reflect.Proxy;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** Appends the frames of outgoing connections to {@code lines}, in the input format of {@code text2pcap -D}. */
record CapturingNetwork(Network delegate, List<String> lines) implements Network {
    @Override
    public Cancellable listen(
            List<EventLoop> loops,
            String address,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory) {
        return delegate.listen(loops, address, framing, handlerFactory);
    }

    @Override
    public void connect(
            EventLoop loop, String address, Identity expectedPeer, Framing framing, ConnectionHandler handler) {
        delegate.connect(
                loop, address, expectedPeer, framing, captureFrames(ConnectionHandler.class, handler, "I", framing));
    }

    private <T> T captureFrames(Class<T> type, T target, String direction, Framing framing) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    Object argument = arguments == null ? null : arguments[0];
                    if (argument instanceof Connection connection) {
                        return method.invoke(target, captureFrames(Connection.class, connection, "O", framing));
                    }
                    if (argument instanceof byte[] payload) {
                        lines.add("%s 0000 %02x %02x %s"
                                .formatted(
                                        direction,
                                        framing.startByte(),
                                        payload.length,
                                        HexFormat.ofDelimiter(" ").formatHex(payload)));
                    }
                    return method.invoke(target, arguments);
                }));
    }
}
