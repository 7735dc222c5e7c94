package io.interlock.transport;

import static java.nio.channels.SelectionKey.OP_ACCEPT;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket. One thread accepts the connections of all listeners in the process. */
final class SocketListener extends SelectorHandle<ServerSocketChannel> implements Cancellable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketListener.class);
    private static final NettyEventLoop ACCEPTOR = new NettyEventLoop("acceptor");
    private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long UNBIND_CHECK_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(1);

    /** The operating system lowers it to its own limit. */
    private static final int BACKLOG = 65_535;

    private final Consumer<SocketChannel> socketConsumer;

    private SocketListener(ServerSocketChannel channel, Consumer<SocketChannel> socketConsumer) {
        super(ACCEPTOR, channel);
        this.socketConsumer = socketConsumer;
    }

    /** Binds {@code address}, and passes each accepted socket to {@code socketConsumer} on the acceptor thread. */
    static SocketListener bindAddress(InetSocketAddress address, Consumer<SocketChannel> socketConsumer)
            throws IOException {
        ServerSocketChannel channel = ServerSocketChannel.open();
        try {
            channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
            channel.socket().bind(address, BACKLOG);
        } catch (IOException e) {
            closeQuietly(channel);
            throw e;
        }
        SocketListener listener = new SocketListener(channel, socketConsumer);
        ACCEPTOR.execute(listener::startAccepting);
        return listener;
    }

    /** Stops listening. The address is free on return. */
    @Override
    public void cancel() {
        CompletableFuture<Boolean> unbinding = new CompletableFuture<>();
        loop.execute(() -> {
            close();
            completeWhenUnbound(unbinding);
        });
        unbinding.join();
    }

    @Override
    public void close() {
        closeChannel();
    }

    @Override
    void onReady(int readyOperations) {
        try {
            SocketChannel socket = channel.accept();
            if (socket != null) {
                NettyEventLoop.runTask(() -> socketConsumer.accept(socket));
            }
        } catch (IOException e) {
            // Without a pause, a lack of file descriptors would keep the thread spinning.
            LOGGER.warn("Cannot accept a connection on {}: {}", channel.socket().getLocalSocketAddress(), e.toString());
            setInterest(OP_ACCEPT, false);
            loop.schedule(RETRY_DELAY_NS, () -> setInterest(OP_ACCEPT, true));
        }
    }

    private void startAccepting() {
        try {
            registerChannel();
            setInterest(OP_ACCEPT, true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A closed channel keeps its socket until the selector's next poll. */
    private void completeWhenUnbound(CompletableFuture<Boolean> unbinding) {
        if (channel.isRegistered()) {
            loop.schedule(UNBIND_CHECK_INTERVAL_NS, () -> completeWhenUnbound(unbinding));
        } else {
            unbinding.complete(true);
        }
    }
}
