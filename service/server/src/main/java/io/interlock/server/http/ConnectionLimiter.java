package io.interlock.server.http;

import io.interlock.server.http.routing.SharedQuota;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.net.InetSocketAddress;

/**
 * A transport that limits connections as they are accepted. Vert.x reports a connection only after its TLS handshake or
 * first bytes, which a client need never send.
 */
final class ConnectionLimiter extends NioTransport {
    private final SharedQuota quota;

    private ConnectionLimiter(int maxConnections) {
        quota = new SharedQuota(maxConnections);
    }

    static Transport createTransport(int maxConnections) {
        return new TransportInternal(Transport.NIO.name(), true, null, new ConnectionLimiter(maxConnections));
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        super.configure(config, domainSocket, bootstrap);
        bootstrap.handler(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                Channel channel = (Channel) accepted;
                if (tryAdmitConnection(channel)) {
                    context.fireChannelRead(channel);
                } else {
                    // The channel has no event loop yet, on which it could be closed.
                    channel.unsafe().closeForcibly();
                }
            }
        });
    }

    private boolean tryAdmitConnection(Channel channel) {
        if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            return false;
        }
        String address = remote.getAddress().getHostAddress();
        if (!quota.tryAcquire(address, 1)) {
            return false;
        }
        var unused = channel.closeFuture().addListener(closure -> quota.release(address, 1));
        return true;
    }
}
