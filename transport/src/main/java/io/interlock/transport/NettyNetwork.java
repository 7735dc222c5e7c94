package io.interlock.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** TCP connections on {@link NettyEventLoop}s. */
public final class NettyNetwork implements Network {
    /** Name lookups block, so they never run on an event loop. */
    private static final Executor RESOLVER =
            Executors.newFixedThreadPool(4, new DefaultThreadFactory("resolver", true));

    private final @Nullable MutualTls tls;

    private NettyNetwork(@Nullable MutualTls tls) {
        this.tls = tls;
    }

    public static NettyNetwork createWithTls(TlsFiles files) {
        return new NettyNetwork(new MutualTls(files));
    }

    /** For IEC 104 stations that have no TLS. Peers are not authenticated. */
    public static NettyNetwork createPlain() {
        return new NettyNetwork(null);
    }

    @Override
    public Cancellable listen(
            List<EventLoop> loops,
            String address,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory) {
        HandshakeLimiter limiter = new HandshakeLimiter();
        AtomicInteger acceptedCount = new AtomicInteger();
        try {
            return SocketListener.bindAddress(Addresses.resolve(Addresses.parse(address)), socket -> {
                EventLoop loop = loops.get(Math.floorMod(acceptedCount.getAndIncrement(), loops.size()));
                acceptSocket(socket, (NettyEventLoop) loop, limiter, framing, handlerFactory);
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + address + ": " + SocketConnection.describeError(e), e);
        }
    }

    @Override
    public void connect(
            EventLoop loop, String address, Identity expectedPeer, Framing framing, ConnectionHandler handler) {
        InetSocketAddress unresolvedAddress = Addresses.parse(address);
        String errorPrefix = "cannot connect to " + address + ": ";
        RESOLVER.execute(() -> {
            InetSocketAddress resolvedAddress = Addresses.resolve(unresolvedAddress);
            loop.execute(() -> {
                try {
                    new SocketConnection((NettyEventLoop) loop, SocketChannel.open(), tls, framing, handler)
                            .startConnecting(resolvedAddress, expectedPeer, errorPrefix);
                } catch (IOException e) {
                    handler.onClose(errorPrefix + SocketConnection.describeError(e));
                }
            });
        });
    }

    /** Hands {@code socket} to {@code loop}, or closes it before any TLS work if its address is over a limit. */
    private void acceptSocket(
            SocketChannel socket,
            NettyEventLoop loop,
            HandshakeLimiter limiter,
            Framing framing,
            Function<EventLoop, ConnectionHandler> handlerFactory) {
        boolean isAccepted = socket.socket().getRemoteSocketAddress() instanceof InetSocketAddress remoteAddress
                && limiter.tryStartHandshake(remoteAddress.getAddress(), loop.getMonotonicTimeNs())
                && loop.tryExecute(() -> {
                    var handler = new AcceptedHandler(handlerFactory.apply(loop), limiter, remoteAddress, tls != null);
                    new SocketConnection(loop, socket, tls, framing, handler).startAccepted();
                });
        if (!isAccepted) {
            SelectorHandle.closeQuietly(socket);
        }
    }
}
