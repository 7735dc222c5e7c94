package io.interlock.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.channels.Channel;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A channel on the selector of a {@link NettyEventLoop}, which closes it when it stops. Operations are the bits of
 * {@link SelectionKey}. Call all methods on that loop.
 */
abstract class SelectorHandle<C extends SelectableChannel> implements NioIoHandle {
    private static final Logger LOGGER = LoggerFactory.getLogger(SelectorHandle.class);

    final NettyEventLoop loop;
    final C channel;
    private @Nullable IoRegistration registration;
    private int interestOperations;

    SelectorHandle(NettyEventLoop loop, C channel) {
        this.loop = loop;
        this.channel = channel;
    }

    abstract void onReady(int readyOperations);

    final void registerChannel() throws IOException {
        channel.configureBlocking(false);
        Future<IoRegistration> result = loop.registerHandle(this);
        if (!result.isSuccess()) {
            throw new IOException("the event loop rejected the socket: " + result.cause(), result.cause());
        }
        registration = result.getNow();
    }

    final void setInterest(int operation, boolean isEnabled) {
        int operations = isEnabled ? interestOperations | operation : interestOperations & ~operation;
        if (operations != interestOperations && registration != null && registration.isValid()) {
            interestOperations = operations;
            registration.submit(NioIoOps.valueOf(operations));
        }
    }

    final void closeChannel() {
        if (registration != null) {
            registration.cancel();
        }
        closeQuietly(channel);
    }

    static void closeQuietly(Channel channel) {
        try {
            channel.close();
        } catch (IOException e) {
            LOGGER.debug("Cannot close {}", channel, e);
        }
    }

    @Override
    public final SelectableChannel selectableChannel() {
        return channel;
    }

    @Override
    public final void handle(IoRegistration source, IoEvent event) {
        onReady(((NioIoEvent) event).ops().value());
    }
}
