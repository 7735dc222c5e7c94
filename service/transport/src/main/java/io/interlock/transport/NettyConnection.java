package io.interlock.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts one Netty channel to a {@link ConnectionHandler}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close arrives in exceptionCaught or channelInactive.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
    private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);
    private static final long MIN_SEND_QUEUE_LIMIT_BYTES = 1 << 20;
    private static final int MAX_HEADER_BYTES = 5;

    /** Health checks repeat for ever. */
    private static final LogThrottle<InetAddress> REJECTIONS = new LogThrottle<>(Duration.ofMinutes(10));

    private final Channel channel;
    private final Framing framing;
    private final ConnectionHandler handler;
    /** Null for an accepted connection. */
    private final @Nullable Identity expectedPeer;

    /** True if the handshake checks a name that stands for {@link #expectedPeer}. */
    private final boolean hasForeignCertificate;

    private @Nullable Identity peer;
    private @Nullable String closeReason;
    private boolean hasReceivedBytes;
    private boolean wasOpened;
    private boolean isFlushScheduled;

    NettyConnection(
            Channel channel,
            Framing framing,
            ConnectionHandler handler,
            @Nullable Identity expectedPeer,
            boolean hasForeignCertificate) {
        this.hasForeignCertificate = hasForeignCertificate;
        this.channel = channel;
        this.framing = framing;
        this.handler = handler;
        this.expectedPeer = expectedPeer;
    }

    @Override
    public @Nullable Identity getPeer() {
        return peer;
    }

    @Override
    public InetAddress getRemoteAddress() {
        return ((InetSocketAddress) channel.remoteAddress()).getAddress();
    }

    @Override
    public void send(byte[] payload) {
        if (closeReason != null) {
            return;
        }
        long queueLimitBytes = Math.max(MIN_SEND_QUEUE_LIMIT_BYTES, 2L * framing.maxPayloadBytes());
        if (payload.length > framing.maxPayloadBytes()) {
            close(framing.describeOversizedFrame(payload.length));
        } else if (channel.isActive() && channel.bytesBeforeWritable() > queueLimitBytes) {
            close("send queue exceeds the limit of " + queueLimitBytes + " bytes");
        } else {
            channel.write(encodeFrame(payload), channel.voidPromise());
            scheduleFlush();
        }
    }

    private ByteBuf encodeFrame(byte[] payload) {
        ByteBuf frame = channel.alloc().ioBuffer(MAX_HEADER_BYTES + payload.length);
        if (framing.startByte() != Framing.NO_START_BYTE) {
            frame.writeByte(framing.startByte());
        }
        if (framing.lengthFieldBytes() == 1) {
            frame.writeByte(payload.length);
        } else if (!framing.isRawStream()) {
            frame.writeInt(payload.length);
        }
        return frame.writeBytes(payload);
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            channel.eventLoop().execute(() -> {
                isFlushScheduled = false;
                channel.flush();
            });
        }
    }

    @Override
    public boolean isWritable() {
        return closeReason == null && channel.isWritable();
    }

    @Override
    public void setReading(boolean isReading) {
        channel.config().setAutoRead(isReading);
    }

    @Override
    public void close(String reason) {
        if (closeReason == null) {
            closeReason = reason;
            channel.flush().close();
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (channel.pipeline().get(SslHandler.class) == null) {
            notifyOpen();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
        if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
            return;
        }
        if (!handshake.isSuccess()) {
            close("TLS handshake failed: " + describeError(handshake.cause()));
            return;
        }
        peer = hasForeignCertificate
                ? expectedPeer
                : MutualTls.readPeerIdentity(
                        channel.pipeline().get(SslHandler.class).engine().getSession());
        if (expectedPeer != null && !expectedPeer.equals(peer)) {
            close("the peer is " + peer + ", expected " + expectedPeer);
        } else {
            notifyOpen();
        }
    }

    /** Returns a handler for the head of the pipeline. A TCP health check sends no byte, and is no failed handshake. */
    ChannelHandler createFirstByteObserver() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                hasReceivedBytes = true;
                context.pipeline().remove(this);
                context.fireChannelRead(bytes);
            }
        };
    }

    void notifyReadable() {
        if (closeReason != null || !wasOpened) {
            return;
        }
        boolean wasFlushScheduled = isFlushScheduled;
        NettyEventLoop.runTask(handler::onReadable);
        if (isFlushScheduled && !wasFlushScheduled) {
            channel.flush();
        }
    }

    private void notifyOpen() {
        wasOpened = true;
        handler.onOpen(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (closeReason == null && wasOpened) {
            handler.onFrame((byte[]) message);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (wasOpened && isWritable()) {
            handler.onWritable();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        Throwable cause = error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
        if (cause instanceof Error) {
            NettyEventLoop.reportUncaught(cause);
        }
        LOGGER.debug("Closing the connection to {}", channel.remoteAddress(), cause);
        close(describeError(cause));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        String reason = Objects.requireNonNullElse(closeReason, "closed by the peer");
        closeReason = reason;
        if (wasOpened || expectedPeer != null) {
            NettyEventLoop.runTask(() -> handler.onClose(reason));
        } else if (hasReceivedBytes && REJECTIONS.tryLog(getRemoteAddress(), System.nanoTime())) {
            LOGGER.warn("Rejected a connection from {}: {}", channel.remoteAddress(), reason);
        }
    }

    static String describeError(Throwable error) {
        return Objects.requireNonNullElseGet(error.getMessage(), error::toString);
    }
}
