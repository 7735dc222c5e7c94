package io.interlock.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.List;

/** A listener whose accepted channels fire a {@link ReadableEvent}, for {@link ConnectionHandler#onReadable}. */
final class ReadAnnouncingServerChannel extends NioServerSocketChannel {
    /** Precedes each read from the socket. */
    enum ReadableEvent {
        INSTANCE
    }

    @Override
    protected int doReadMessages(List<Object> acceptedChannels) throws IOException {
        SocketChannel socket = javaChannel().accept();
        if (socket == null) {
            return 0;
        }
        acceptedChannels.add(new NioSocketChannel(this, socket) {
            @Override
            protected int doReadBytes(ByteBuf input) throws Exception {
                pipeline().fireUserEventTriggered(ReadableEvent.INSTANCE);
                return super.doReadBytes(input);
            }
        });
        return 1;
    }
}
