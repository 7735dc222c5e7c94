package io.interlock.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.function.ObjIntConsumer;
import jdk.net.ExtendedSocketOptions;

/**
 * One of Netty's socket implementations. journal/gateway-transport.md compares them.
 *
 * @param retransmissionLimiter applies {@link DialOptions#maxRetransmissionMs}. NIO can only discard the data at the close
 */
record SocketTransport(
        IoHandlerFactory ioHandlerFactory,
        Class<? extends ServerChannel> serverChannelType,
        Class<? extends Channel> channelType,
        ChannelOption<Integer> keepAliveIdleOption,
        ChannelOption<Integer> keepAliveIntervalOption,
        ObjIntConsumer<Bootstrap> retransmissionLimiter) {
    /** Native epoll where its library loads, and Java's NIO elsewhere. */
    static final SocketTransport SELECTED = Epoll.isAvailable() ? createEpoll() : createNio();

    private static SocketTransport createEpoll() {
        return new SocketTransport(
                EpollIoHandler.newFactory(),
                EpollServerSocketChannel.class,
                EpollSocketChannel.class,
                EpollChannelOption.TCP_KEEPIDLE,
                EpollChannelOption.TCP_KEEPINTVL,
                (bootstrap, limitMs) -> bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, limitMs));
    }

    private static SocketTransport createNio() {
        return new SocketTransport(
                NioIoHandler.newFactory(),
                NioServerSocketChannel.class,
                NioSocketChannel.class,
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                (bootstrap, limitMs) -> bootstrap.option(ChannelOption.SO_LINGER, 0));
    }
}
